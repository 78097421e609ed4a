package aggregation

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/signing"
)

// maxSpeculativeNotes leaves enough of gossip.MaxAttestationCount to attest each stripe of the decided table separately.
const maxSpeculativeNotes = 16

// maxSpeculativeBytes does the same for gossip.MaxStreamBytes, because each restart can override the attestation of the decided table.
const maxSpeculativeBytes = gossip.MaxStreamBytes / 4

// earlyBatchCount notes attest the primary stripes that are complete in turn, which leaves notes for the last stripes.
const earlyBatchCount = 6

// maxDiscardedPerPrimary bounds the results that a node discards for another early table, per primary stripe.
const maxDiscardedPerPrimary = 2

// round is a full node's state in the open round.
type round struct {
	config    *genesis.Config
	number    uint64
	layout    *availability.Layout
	self      genesis.Participant
	creator   genesis.Creator
	isSigning bool
	// indexes are those of all parts of the aggregate.
	indexes availability.StripeSet
	// primaryStripes are those for which the node is needed even if nothing fails.
	primaryStripes availability.StripeSet

	// table is an early table, then the expected one, and that of decision once that is set. It is nil before any is known.
	table certificate.Table
	// isEarly is true for the first of those, for which the node fetches no pieces.
	isEarly bool
	// expectsStripes says that further stripes of the early table will be complete soon. discardedCount results were of earlier ones.
	expectsStripes bool
	discardedCount int
	// isWithheld says that the node announces no result of its early table.
	isWithheld bool
	decision   *certificate.DecisionStatement
	// session is the one that decision names for the node's key.
	session certificate.Session
	// rollback is the model to which decision returns, or nil.
	rollback *genesis.Rollback
	results
	demand Demand

	tally     tally
	noteCount int
	noteBytes int
	signatures
	skipAgreement
}

// results is the progress of the aggregate of one set of accepted updates.
//
//	A part is    once
//	complete     the node stores all its accepted pieces
//	computed     the node has aggregated them; it then attests the root
//	attested     enough holders attest one root, which overrides the computed one
//	prefetched   a neighbour announces a root while the part is none of the above
type results struct {
	acceptedDigest     signing.Hash
	complete           availability.StripeSet
	computed, attested rootSet
	prefetched         prefetch
	// computation is the last job, which has yet to report the parts in computing. After a failure the next starts at retryAt.
	computation *Computation
	computing   availability.StripeSet
	retryAt     time.Duration
	// unsupplied are the parts with a known root whose download has had no chunk for CallTimeout, nor has any other.
	unsupplied availability.StripeSet
	// parts is the aggregate, while the node holds all of it.
	parts []Blob
}

// OpenRound starts a round on a full node of config, and replaces the open one.
func (m *Machine) OpenRound(now time.Duration, config *genesis.Config, number uint64, layout *availability.Layout) {
	m.markDirty(now)
	r := &round{config: config, number: number, layout: layout, tally: newTally(layout)}
	r.indexes = availability.GetAllStripes(GetPartCount(config))
	r.self, _ = config.FindParticipant(m.options.Key)
	r.creator, _ = config.CreatorIndex(r.self)
	r.primaryStripes = layout.GetPrimaryStripes(r.creator)
	m.round = r
	if m.decision != nil {
		m.Decide(now, *m.decision)
	}
}

// CloseRound drops the open round. A model that the node has computed for it stays.
func (m *Machine) CloseRound(now time.Duration) {
	m.markDirty(now)
	m.round = nil
}

// findRound returns the open round, for an input to it, if it has the given number.
func (m *Machine) findRound(now time.Duration, number uint64) *round {
	if m.round == nil || m.round.number != number {
		return nil
	}
	m.markDirty(now)
	return m.round
}

// SetSigning says whether the node may publish notes in a round. AddNotes must have had the own notes of the WAL.
func (m *Machine) SetSigning(now time.Duration, number uint64, isSigning bool) {
	if r := m.findRound(now, number); r != nil {
		r.isSigning = isSigning
	}
}

// isModelSigner reports whether the open round is decided, and the node may sign its model statements and skip messages.
func (m *Machine) isModelSigner() bool {
	r := m.round
	return r.isSigning && r.decision != nil && (m.options.MaySignModel == nil || m.options.MaySignModel(r.session))
}

// EarlyStripes are those of which the node stores every piece that Table, a guess before the cut, accepts.
type EarlyStripes struct {
	Table    certificate.Table
	Complete availability.StripeSet
	// IsLarge says that the results of the first guess should travel while the slowest labs still upload. A wrong one then costs
	// every node a download.
	IsLarge bool
	// IsFinal says that no attestation should wait for further stripes.
	IsFinal bool
}

// SetEarlyStripes lets the node compute stripes during the transfer, and attest them with its last endorsements (journal/early-attestations.md).
func (m *Machine) SetEarlyStripes(now time.Duration, number uint64, early EarlyStripes) {
	r := m.findRound(now, number)
	if r == nil || r.table != nil && !r.isEarly {
		return
	}
	discardedCount := r.discardedCount + (r.computed.indexes | r.computing).Count()
	if !slices.Equal(early.Table, r.table) && discardedCount <= maxDiscardedPerPrimary*max(r.primaryStripes.Count(), 1) {
		isWithheld := !early.IsLarge || r.table != nil
		r.setTable(early.Table)
		r.isEarly, r.isWithheld, r.discardedCount = true, isWithheld, discardedCount
	}
	if slices.Equal(early.Table, r.table) {
		r.expectsStripes = !early.IsFinal
		m.SetCompleteStripes(now, number, early.Complete)
	}
}

// ExpectTable starts to aggregate the table that a round will probably decide. Only the first call counts (journal/overlapped-tail.md).
func (m *Machine) ExpectTable(now time.Duration, number uint64, table certificate.Table) {
	if r := m.findRound(now, number); r != nil && (r.table == nil || r.isEarly) {
		r.setTable(table)
	}
}

// Decide reports a round's decision, which needs no certificate if the node derived it from its DAG.
func (m *Machine) Decide(now time.Duration, decision certificate.Decision) {
	r := m.findRound(now, decision.Statement.Round)
	if r == nil || r.decision != nil {
		return
	}
	r.decision, r.session = &decision.Statement, decision.Sessions.Get(r.self)
	if next := decision.NextConfig(r.config); next != r.config && next.Rollback != nil {
		r.rollback = next.Rollback
	}
	r.setTable(decision.Table)
}

// SetCompleteStripes reports the stripes of which the node stores every piece that the last Demand.Table accepts.
func (m *Machine) SetCompleteStripes(now time.Duration, number uint64, stripes availability.StripeSet) {
	r := m.findRound(now, number)
	if r == nil || len(r.table.Accepted()) == 0 {
		return
	}
	r.complete = stripes & r.indexes
	if r.indexes != r.layout.GetStripes() && stripes != r.layout.GetStripes() {
		r.complete = 0 // The only part consists of all stripes.
	}
}

// AddNotes records verified notes of a round, own ones included.
func (m *Machine) AddNotes(now time.Duration, number uint64, notes []gossip.Note) {
	r := m.round
	if r == nil || r.number != number {
		return
	}
	for _, note := range notes {
		hasProgress := false
		switch note.Kind {
		case gossip.NoteAttestation:
			hasProgress = r.addSkipMessage(note) || m.addAttestation(note)
			if note.Creator == r.self {
				r.noteCount++
				r.noteBytes += len(note.Body)
			}
		case gossip.NoteModel:
			hasProgress = r.addSignature(note)
		}
		if hasProgress || r.senders != nil {
			m.markDirty(now)
		}
	}
}

// addAttestation reports whether a stripe has a new attested root. A neighbour becomes a source of its parts, so that the requests at
// the cut are spread over all, and not over the first that announce them.
func (m *Machine) addAttestation(note gossip.Note) bool {
	r := m.round
	creator, _ := r.config.CreatorIndex(note.Creator)
	stripes := r.tally.add(creator, note.Body)
	if index := m.announcer.findSource(note.Creator); index >= 0 {
		attested := &m.announcer.sources[index].attested
		attested.startEdit(r.number)
		for stripe := range stripes.All() {
			attested.set(stripe, r.tally.stripes[stripe].byCreator[creator].root)
		}
	}
	return r.refreshAttested(stripes)
}

// setTable keeps the results if table accepts the same updates as its predecessor.
func (r *round) setTable(table certificate.Table) {
	r.table, r.isEarly, r.isWithheld = table, false, false
	message := signing.NewMessage("accepted", r.config.NetworkID)
	for _, participant := range table.Accepted() {
		message = message.Uint32(uint32(participant)).Hash(table[participant].PayloadHash)
	}
	if digest := message.Digest(); digest != r.acceptedDigest {
		r.results, r.demand = results{acceptedDigest: digest}, Demand{}
		r.refreshAttested(r.indexes)
	}
	if len(table.Accepted()) == 0 {
		r.complete = r.indexes
	}
}

// refreshAttested reports whether any of stripes has a new attested root. A root is replaced only if more than f holders
// correct a wrong result, whose part they then no longer serve.
func (r *round) refreshAttested(stripes availability.StripeSet) (hasChanged bool) {
	if r.table == nil || r.indexes.Count() == 1 {
		return false
	}
	for stripe := range stripes.All() {
		if root, ok := r.tally.findAttestedRoot(stripe, r.acceptedDigest); ok && !r.attested.has(stripe, root) {
			r.attested.set(stripe, root)
			hasChanged = true
		}
	}
	return hasChanged
}

// advanceResults obtains every part of the open round's aggregate, by computation or download, whichever is first.
func (m *Machine) advanceResults() {
	r := m.round
	if r.table == nil {
		return
	}
	if r.rollback != nil {
		m.setDemand(0)
		return
	}
	if r.config.NeedsUpgrade() && len(r.table.Accepted()) > 0 {
		m.setDemand(0)
		m.advanceInterruptedRound()
		return
	}
	if r.computing == 0 {
		m.attestResults()
	}
	if r.isWithheld {
		for index := range r.computed.indexes.All() {
			m.require(newPart(r.number, index, r.computed.values[index]), reasonAnnounced)
		}
		m.prefetchParts(r.number, r.indexes&^r.complete, &r.prefetched)
		m.startComputation(r.complete &^ r.computed.indexes)
		return
	}
	// An overridden part stays in memory, because its root may replace the attested one.
	for index := range (r.computed.indexes & r.attested.indexes).All() {
		m.require(newPart(r.number, index, r.computed.values[index]), reasonAnnounced)
	}
	var active availability.StripeSet
	roots := r.computed
	for index := range r.attested.indexes.All() {
		roots.set(index, r.attested.values[index])
	}
	r.unsupplied = 0
	for index := range roots.indexes.All() {
		if part := newPart(r.number, index, roots.values[index]); m.require(part, reasonAttested).isHeld() {
			active = active.With(index)
			m.offerPart(part)
		} else if m.checkOrArmTimer(max(m.downloader.downloads[part].startedAt, m.downloader.receivedAt) + m.timing.CallTimeout) {
			r.unsupplied = r.unsupplied.With(index)
		}
	}
	r.parts = nil
	if active == r.indexes {
		r.parts = ListParts(r.number, roots.values[:active.Count()])
	}
	if r.number <= m.certifiedRound {
		m.setDemand(0)
		return
	}
	m.prefetchParts(r.number, r.indexes&^(roots.indexes|r.complete), &r.prefetched)
	m.startComputation(r.complete &^ r.computed.indexes &^ (active & r.attested.indexes))
	m.setDemand(r.indexes&^roots.indexes | r.selectOwnAttested(r.attested.indexes&^active&^r.complete))
}

// selectOwnAttested returns those of stripes whose attested root this node has attested. A power loss can erase such a
// part, and pieces of it, on all its attesters, so an attester that lacks the part cannot rely on a download.
func (r *round) selectOwnAttested(stripes availability.StripeSet) (own availability.StripeSet) {
	for stripe := range stripes.All() {
		creators := r.tally.findAttesters(stripe, r.acceptedDigest, r.attested.values[stripe])
		if creators != nil && creators.Has(r.creator) {
			own = own.With(stripe)
		}
	}
	return own
}

func (m *Machine) setDemand(indexes availability.StripeSet) {
	r := m.round
	demand := Demand{Round: r.number, Table: r.table, IsDecided: r.decision != nil, Stripes: indexes, Attestations: Attestations{r}}
	if indexes == r.indexes {
		demand.Stripes = r.layout.GetStripes()
	}
	if !r.isEarly && (r.demand.Table == nil || demand.IsDecided != r.demand.IsDecided || demand.Stripes != r.demand.Stripes) {
		r.demand, m.ready.Demand = demand, new(demand)
	}
}

// startComputation computes the stripes for which the node is always needed before any others. It goes by rank, so
// that the holders of a stripe compute it at different times, and the first can serve it while the others still work.
func (m *Machine) startComputation(indexes availability.StripeSet) {
	r := m.round
	if indexes == 0 || r.computing != 0 || !m.checkOrArmTimer(r.retryAt) {
		return
	}
	previous, ok := m.readStatement(r.number - 1)
	if !ok {
		return
	}
	if primary := indexes & r.primaryStripes; primary != 0 {
		indexes = primary
	}
	order := r.layout.SortByRank(indexes, r.creator)
	r.computation, r.computing = &Computation{Config: r.config, Round: r.number, Table: r.table, Standings: previous.Standings, Indexes: order}, indexes
	m.ready.Computation = r.computation
}

// HandlePart takes the root of one part of job. After an error, as for a damaged piece, the part is computed again later.
func (m *Machine) HandlePart(now time.Duration, job *Computation, index int, root signing.Hash, err error) {
	m.markDirty(now)
	if err == nil {
		m.addHeldBlob(newPart(job.Round, index, root))
	}
	r := m.round
	if r == nil || r.computation != job {
		return
	}
	r.computing &^= 1 << index
	if err == nil {
		r.computed.set(index, root)
	} else {
		r.retryAt = now + m.timing.ScanInterval
	}
}

// attestResults publishes the computed roots that the node has not attested. An aggregate of one part, or of no update,
// needs no attestation: every full node computes it.
func (m *Machine) attestResults() {
	r := m.round
	maxCount, maxBytes := maxSpeculativeNotes, maxSpeculativeBytes
	if r.isEarly {
		maxCount, maxBytes = maxCount*3/4, maxBytes/2
	}
	maySpeculate := r.noteCount < maxCount && r.noteBytes < maxBytes
	if !r.isSigning || r.indexes.Count() == 1 || (r.decision == nil && !maySpeculate) {
		return
	}
	var stripes availability.StripeSet
	for stripe := range r.computed.indexes.All() {
		creators := r.tally.findAttesters(stripe, r.acceptedDigest, r.computed.values[stripe])
		if creators == nil || !creators.Has(r.creator) {
			stripes = stripes.With(stripe)
		}
	}
	isBatching := r.isEarly && (r.expectsStripes || r.complete&^r.computed.indexes != 0) && earlyBatchCount*stripes.Count() < r.primaryStripes.Count()
	if stripes == 0 || isBatching || len(r.table.Accepted()) == 0 {
		return
	}
	body := r.computed.appendSubset(append([]byte{attestationVersion}, r.acceptedDigest[:]...), stripes)
	m.ready.Notes = append(m.ready.Notes, Note{Kind: gossip.NoteAttestation, Body: body})
	r.refreshAttested(r.tally.add(r.creator, body))
}
