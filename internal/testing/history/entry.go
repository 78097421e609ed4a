// Package history records what the nodes of a localnet run report, checks the
// record against the promises, and summarizes it. The records of several hosts
// merge into one history.
package history

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/signing"
)

// RecordVersion is the version of the record format: one JSON Entry per line.
const RecordVersion = 1

// Time is nanoseconds since the Unix epoch on the launcher's clock. 0 means never.
type Time int64

func (t Time) add(duration time.Duration) Time { return t + Time(duration) }

func (t Time) secondsSince(start Time) float64 { return time.Duration(t - start).Seconds() }

// Kind says which fields of an Entry are set.
type Kind string

// Entries about the run and its processes.
const (
	// KindRun is written whenever a launcher starts. It has Run.
	KindRun Kind = "run"
	// KindEnd precedes the shutdown of a host's nodes. IsExternal is set if the run was interrupted.
	KindEnd Kind = "end"
	// KindStart: the node serves its API and holds the model of Round.
	// IsRolledBack is set if its disk was replaced by an old or empty one.
	KindStart Kind = "start"
	// KindExit: the process has ended. IsExternal is set if the scenario did not
	// cause that, and Error if the process failed by itself.
	KindExit Kind = "exit"
	// KindSuspend and KindResume: somebody else stopped or continued the process.
	KindSuspend Kind = "suspend"
	KindResume  Kind = "resume"
	// KindFaultStart and KindFaultEnd: the scenario's fault Index of Round hit or released Node.
	KindFaultStart Kind = "fault_start"
	KindFaultEnd   Kind = "fault_end"
	// KindAttack: the scenario's adversary Index acted.
	KindAttack Kind = "attack"
	// KindSample has Sample.
	KindSample Kind = "sample"
)

// Entries about the steps of a round, from the node's observer.
const (
	KindOpen Kind = "open"
	// KindWaiting: the trainer waits for a current status of its next round. KindTraining: it has one.
	KindWaiting  Kind = "waiting"
	KindTraining Kind = "training"
	// KindTrained: the built-in trainer has its update, and waits for its publish time.
	KindTrained Kind = "trained"
	// KindAdvice: the trainer has seen a status for which HasAdvice holds.
	KindAdvice Kind = "advice"
	// KindPublish has PayloadHash, ByteCount and, for the recomputation, Pieces.
	KindPublish  Kind = "publish"
	KindDeadline Kind = "deadline"
	KindCut      Kind = "cut"
	// KindDecision has DecisionDigest and EventCount.
	KindDecision Kind = "decision"
	// KindModel has ModelHash and Usage.
	KindModel Kind = "model"

	// These serve only RoundReport.Timeline. See the replica.EventKind of the same name.
	KindClosing      Kind = "closing"
	KindEndorsements Kind = "endorsements"
	KindAttestation  Kind = "attestation"
	KindStep         Kind = "step"
)

// Entries about what a node's HTTP API answered.
const (
	// KindAnswer has the DecisionDigest and ModelHash of a round document, or
	// Error if the document does not verify.
	KindAnswer Kind = "answer"
	// KindForgotten: the API no longer has a round that the node had reported.
	KindForgotten Kind = "forgotten"
	// KindDocument has Document. One per round suffices.
	KindDocument Kind = "document"
	// KindEvidence has Evidence.
	KindEvidence Kind = "evidence"
	// KindRefusal: the API refused the lab's update with the code in Error.
	KindRefusal Kind = "refusal"
	// KindLoss has the held-out Loss of the model after Round.
	KindLoss Kind = "loss"
	// KindTrace has the cumulative Trace of the node's current process.
	KindTrace Kind = "trace"
)

var triggerByKind = map[Kind]string{
	KindOpen:     scenario.TriggerOpen,
	KindPublish:  scenario.TriggerPublish,
	KindDecision: scenario.TriggerFirstDecision,
	KindModel:    scenario.TriggerFirstModel,
}

// GetTrigger returns the scenario.Fault.Trigger that an entry of kind k fires, or "".
func (k Kind) GetTrigger() string { return triggerByKind[k] }

// Entry is one observation.
type Entry struct {
	Time  Time   `json:"time,omitempty"`
	Kind  Kind   `json:"kind"`
	Node  int    `json:"node,omitempty"`
	Round uint64 `json:"round,omitempty"`

	Index        int    `json:"index,omitempty"`
	IsExternal   bool   `json:"is_external,omitempty"`
	IsRolledBack bool   `json:"is_rolled_back,omitempty"`
	Error        string `json:"error,omitempty"`

	PayloadHash    signing.Hash `json:"payload_hash,omitzero"`
	DecisionDigest signing.Hash `json:"decision_digest,omitzero"`
	ModelHash      signing.Hash `json:"model_hash,omitzero"`
	ByteCount      int          `json:"byte_count,omitempty"`
	EventCount     int          `json:"event_count,omitempty"`
	Loss           float64      `json:"loss,omitempty"`
	Pieces         [][]byte     `json:"pieces,omitempty"`

	// TimeLeft is what remains on the node's timer at KindDeadline, if the round closes early. It is negative after a postponement.
	TimeLeft time.Duration `json:"time_left,omitempty"`

	Usage    *Usage                        `json:"usage,omitempty"`
	Sample   *Sample                       `json:"sample,omitempty"`
	Trace    []TraceRow                    `json:"trace,omitempty"`
	Run      *Run                          `json:"run,omitempty"`
	Document *certificate.RoundDocument    `json:"document,omitempty"`
	Evidence *certificate.EvidenceDocument `json:"evidence,omitempty"`
}

// Run describes the run that a record belongs to.
type Run struct {
	Version   int                `json:"version"`
	NetworkID signing.Hash       `json:"network_id"`
	Scenario  *scenario.Scenario `json:"scenario"`
	// Nodes are the nodes on the record's host.
	Nodes []int `json:"nodes"`
	// Genesis is the text of the genesis file. Only the hosts that record documents set it.
	Genesis string `json:"genesis,omitempty"`
}

// Usage is a process's resource use. The counters cover the time since the
// node's previous Usage, and the gauges are current.
type Usage struct {
	PayloadBytesReceived uint64  `json:"payload_in"`
	PayloadBytesSent     uint64  `json:"payload_out"`
	ControlBytesReceived uint64  `json:"control_in"`
	ControlBytesSent     uint64  `json:"control_out"`
	CPUSeconds           float64 `json:"cpu"`

	PeakRSSBytes   uint64 `json:"peak_rss"`
	RSSBytes       uint64 `json:"rss"`
	NeighborCount  int    `json:"neighbors"`
	GoroutineCount int    `json:"goroutines"`
	// DiskBytes and OpenFileCount are measured only in small runs.
	DiskBytes     int64 `json:"disk,omitempty"`
	OpenFileCount int   `json:"files,omitempty"`
}

// TraceUnrecognized is the part of a frame that is in no message definition.
const TraceUnrecognized = "unrecognized"

// TraceRow counts the frames of one type that a node sent. Type is CHANNEL.PART,
// and a frame with several parts counts once for each.
type TraceRow struct {
	Type       string `json:"type"`
	IsNeighbor bool   `json:"to_neighbor"`
	FrameCount uint64 `json:"frames"`
	ByteCount  uint64 `json:"bytes"`
}
