package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// roundRecord is what the checks know about one round, across all nodes.
type roundRecord struct {
	number                               uint64
	config                               *genesis.Config
	context                              certificate.RoundContext
	layout                               *availability.Layout
	bans                                 certificate.Bans
	openedAt, latestDeadline, firstCutAt time.Duration

	payloads [][]signing.Hash // published, by lab
	// honestStripes holds the stripes of each payload that some honest node has endorsed.
	honestStripes map[signing.Hash]availability.StripeSet
	// sightingCounts counts, per lab, the honest nodes that have learned its header,
	// and informedCuts holds those that knew evidence against it before their cut.
	sightingCounts []int
	informedCuts   []map[int]bool
	pastDeadline   map[int]bool
	hasLateUpdates bool

	table    certificate.Table
	decision *certificate.Decision
}

func (s *simulation) getRound(options consensus.Options) *roundRecord {
	if options.Round > uint64(len(s.rounds)) {
		s.rounds = append(s.rounds, &roundRecord{
			number: options.Round, config: options.Config, bans: options.Bans, openedAt: s.now, latestDeadline: s.now + s.Period,
			context: options.RoundContext, layout: availability.NewRoundLayout(options.RoundContext),
			payloads: make([][]signing.Hash, len(s.Labs)), honestStripes: map[signing.Hash]availability.StripeSet{},
			sightingCounts: make([]int, len(s.Labs)), informedCuts: make([]map[int]bool, len(s.Labs)), pastDeadline: map[int]bool{},
		})
		s.startLabs(s.rounds[options.Round-1])
	}
	return s.rounds[options.Round-1]
}

// checkReady checks an honest node's output against the promises.
func (n *node) checkReady(ready *gossip.Ready) {
	record, core := n.rounds[n.options.Round-1], n.protocol.Consensus()
	if n.trace != nil && (ready.MustSync || ready.Deadline || ready.Cut || len(ready.Requests) > 0) {
		n.trace("%v: node %d round %d: %d requests, %+v", n.now, n.index, record.number, len(ready.Requests), core.Status())
	}
	if ready.UnknownOwnEvent && !n.isWiped {
		n.fail("node %d kept its disk, but its WAL lacks an event that it sent", n.index)
	}
	for _, evidence := range slices.Concat(ready.Evidence, ready.Forks) {
		if lab := int(evidence.Participant); n.nodes[lab].isHonest() && (n.Labs[lab] != Equivocator || len(evidence.Events) > 0) {
			n.fail("node %d has evidence against honest lab %d", n.index, lab)
		}
	}
	for _, header := range ready.Headers {
		record.sightingCounts[header.Participant]++
	}
	if ready.Deadline {
		n.recordDeadline(record)
	}
	if ready.Cut && record.firstCutAt == 0 {
		record.firstCutAt = n.now
		n.publishAll(record, AtCut, 5)
		n.fire(AtFirstCut)
	}
	n.recordOwnWitnesses(record, ready)
	if ready.Table != nil {
		n.checkTable(record, *ready.Table)
		n.fire(AtFirstTable)
	}
	if ready.Decision != nil {
		n.checkDecision(record, ready.Decision)
		n.result.EventCount = max(n.result.EventCount, len(core.Events()))
		n.result.ReceivedBytes = max(n.result.ReceivedBytes, n.receivedBytes)
		n.fire(AtFirstDecision)
	}
}

// recordDeadline lets the late labs publish once every honest node that can still sign has passed its deadline.
func (n *node) recordDeadline(record *roundRecord) {
	record.pastDeadline[n.index] = true
	for _, id := range record.config.FullNodes {
		if other := n.nodes[id]; record.hasLateUpdates || other.isHonest() && !other.isStopped && !other.isWiped && !record.pastDeadline[other.index] {
			return
		}
	}
	record.hasLateUpdates = true
	n.publishAll(record, Late, 1)
}

// publishAll lets each lab of a kind publish its header to copyCount nodes.
func (s *simulation) publishAll(record *roundRecord, kind LabKind, copyCount int) {
	for lab := range s.Labs {
		if id := genesis.Participant(lab); s.Labs[lab] == kind && record.config.IsActive(id) && !record.bans.IsBanned(id, record.number) {
			for range copyCount {
				s.schedule(1, func() { s.publish(record, lab, 0) })
			}
		}
	}
}

func (n *node) recordOwnWitnesses(record *roundRecord, ready *gossip.Ready) {
	// Restored events come without records.
	if n.isWiped || !ready.MustSync || len(ready.Records) < len(ready.Events) {
		return
	}
	for _, event := range ready.Events {
		if record.config.FullNodes[event.Creator] != n.id || !event.IsWitness() {
			continue
		}
		n.result.LayerCount = max(n.result.LayerCount, event.LayerCount())
		for _, evidence := range n.knownEvidence {
			isCarried := len(evidence.Headers) > 0 || len(record.config.FullNodes) <= consensus.CarrierCount
			if lab := evidence.Participant; isCarried && event.LayerCount() == 1 && !record.bans.IsBanned(lab, record.number) {
				if record.informedCuts[lab] == nil {
					record.informedCuts[lab] = map[int]bool{}
				}
				record.informedCuts[lab][n.index] = true
			}
		}
	}
}

func (n *node) checkTable(record *roundRecord, table certificate.Table) {
	if record.table != nil {
		for lab := range table {
			if table[lab] != record.table[lab] {
				n.fail("agreement: node %d decides %v for lab %d in round %d, another node %v", n.index, table[lab].Kind, lab, record.number, record.table[lab].Kind)
			}
		}
		return
	}
	record.table = table
	allStripes := availability.GetAllStripes(availability.GetStripeCount(record.config))
	for lab, value := range table {
		id, kind := genesis.Participant(lab), n.Labs[lab]
		isHonest := kind == Honest && n.nodes[lab].isHonest() && !n.nodes[lab].isStopped && !n.nodes[lab].isWiped && record.config.IsActive(id)
		switch isAccepted := value.Kind == certificate.Accept; {
		case (value.Kind == certificate.Banned) != (record.bans.IsBanned(id, record.number) && record.config.IsActive(id)):
			n.fail("lab %d is %v in round %d, with ban %+v", lab, value.Kind, record.number, record.bans[id])
		case isAccepted && (!slices.Contains(record.payloads[lab], value.PayloadHash) || record.honestStripes[value.PayloadHash] != allStripes):
			n.fail("validity: lab %d is accepted in round %d without an honest holder of every stripe", lab, record.number)
		case isAccepted && (kind == Late || kind == AtCut):
			n.fail("validity: the late update of lab %d is accepted in round %d", lab, record.number)
		case value.Kind == certificate.Equivocation && kind != Equivocator && n.nodes[lab].isHonest():
			n.fail("validity: honest lab %d is punished in round %d", lab, record.number)
		case value.Kind != certificate.Equivocation && len(record.informedCuts[lab]) > record.config.FaultBound():
			n.fail("validity: f+1 honest nodes had evidence against lab %d before their cut, but it is %v", lab, value.Kind)
		case !isAccepted && isHonest && n.isSynchronous():
			n.fail("validity: the timely update of honest lab %d is %v in round %d", lab, value.Kind, record.number)
		}
	}
}

func (n *node) checkDecision(record *roundRecord, decision *certificate.Decision) {
	n.checkTable(record, decision.Table)
	if record.decision == nil {
		record.decision, n.result.Digest = decision, decision.Statement.Digest()
		if err := decision.Verify(record.config); err != nil {
			n.fail("node %d reports an invalid certificate: %v", n.index, err)
		}
		n.checkSeed(record)
		if decision.Amendment != "" {
			n.result.ChangeCount++
			if !slices.Contains(n.Amendments, decision.Amendment) {
				n.fail("validity: nobody proposed the amendment %q", decision.Amendment)
			}
		}
	} else if decision.Statement != record.decision.Statement {
		n.fail("agreement: round %d has two certified statements", record.number)
	}
	finality, votingTime := n.now-n.getFinalityStart(record), n.now-max(record.firstCutAt, n.HealAt)
	n.result.Duration = n.now
	n.result.Finality, n.result.VotingTime = max(n.result.Finality, finality), max(n.result.VotingTime, votingTime)
	if err := checkBounds(finality, votingTime); err != nil {
		n.fail("liveness: node %d in round %d: %v", n.index, record.number, err)
	}
}

// checkBounds takes the times to a certificate from the deadline and from the first cut, or from the healing if that is later.
func checkBounds(finality, votingTime time.Duration) error {
	if finality > timing.FinalityBound || votingTime > timing.VotingBound {
		return fmt.Errorf("finality took %v and the vote %v, the bounds are %v and %v",
			finality, votingTime, timing.FinalityBound, timing.VotingBound)
	}
	return nil
}

// getFinalityStart returns when the time allowed for record's round begins.
func (s *simulation) getFinalityStart(record *roundRecord) time.Duration {
	return max(record.latestDeadline, s.HealAt)
}

// checkProgress reports whether every honest full node has certified the last round, and fails if one is overdue.
func (s *simulation) checkProgress() bool {
	isFinished := true
	for _, n := range s.nodes {
		round := uint64(len(n.disk.decisions)) + 1
		if !n.isHonest() || n.isStopped || round > s.RoundCount {
			continue
		}
		isFinished = false
		if round > uint64(len(s.rounds)) {
			continue
		}
		if record := s.rounds[round-1]; s.now > s.getFinalityStart(record)+timing.FinalityBound && n.protocol != nil {
			s.fail("liveness: node %d has no certificate of round %d: %+v", n.index, round, n.protocol.Consensus().Status())
		} else if s.now > s.getFinalityStart(record)+2*timing.FinalityBound {
			s.fail("liveness: light node %d has no certificate of round %d", n.index, round)
		}
	}
	return isFinished
}
