package catchup

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// rememberedRounds is the number of decided rounds whose headers stay in memory. The Store has earlier ones.
	rememberedRounds = 8
	// maxVariants headers of one lab or sender suffice to keep an equivocation.
	maxVariants = 2
)

// headerIndex compares every header that a full node learns with the others of its lab and round.
type headerIndex struct {
	rounds map[uint64]*roundHeaders
	// pending holds, by sender, headers of rounds that the node has neither opened nor seen decided.
	pending map[genesis.Participant][]certificate.Header
	// old holds, by lab, the last rememberedRounds headers that arrived after their round had finished.
	old map[genesis.Participant][]certificate.Header
	// suspects are headers that the nodes that decided their round may not know. submission sends them the first ones.
	suspects   []certificate.Header
	submission *query
}

type roundHeaders struct {
	first map[genesis.Participant]certificate.Header
	// submitted holds the headers that were given to the DAG.
	submitted map[genesis.Participant][]certificate.Header
	// config and baseModelHash are zero unless the node has opened the round. table is nil until the round is decided.
	config        *genesis.Config
	baseModelHash signing.Hash
	table         certificate.Table
	// isDecidedLocally says that the node's DAG has decided the round, and so has met the headers of a quorum's cuts.
	isDecidedLocally bool
}

func (b *headerIndex) getOrAddRound(round uint64) *roundHeaders {
	if b.rounds[round] == nil {
		b.rounds[round] = &roundHeaders{first: map[genesis.Participant]certificate.Header{}}
	}
	return b.rounds[round]
}

func (r *roundHeaders) listHeaders() (headers []certificate.Header) {
	for _, participant := range slices.Sorted(maps.Keys(r.first)) {
		headers = append(headers, r.first[participant])
	}
	return headers
}

// isSuspect reports whether the nodes that decided the round may have seen another header of the lab, and not this one.
func (r *roundHeaders) isSuspect(header certificate.Header) bool {
	if r.isDecidedLocally || int(header.Participant) >= len(r.table) {
		return false
	}
	value := r.table[header.Participant]
	if value.Kind == certificate.Accept {
		hasOtherBase := r.baseModelHash != (signing.Hash{}) && !header.HasBaseModel(r.config, r.baseModelHash)
		return hasOtherBase || header.PayloadHash != value.PayloadHash
	}
	return value.Kind == certificate.Missing || value.Kind == certificate.Rejected
}

func (m *Machine) openHeaders() {
	if !m.role.IsFull {
		return
	}
	b := &m.headers
	open := b.getOrAddRound(m.round.number)
	open.config, open.baseModelHash, open.submitted = m.head.Config, m.head.ModelHash, map[genesis.Participant][]certificate.Header{}
	if m.head.Decision != nil {
		open.table = m.head.Decision.Table
	}
	pending := maps.Clone(b.pending)
	clear(b.pending)
	for _, sender := range slices.Sorted(maps.Keys(pending)) {
		m.receiveHeaders(&Input{Peer: sender, headers: pending[sender]})
	}
}

func (m *Machine) closeHeaders() {
	open := m.headers.rounds[m.round.number]
	if open == nil {
		return
	}
	open.submitted = nil
	if open.table != nil && len(open.first) > 0 {
		m.ready.FinishedHeaders = append(m.ready.FinishedHeaders, open.listHeaders())
	}
}

func (m *Machine) setTable(decision certificate.Decision) {
	if !m.role.IsFull {
		return
	}
	b, round := &m.headers, decision.Statement.Round
	decided := b.getOrAddRound(round)
	decided.table = decision.Table
	for _, header := range decided.listHeaders() {
		b.addSuspect(decided, header)
	}
	maps.DeleteFunc(b.rounds, func(earlier uint64, _ *roundHeaders) bool {
		return earlier+rememberedRounds <= round && earlier != m.round.number
	})
}

func (b *headerIndex) addSuspect(round *roundHeaders, header certificate.Header) {
	if round.isSuspect(header) && len(b.suspects) < genesis.MaxMembers {
		b.suspects = append(b.suspects, header)
	}
}

// AddRoundHeaders takes the headers that the DAG of the open round has learned.
func (m *Machine) AddRoundHeaders(now time.Duration, headers []certificate.Header) {
	for _, header := range headers {
		m.advance(now)
		m.recordHeader(m.headers.getOrAddRound(header.Round), header)
	}
}

// MarkDecidedLocally says that the DAG of the open round has decided its table.
func (m *Machine) MarkDecidedLocally() {
	m.headers.getOrAddRound(m.round.number).isDecidedLocally = true
	m.round.signatureTimeout.Arm(m.now + m.timing.FallbackTimeout)
}

func (m *Machine) recordHeader(round *roundHeaders, header certificate.Header) {
	if known, found := round.first[header.Participant]; !found {
		round.first[header.Participant] = header
		m.headers.addSuspect(round, header)
	} else if !known.SameContent(header) {
		m.addEvidence(certificate.NewHeaderEvidence(known, header))
	}
}

// receiveHeaders reports whether the node already knew a header of each lab in input.
func (m *Machine) receiveHeaders(input *Input) (wereKnown bool) {
	if !m.role.IsFull {
		return false
	}
	for _, evidence := range input.evidence {
		m.addEvidence(evidence)
	}
	b, knownCount := &m.headers, 0
	for _, header := range input.headers {
		round := b.rounds[header.Round]
		switch {
		case round != nil && (round.table != nil || round.submitted != nil):
			if !m.isStillValid(input, header) {
				continue
			}
			if _, found := round.first[header.Participant]; found {
				knownCount++
			} else if round.submitted == nil {
				m.recordOldHeader(header) // The Store does not get it, and rounds soon drops it.
			}
			m.submitHeader(round, header)
		case header.Round > m.head.CertifiedRound && !slices.ContainsFunc(b.pending[input.Peer], header.SameContent):
			pending := append(b.pending[input.Peer], header)
			b.pending[input.Peer] = pending[max(len(pending)-maxVariants, 0):]
		case header.Round <= m.head.CertifiedRound && m.isStillValid(input, header):
			m.recordOldHeader(header)
		}
	}
	return knownCount > 0 && knownCount == len(input.headers)
}

// isStillValid is false for a header that arrived before its round, and whose key has been replaced since.
func (m *Machine) isStillValid(input *Input, header certificate.Header) bool {
	config := m.options.Store.GetConfig(header.Round)
	return config == input.headerConfig || header.Verify(config) == nil
}

// recordOldHeader ignores a conflict that can no longer be punished, because a lab could fill the archive with one per round.
func (m *Machine) recordOldHeader(header certificate.Header) {
	known := m.headers.old[header.Participant]
	index := slices.IndexFunc(known, func(other certificate.Header) bool { return other.Round == header.Round })
	if index < 0 {
		m.headers.old[header.Participant] = append(known[max(len(known)+1-rememberedRounds, 0):], header)
	} else if !known[index].SameContent(header) {
		if evidence := certificate.NewHeaderEvidence(known[index], header); m.head.Bans.CountsEvidence(evidence, header.Round) {
			m.addEvidence(evidence)
		}
	}
}

// submitHeader takes a header of the open round or of a decided one.
func (m *Machine) submitHeader(round *roundHeaders, header certificate.Header) {
	submitted := round.submitted[header.Participant]
	if round.table == nil && len(submitted) < maxVariants && !slices.ContainsFunc(submitted, header.SameContent) {
		round.submitted[header.Participant] = append(submitted, header)
		m.ready.RoundHeaders = append(m.ready.RoundHeaders, header)
	}
	m.recordHeader(round, header)
}

func encodeHeaderSubmission(headers ...certificate.Header) []byte {
	submission := new(nodepb.HeaderSubmission)
	for _, header := range headers {
		submission.Headers = append(submission.Headers, header.Append(nil))
	}
	return nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Headers{Headers: submission}})
}

// submitSuspectHeaders shows one round's suspects to a sample of full nodes, which includes some that decided it.
func (m *Machine) submitSuspectHeaders() {
	b := &m.headers
	if len(b.suspects) == 0 || b.submission.IsActive() {
		return
	}
	round, count := b.suspects[0].Round, 1
	for count < min(len(b.suspects), maxSubmittedHeaders) && b.suspects[count].Round == round {
		count++
	}
	role, request := m.getHeadRole(), encodeHeaderSubmission(b.suspects[:count]...)
	b.submission = m.queries.Start(&query{
		Peers: role.ShufflePeers(m.options.Random), Required: role.GetSampleSize(), BuildRequest: func() []byte { return request },
		Accept: func(_ genesis.Participant, reply *Input) bool {
			return reply != nil && reply.progress.GetDecidedRound() >= round
		},
		Finish: func() { b.suspects = slices.Delete(b.suspects, 0, count) },
	})
}
