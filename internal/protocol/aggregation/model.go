package aggregation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/signing"
)

// minLargePartBytes is the size of a part from which the step takes so long that a light node starts it early: before the
// certificate, or during the download. A full node completes one part after another, because it serves only whole ones.
const minLargePartBytes = 8 * ChunkBytes

// modelState is the state of the one model that the executor has in memory.
//
//	State     Event                                                      Next state
//	missing   a served checkpoint is stored or downloaded: Load          working
//	holding   the next aggregate is held, and decided or certified: Step working
//	holding   f+1 full nodes apply what a light node holds: Step         working
//	holding   a light node knows the large parts of a certified one: Step working
//	holding   the next round is a rollback or is skipped: Load           working
//	holding   full nodes no longer serve the next aggregate              missing
//	working   the job succeeds                                           computed
//	working   a Load lacks fragments, which are then downloaded          the previous one
//	working   a Step fails                                               missing
//	computed  the same hash is certified: Finalized                      holding
//	computed  another hash is certified, or an operator recovers         missing
type modelState uint8

const (
	stateMissing modelState = iota
	stateHolding
	stateWorking
	stateComputed
)

type modelProgress struct {
	state modelState
	// Model is the held or computed model, or in stateMissing the checkpoint to load. In stateWorking it has only a round.
	Model
	// aggregateRoot is zero unless the model results from a Step.
	aggregateRoot signing.Hash
	// standings are those that the aggregate of a Step states. They are absent after a Load, and if the round took no step.
	standings certificate.Optional[certificate.Standings]
	// partial is the source of the last Load that failed.
	partial partialCheckpoint
	// retryAt delays the next job after a failure.
	retryAt time.Duration
	// onFailure is, in stateWorking, the state after a failure of the job.
	onFailure *modelProgress
	// arrivingParts are, in stateWorking, those of a Step that has started before the end of their download.
	arrivingParts []Blob
	// prefetched are the parts of the next round that a node without that round downloads before they are certified.
	prefetched prefetch
}

func (m *Machine) advanceModel() {
	model := &m.model
	if model.state == stateComputed && model.Round <= m.certifiedRound {
		m.finalizeModel()
	}
	if model.state == stateHolding && model.Round+1 >= m.certifiedRound {
		m.downloader.behindSince.Clear()
		m.downloader.hasLease = false
	}
	if model.state == stateHolding && !m.isServed(model.Round) {
		*model = modelProgress{}
	}
	next, r := model.Round+1, m.round
	switch {
	case model.state == stateMissing:
		m.loadServedCheckpoint()
	case model.arrivingParts != nil:
		m.requireArrivingParts()
	case model.state == stateWorking:
		m.requireFragments(&model.onFailure.partial)
	case model.state != stateHolding:
	case next <= m.certifiedRound:
		m.followCertifiedModel(next)
	case r == nil || r.number != next:
		m.prefetchParts(next, availability.GetAllStripes(GetPartCount(m.history.GetConfig(next))), &model.prefetched)
		m.stepBeforeCertificate(next)
	case r.isSkipped:
		m.startLoad(next, model.Model)
	case r.rollback != nil:
		m.loadRollback()
	case r.decision != nil:
		m.startStep(r.parts, r.table)
	}
}

// isServed reports whether peers serve the checkpoint of round and the later aggregates. Beyond ServedCycles they do so
// only for a node that has kept fetching them.
func (m *Machine) isServed(round uint64) bool {
	if round >= GetOldestServedCheckpoint(m.peerConfig, m.certifiedRound) {
		return true
	}
	state := &m.downloader
	start, isBehind := state.behindSince.Get()
	isSlowDownload := state.hasLease || isBehind && state.receivedAt >= start+m.timing.CallTimeout
	sources := m.announcer.sources
	isOffered := len(sources) == 0 || slices.ContainsFunc(sources, func(s *source) bool { return !state.refusingPeers[s.id] })
	return isSlowDownload && isOffered && round+GetMaxCatchUpRounds(m.peerConfig) >= m.certifiedRound &&
		!m.checkOrArmTimer(state.receivedAt+m.timing.BlobCallTimeout)
}

func (m *Machine) finalizeModel() {
	computed := m.model.Model
	if certified, ok := m.readStatement(computed.Round); ok && certified.ModelHash == computed.Hash {
		m.model, m.ready.Finalized = modelProgress{state: stateHolding, Model: computed}, &computed
		m.downloader.flow.extraCallLifetime = 0
		clear(m.downloader.expiredCallCounts)
		m.downloader.flow.ResetLatency(m.now)
	} else if ok {
		m.model, m.ready.WrongModel = modelProgress{retryAt: m.now + m.timing.ScanInterval}, &computed
	}
}

// readStatement fails while the archive is damaged, and then requests another attempt.
func (m *Machine) readStatement(round uint64) (certificate.ModelStatement, bool) {
	statement, err := m.history.GetModel(round)
	if err != nil {
		m.nextTick.Arm(m.now + m.timing.ScanInterval)
	}
	return statement, err == nil
}

func (m *Machine) followCertifiedModel(round uint64) {
	if m.certified.Round != round {
		statement, ok := m.readStatement(round)
		if !ok {
			return
		}
		m.certified = statement
	}
	if m.certified.AggregateRoot.IsZero() {
		m.startLoad(round, NewModel(round, m.certified.GetFragmentHashes()))
		return
	}
	manifest := Blob{Kind: BlobManifest, Round: round, Root: m.certified.AggregateRoot}
	if parts := m.requireAggregate(manifest, reasonCertified); parts != nil {
		for _, part := range parts {
			m.offerPart(part)
		}
		m.startStep(parts, nil)
	} else if parts := m.requireManifest(manifest, reasonCertified); !m.isFull && m.areLarge(parts) {
		m.startStep(parts, nil)
		m.model.arrivingParts = parts
	}
	if m.model.state == stateWorking && IsStepDeferred(m.peerConfig, round, m.certifiedRound) {
		m.ready.Step.Deferred = m.certified.GetFragmentHashes()
	}
}

func (m *Machine) areLarge(parts []Blob) bool {
	return parts != nil && m.history.GetBlobSize(parts[0]) >= minLargePartBytes
}

// stepBeforeCertificate lets a light node step at the same time as the full nodes, instead of after them. It waits for
// more than f of them, because a wrong model costs a checkpoint and the rounds since.
func (m *Machine) stepBeforeCertificate(round uint64) {
	parts := m.findAppliedAggregate(round)
	if !m.isFull && m.requireParts(parts, reasonAttested) {
		m.startStep(parts, nil)
	}
}

// requireArrivingParts downloads the parts of the running Step side by side, because each range of the fragment has blocks in
// all of them. It releases them, which fails the Step, once peers no longer serve them.
func (m *Machine) requireArrivingParts() {
	if !m.isServed(m.model.Round - 1) {
		return
	}
	m.requireParts(m.model.arrivingParts, reasonCertified)
	slices.SortStableFunc(m.downloader.order, func(a, b *download) int { return cmp.Compare(len(b.queue), len(a.queue)) })
}

// startStep does nothing if parts is nil.
func (m *Machine) startStep(parts []Blob, table certificate.Table) {
	if parts == nil {
		return
	}
	round := parts[0].Round
	m.ready.Step = &Step{Round: round, Parts: parts, Table: table}
	m.startWork(round, modelProgress{retryAt: m.now + m.timing.ScanInterval})
	m.model.aggregateRoot = ComputeAggregateRoot(m.history.GetConfig(round), parts)
}

func (m *Machine) startWork(round uint64, onFailure modelProgress) {
	m.model = modelProgress{state: stateWorking, Model: Model{Round: round}, onFailure: &onFailure}
}

// HandleModel takes the result of the running Step or Load: the hashes of all fragments of the new model and the standings
// in its aggregate, or an error.
func (m *Machine) HandleModel(now time.Duration, fragments genesis.FragmentHashes, standings certificate.Optional[certificate.Standings], err error) {
	m.markDirty(now)
	if err != nil {
		m.model = *m.model.onFailure
		if missing := (*MissingFragmentsError)(nil); errors.As(err, &missing) {
			m.handleMissingFragments(missing)
		}
		return
	}
	m.model.state, m.model.Model, m.model.standings = stateComputed, NewModel(m.model.Round, fragments), standings
	m.model.onFailure, m.model.arrivingParts = nil, nil
}
