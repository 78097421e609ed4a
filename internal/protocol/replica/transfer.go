package replica

import (
	"cmp"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
	"github.com/jinhollow/jinhollow/internal/update"
)

// Verdict is a result of the audit.
type Verdict struct {
	Header certificate.Header
	// Stripes are audited and durable pieces to endorse.
	Stripes    availability.StripeSet
	IsApproved bool
	// Refusal, if not nil, is the encoded reason for which the node refuses the update.
	Refusal []byte
}

// transfer is what a replica needs of a dispersal.Round.
type transfer interface {
	GetPublishLead() time.Duration
	ListLabsInBackoff() []genesis.Participant
	SetDemand(now time.Duration, table certificate.Table, unattested availability.StripeSet, attestations dispersal.Attestations)
	AddProgressNote(now time.Duration, creator genesis.Participant, body []byte)
	SetFlooders(now time.Duration, flooders []genesis.Participant)
	HasSlowUplink() bool
	IsUploaded() bool
	GetStoredStripes(id update.ID) availability.StripeSet
	ExpectKey(lab genesis.Participant)
	AddRestart(now time.Duration, lab genesis.Participant)
	HandleClosingProof()
	Release(now time.Duration, key dispersal.Key)
	Resume(now time.Duration, key dispersal.Key)
	MarkDecided(now time.Duration, table certificate.Table)
	AddHeaders(now time.Duration, headers []certificate.Header)
	AddKey(now time.Duration, key dispersal.Key)
	HandleAudit(now time.Duration, participant genesis.Participant, stripes availability.StripeSet)
	AddRefusal(now time.Duration, participant genesis.Participant)
	HandleDamage(now time.Duration, chunk update.ChunkID)
	HandleConsensus(now time.Duration)
	HandleSegment(now time.Duration, sender genesis.Participant, segment update.SegmentID, isStored bool)
	DescribeUploadProblem() string
}

func (r *Replica) buildTransferOptions() dispersal.RoundOptions {
	round := r.round
	return dispersal.RoundOptions{
		Config: round.Config, Round: round.Round, Self: r.roster.Self, Layout: round.layout, Geometry: r.options.Cache.GetGeometry(round.Config, round.Round),
		Tuning: r.timing, PeriodState: round.PeriodState,
	}
}

// openTransfer starts the data plane of the open round. It returns false after a disk failure.
func (r *Replica) openTransfer(ownHeader *certificate.Header) bool {
	round, options := r.round, r.buildTransferOptions()
	if round.consensus != nil {
		options.AuditStripes = round.layout.GetAuditStripes(round.consensus.GetSelf())
	}
	contents, err := r.storage.OpenPayloads(PayloadOptions{
		RoundContext: round.RoundContext, Self: options.Self, BaseModelHash: round.baseModelHash,
		AuditStripes: options.AuditStripes, Geometry: options.Geometry, Layout: round.layout, OwnHeader: ownHeader,
	})
	if !r.checkWrite("open the payloads", round.Round, err) {
		return false
	}
	options.Stored = contents.Stored
	if round.consensus != nil {
		options.Consensus = transferView{round.consensus, round}
	} else {
		options.VerifyClosingProof = func(proof []byte) error {
			return gossip.ClosingProof(proof).Verify(round.RoundContext, r.options.Cache.Signatures)
		}
	}
	round.transfer = r.dispersal.OpenRound(r.now, options)
	if labs := round.transfer.ListLabsInBackoff(); len(labs) > 0 {
		r.logger.Info("the round does not wait for labs that have delayed earlier rounds", "round", round.Round, "labs", labs)
	}
	if reveal := cmp.Or(round.ownReveal, contents.OwnReveal); reveal != nil && ownHeader != nil {
		id := update.ID{Participant: ownHeader.Participant, PayloadHash: ownHeader.PayloadHash}
		round.transfer.Resume(r.now, dispersal.Key{ID: id, Reveal: *reveal})
	}
	for _, input := range machine.Take(&round.deferred) {
		input(round.transfer)
	}
	return true
}

// updateTransfer gives the data plane of the open round an input, now or when it starts.
func (r *Replica) updateTransfer(input func(transfer)) {
	if round := r.round; round.transfer == nil {
		round.deferred = append(round.deferred, input)
	} else {
		input(round.transfer)
	}
}

func (r *Replica) advanceDispersal() {
	ready := machine.Advance(r.dispersal, r.now)
	r.addOutput(&ready.Output)
	r.ready.PayloadJobs = ready.Jobs
	r.saveMeasurements(ready.Measurements)
	round := r.round
	for _, key := range ready.Reveals {
		r.AddReveal(r.now, key)
	}
	if ready.ProgressNote != nil {
		r.publishNote(gossip.NoteProgress, ready.ProgressNote)
	}
	if ready.FlushVerdicts {
		r.emit(Event{Kind: EventEndorsements, Round: round.Round})
		round.consensus.FlushVerdicts(r.now)
	}
	for _, header := range ready.Unavailable {
		round.consensus.Refuse(r.now, header, r.options.UnavailableReason)
	}
	for _, participant := range ready.Abandoned {
		round.consensus.Abandon(r.now, participant)
	}
	if early := ready.Early; early != nil {
		r.aggregation.SetEarlyStripes(r.now, round.Round, aggregation.EarlyStripes(*early))
	}
	if ready.Complete != nil {
		r.aggregation.SetCompleteStripes(r.now, round.Round, *ready.Complete)
	}
	if ready.Closed {
		r.observeClosing(roundclock.Observed)
	}
}

// ListLabsInBackoff returns the labs that the open round does not await because of their earlier rounds.
func (r *Replica) ListLabsInBackoff() []genesis.Participant {
	if r.round == nil || r.round.transfer == nil {
		return nil
	}
	return r.round.transfer.ListLabsInBackoff()
}

// AddReveal gives the open round of a full node a key that comes from its lab.
func (r *Replica) AddReveal(now time.Duration, key dispersal.Key) {
	r.round.gossip.AddKey(now, key.Participant, key.Reveal[:])
}

// HandleSegment reports a segment that a neighbour sent. isStored is false if its payload was not expected.
// Like the other results of Ready.PayloadJobs, it requires that the payloads are open.
func (r *Replica) HandleSegment(now time.Duration, sender genesis.Participant, segment update.SegmentID, isStored bool) {
	r.round.transfer.HandleSegment(now, sender, segment, isStored)
}

// HandleAudit reports the stripes of an Audit job that the audit has seen.
func (r *Replica) HandleAudit(now time.Duration, participant genesis.Participant, stripes availability.StripeSet) {
	r.round.transfer.HandleAudit(now, participant, stripes)
}

// HandleDamage reports that a stored chunk is lost.
func (r *Replica) HandleDamage(now time.Duration, chunk update.ChunkID) {
	r.round.transfer.HandleDamage(now, chunk)
}

// HandleVerdict gives consensus a verdict of the audit.
func (r *Replica) HandleVerdict(now time.Duration, verdict Verdict) {
	core := r.round.consensus
	if verdict.Stripes != 0 {
		core.Endorse(now, verdict.Header, verdict.Stripes)
	}
	if verdict.IsApproved {
		core.Approve(now, verdict.Header)
	}
	if verdict.Refusal != nil {
		core.Refuse(now, verdict.Header, verdict.Refusal)
		r.round.transfer.AddRefusal(now, verdict.Header.Participant)
	}
}
