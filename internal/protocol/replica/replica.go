// Package replica is the whole protocol of one node, full or light, as one deterministic state machine. It moves the
// node through its rounds and rosters, and passes values between catch-up, the signer, gossip with consensus,
// dispersal, the key shares, aggregation and the relay. Package node and the simulator drive it.
//
// The driver gives it inputs, then calls Ready, executes the result, and calls Ready again at GetNextTick, which may be
// at once. The replica writes through its Storage before it returns anything that depends on the write, so the driver
// has no ordering to get right.
package replica

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/keyshare"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/relay"
	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// Options configures a Replica. Key, Storage, History and Random are required.
type Options struct {
	Key     *signing.PrivateKey
	Storage Storage
	History aggregation.History
	// Model is the certified model that the executor of Ready.ModelJobs holds at the start, or nil.
	Model *aggregation.Model
	// PartialCheckpointRound is that of aggregation.Options.
	PartialCheckpointRound uint64
	// Random must differ between processes, and be unpredictable for peers.
	Random *rand.Rand
	// Recovery, LockID and ConfirmStart are those of signer.Options.
	Recovery     signer.Recovery
	LockID       string
	ConfirmStart func() bool
	// Bootstrap, if set, is a verified configuration whose full nodes supply the certificates that lead to it.
	Bootstrap *genesis.Config
	// UnavailableReason is the encoded refusal of a payload that was not delivered.
	UnavailableReason []byte
	// Tuning is optional.
	Tuning *timing.Parameters
	// Factory defaults to DefaultFactory, Cache to a new one, and Logger to discarding.
	Factory Factory
	Cache   *Cache
	Logger  *slog.Logger
}

// Ready is a Replica's output, to be executed in the order of the fields. It is valid until the next call of a Replica's method.
type Ready struct {
	// Stop, if not nil, is the cause with which the process must exit.
	Stop error
	// DiskFailure holds the Storage's errors since the previous Ready. The replica retries, unless the driver stops it.
	DiskFailure error
	// PeerConfig, if not nil, replaces the roster by which the transport dials and authenticates peers. HandoverConfig
	// then replaces the second roster of machine.FindGuest, and may be nil.
	PeerConfig, HandoverConfig *genesis.Config
	// Suspended, if not nil, replaces the peers that get no link, and whose calls are not served.
	Suspended *[]genesis.Participant
	machine.Output
	// PayloadJobs concern the payloads that Storage.OpenPayloads opened last.
	PayloadJobs dispersal.Jobs
	ModelJobs   aggregation.Jobs
	// FinishedHeaders holds the headers of finished rounds, to be stored in the background for Storage.ListHeaders.
	FinishedHeaders [][]certificate.Header
	// Conflict is set once, for the first proof of another history.
	Conflict *catchup.Conflict
	Events   []Event
}

// Replica lives as long as its process. It is not safe for concurrent use.
type Replica struct {
	options Options
	storage Storage
	logger  *slog.Logger
	timing  *timing.Parameters

	catchUp     CatchUp
	signer      signer.Machine
	dispersal   dispersal.Protocol
	aggregation Aggregation
	keyShares   keyshare.Protocol
	relay       *relay.Machine

	now             time.Duration
	nextMaintenance time.Duration
	checkpointStart checkpointStart
	nextTimerSave   time.Duration
	// ready collects the output, and returned is the last result of Ready.
	ready, returned Ready

	// head is the part of the chain that the machines have been given.
	head catchup.Head
	// handledRound is that of the last call of handleDecision. It is behind head only during a disk failure.
	handledRound uint64
	// initialWALRound is SignerState.LastWALRound at the start.
	initialWALRound uint64
	// model is the newest certified model that the node has held, or nil.
	model  *aggregation.Model
	roster roster
	// closing is that of the last round that the node has seen close, and lastDeadline the last value of round.deadline.
	closing      roundclock.Closing
	lastDeadline machine.Deadline
	// publishedRound is the last closed round with an own header. A disk failure closes a round before its end.
	publishedRound uint64
	// isLeaving says that CollectReceipts was called.
	isLeaving bool
	// round is the open round, or nil. draining is its predecessor while that still forwards gossip.
	round, draining *round
	links           links
	forkers         forkers
	blobAdmission   BlobAdmission
	diskFailure     error
	diskRecoveredAt machine.Deadline
	// layoutError is why the archive could not supply the holders of the next round. The next maintenance tries again.
	layoutError error
	// unsavedSigner and unsavedEvidence are output that waits for the end of a disk failure.
	unsavedSigner   *signer.Ready
	unsavedEvidence []certificate.Evidence
	// measurements is the last record that was restored, or that dispersal has asked to store.
	measurements dispersal.Measurements
}

// New restores a Replica from options.Storage.
func New(now time.Duration, options Options) (*Replica, error) {
	options.Factory = cmp.Or[Factory](options.Factory, DefaultFactory{})
	options.Cache = cmp.Or(options.Cache, new(Cache))
	r := &Replica{
		options: options, storage: options.Storage, logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		now: now, head: options.Storage.GetHead(), model: options.Model, timing: options.Tuning.Resolve(),
	}
	r.forkers, r.handledRound = forkers{}, r.head.GetDecidedRound()
	r.forkers.addEvidence(r.storage.ListEvidence())
	factory, key, signerState := options.Factory, options.Key.Public(), r.storage.LoadSigner()
	r.catchUp = factory.NewCatchUp(now, catchup.Options{
		Key: key, Store: r.storage, Head: r.head, Random: options.Random, Bootstrap: options.Bootstrap, Tuning: r.timing,
		HasLostHistory: signer.HasLostHistory(signerState.Record, options.Recovery),
	})
	r.dispersal = factory.NewDispersal(options.Random)
	r.restoreMeasurements()
	r.aggregation = factory.NewAggregation(aggregation.Options{
		History: options.History, Key: key, Model: r.model, Random: options.Random, IsSlowPeer: r.dispersal.IsSlowPeer, Tuning: r.timing,
		PartialCheckpointRound: options.PartialCheckpointRound,
		MaySignModel:           func(session certificate.Session) bool { return r.signer.MaySignModel(session) },
	})
	r.aggregation.SetHead(now, r.head.CertifiedRound, r.head.Decision)
	r.keyShares = factory.NewKeyShares(keyshare.Options{Key: options.Key, Random: options.Random, Tuning: r.timing})
	r.relay = relay.New(r.storage, r.head.Config.NetworkID, r.timing)
	r.updateRoster()
	if err := r.restoreSigner(signerState); err != nil {
		return nil, err
	}
	return r, nil
}

// Ready acts on the inputs so far and on the timers that are due, and returns the output.
func (r *Replica) Ready(now time.Duration) *Ready {
	r.now = now
	r.followChain()
	r.updateRoster()
	r.updateRounds()
	if now >= r.nextMaintenance {
		r.nextMaintenance, r.layoutError = now+r.timing.MaintenanceInterval, nil
		r.retryDisk()
		r.updateSuspensions()
		r.maintainMesh()
		r.announceLongDownload()
		if now >= r.nextTimerSave {
			r.saveTimer()
		}
	}
	r.advanceRelay()
	r.advanceCatchUp()
	r.followLag()
	r.advanceSigner()
	// A new table must reach dispersal first, or the complete stripes of the previous one would count for it.
	r.advanceAggregation()
	r.advanceDispersal()
	r.advanceRounds()
	r.advanceKeyShares()
	if r.round != nil && r.round.consensus != nil {
		r.round.consensus.ExpectTick(now, r.nextMaintenance)
	}
	r.releaseNeighborRequests()

	messages := r.returned.Messages
	clear(messages)
	r.returned, r.ready = r.ready, Ready{Output: machine.Output{Messages: messages[:0]}}
	return &r.returned
}

func (r *Replica) addOutput(output *machine.Output) {
	r.links.heldRequests = append(r.links.heldRequests, output.Neighbors...)
	r.ready.Messages = append(r.ready.Messages, output.Messages...)
	r.ready.Calls = append(r.ready.Calls, output.Calls...)
	r.ready.Charges = append(r.ready.Charges, output.Charges...)
	r.ready.Disconnects = append(r.ready.Disconnects, output.Disconnects...)
}

// Close ends all signing, closes the rounds' files, and returns the last events. Without the record that it stores, the
// next process skips a round.
func (r *Replica) Close(now time.Duration) []Event {
	r.now = now
	r.saveTimer()
	r.dropRounds()
	if record := r.signer.Close(); record != nil {
		if err := r.storage.SaveSignerRecord(*record); err != nil {
			r.logger.Warn("record the shutdown", "error", err)
		}
	}
	return r.ready.Events
}
