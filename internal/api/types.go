// Package api implements a node's HTTP API and its Go client. docs/api.md is the reference.
package api

import (
	"errors"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/delegation"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

// Values of Error.Code.
const (
	CodeBadRequest       = "bad_request"        // 400
	CodeInvalidUpdate    = "invalid_update"     // 400; the message names the tensor
	CodeUnauthorized     = "unauthorized"       // 401
	CodeForbidden        = "forbidden"          // 403; the token does not permit the request
	CodeNotFound         = "not_found"          // 404; also for a round or model that is not certified yet
	CodeMethodNotAllowed = "method_not_allowed" // 405
	CodeLate             = "late"               // 409
	CodeAlreadyPublished = "already_published"  // 409; a different update was published for the round
	CodeRoundNotOpen     = "round_not_open"     // 409; the round is in the future
	CodeBanned           = "banned"             // 409
	CodePruned           = "pruned"             // 410
	CodeTooLarge         = "too_large"          // 413
	CodeInternal         = "internal"           // 500
	CodeUnavailable      = "unavailable"        // 503; the node is not signing or is shutting down
	CodeNotCurrent       = "not_current"        // 503; the answer needs the latest state, which the node has not confirmed
)

// Error is the body of every response with a status of 400 or above.
type Error struct {
	HTTPStatus int    `json:"-"`
	Code       string `json:"code"`
	Message    string `json:"message"`
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s (HTTP %d, %s)", e.Message, e.HTTPStatus, e.Code)
}

// GetErrorCode returns the Code of the *Error in err's chain, or "" if there is none, as for a connection failure.
func GetErrorCode(err error) string {
	if apiError, ok := errors.AsType[*Error](err); ok {
		return apiError.Code
	}
	return ""
}

// Status is the response of GET /v1/status. node.Status documents the fields.
type Status struct {
	Round          uint64 `json:"round"`
	Phase          string `json:"phase"`
	Current        bool   `json:"current"`
	FinalizedRound uint64 `json:"finalized_round"`
	ModelHash      string `json:"model_hash"`
	// Fragment is the index of the fragment that Round carries, and FragmentHashes are those of ModelHash.
	Fragment           int                    `json:"fragment"`
	FragmentHashes     genesis.FragmentHashes `json:"fragment_hashes"`
	SecondsToDeadline  float64                `json:"seconds_to_deadline"`
	SecondsToPublish   float64                `json:"seconds_to_publish"`
	NetworkID          string                 `json:"network_id"`
	Participant        *genesis.Participant   `json:"participant"` // nil while Membership is node.Joining
	Full               bool                   `json:"full"`
	DecidedRound       uint64                 `json:"decided_round"`
	Published          bool                   `json:"published"`
	NeighborCount      int                    `json:"neighbor_count"`
	NotSigningReason   string                 `json:"not_signing_reason,omitempty"`
	StallReason        string                 `json:"stall_reason,omitempty"`
	BannedThroughRound uint64                 `json:"banned_through_round,omitempty"`
	UploadProblem      string                 `json:"upload_problem,omitempty"`
	Conflict           string                 `json:"conflict,omitempty"`

	// SecondsSinceConfirmation is node.Status.ConfirmationAge.
	SecondsSinceConfirmation float64 `json:"seconds_since_confirmation"`
	// RoundPeriodSeconds is node.Status.Period.
	RoundPeriodSeconds float64 `json:"round_period_seconds"`

	// CheckpointDownload is nil unless the node is downloading a checkpoint.
	CheckpointDownload *CheckpointDownload `json:"checkpoint_download,omitempty"`

	Membership   node.Membership `json:"membership"`
	RecentRounds []RecentRound   `json:"recent_rounds"`
	// WaitingFor lists the full nodes that a stalled round lacks, or else those that the stalled node cannot reach.
	WaitingFor []genesis.Participant   `json:"waiting_for,omitempty"`
	DialErrors []transport.DialFailure `json:"dial_errors,omitempty"`
	// KeyRefused says that over f full nodes refuse the key, for 90 s if the node has a peer. A vote has then removed or
	// replaced the key while the node was offline, and no peer sends it the certificate.
	KeyRefused bool `json:"key_refused,omitempty"`
	// OtherVersions lists the hosts that have recently dialed with another protocol version than ProtocolVersion.
	OtherVersions   []transport.PeerVersion `json:"other_versions,omitempty"`
	Version         string                  `json:"version,omitempty"`
	ProtocolVersion int                     `json:"protocol_version"`
	// Weight is this lab's in the roster, and 0 unless it is a member.
	Weight      int `json:"weight"`
	TotalWeight int `json:"total_weight"`
	// Activity is this lab's state in Round, and empty if it has no weight. ActiveWeight is that of the active labs, and
	// RequiredWeight the accepted weight that moves the model.
	Activity       certificate.LabState `json:"activity,omitempty"`
	ActiveWeight   int                  `json:"active_weight"`
	RequiredWeight int                  `json:"required_weight"`
	LastRollback   *ledger.Rollback     `json:"last_rollback,omitempty"`
	// LastRollbackUnknown is true if the archive was unreadable or too slow, so that LastRollback may be missing or outdated.
	LastRollbackUnknown bool           `json:"last_rollback_unknown,omitempty"`
	Proposals           ProposalCounts `json:"proposals"`
	// Delegation is nil unless this node follows another full node's routine votes.
	Delegation *delegation.Delegation `json:"delegation,omitempty"`
	// SilentNodes is node.Node.ListSilentNodes.
	SilentNodes []genesis.Participant `json:"silent_nodes,omitempty"`
	RecipeStatus
	// Alerts states in sentences which of the above needs an operator's attention.
	Alerts []string `json:"alerts"`

	// cancelledRollback is a recent one on which the labs agreed, and whose round the full nodes skipped.
	cancelledRollback *ledger.Rollback
	// activity is that of all labs.
	activity certificate.Activity
	// period is RoundPeriodSeconds.
	period time.Duration
	// lastRunningRound is the last decided round that was not paused.
	lastRunningRound uint64
	// peerConfig has the participants of WaitingFor and DialErrors. With a bootstrap file it may be ahead of the node's chain.
	peerConfig *genesis.Config
}

// CheckpointDownload is the progress of a node that catches up through a checkpoint.
type CheckpointDownload struct {
	// The key "round" occurs once in a Status.
	Round uint64 `json:"model_round"`
	// ReceivedBytes includes the fragments that the node already stores.
	ReceivedBytes int64 `json:"received_bytes"`
	TotalBytes    int64 `json:"total_bytes"`
}

// ProposalCounts counts the proposals that have not taken effect.
type ProposalCounts struct {
	PendingCount int `json:"pending_count"`
	// UnansweredCount counts those that lack a quorum and this full node's approval.
	UnansweredCount int `json:"unanswered_count"`
	// AgreedCount counts those that have a quorum, and wait for the end of a round.
	AgreedCount int `json:"agreed_count"`
	// ExpiredCount counts those with this full node's approval that another change has recently ended.
	ExpiredCount int `json:"expired_count"`
}

// Network is the response of GET /v1/network: the configuration of the open round.
type Network struct {
	NetworkID          signing.Hash     `json:"network_id"`
	ConfigDigest       signing.Hash     `json:"config_digest"`
	Name               string           `json:"name"`
	RoundPeriodSeconds float64          `json:"round_period_seconds"`
	Settings           genesis.Settings `json:"settings"`
	Model              genesis.Model    `json:"model"`
	Members            []genesis.Member `json:"members"`
	RecipeStatus
	// Activity lists the labs that are joining or inactive, or were missing in the last round.
	Activity certificate.Activity `json:"activity"`
	// Pauses lists the paused rounds from protocol version 6 up to the open one.
	Pauses []ledger.Pause `json:"pauses,omitempty"`
	// Fragments lists the rows of each fragment, in the order of its parameter vector.
	Fragments [][]TensorRows `json:"fragments"`
	// Addresses holds the addresses at which the node dials members, where they differ from the roster's.
	Addresses map[genesis.Participant]string `json:"addresses,omitempty"`
}

// TensorRows is the part of a tensor that a fragment has. A scalar has one row.
type TensorRows struct {
	Name     string `json:"name"`
	FirstRow int    `json:"first_row"`
	RowCount int    `json:"row_count"`
}

// PublishResult is the response of PUT /v1/rounds/{r}/update.
type PublishResult struct {
	Round       uint64 `json:"round"`
	PayloadHash string `json:"payload_hash"`
	// State is node.UpdateQueued, unless the request repeats an update of a decided round.
	State node.UpdateState `json:"state"`
}

// LossReport is the body of PUT /v1/rounds/{r}/loss. It is informational: it stays on the lab's own node.
type LossReport struct {
	// TrainingLoss is the mean loss of the local steps of round r.
	TrainingLoss *float64 `json:"training_loss,omitempty"`
	// ValidationLoss is the held-out loss of the model after round r.
	ValidationLoss *float64 `json:"validation_loss,omitempty"`
}
