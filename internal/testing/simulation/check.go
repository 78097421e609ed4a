package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// maxStartTime bounds the time until the nodes are connected and the timer of round 1 starts.
const maxStartTime = 10 * time.Second

// roundRecord is what the checks know about one round, across all nodes.
type roundRecord struct {
	number   uint64
	config   *genesis.Config
	context  certificate.RoundContext
	bans     certificate.Bans
	openedAt time.Duration
	// cutTimes holds when each honest node has cut. heldCutTimes holds, for each that has neither stopped for good nor lost
	// its disk since, the earliest of those times among its own cut and the cuts that it has admitted.
	cutTimes, heldCutTimes map[genesis.Participant]time.Duration
	// deadlines holds the own deadline of each honest full node that has passed it, or has closed the round early.
	deadlines map[genesis.Participant]time.Duration

	publishTimes []time.Duration  // by lab
	payloads     [][]signing.Hash // published, by lab
	// informedCuts holds, per lab, the honest nodes that knew evidence against it before their cut.
	informedCuts   []map[genesis.Participant]bool
	pastDeadline   map[genesis.Participant]bool
	hasLateUpdates bool

	table     certificate.Table
	statement certificate.DecisionStatement
	decision  *certificate.Decision
	modelHash signing.Hash
}

func (s *simulation) getRound(context certificate.RoundContext) *roundRecord {
	if context.Round > uint64(len(s.rounds)) {
		s.rounds = append(s.rounds, &roundRecord{
			number: context.Round, config: context.Config, context: context, bans: context.Bans, openedAt: s.Now(),
			deadlines: map[genesis.Participant]time.Duration{}, pastDeadline: map[genesis.Participant]bool{},
			cutTimes: map[genesis.Participant]time.Duration{}, heldCutTimes: map[genesis.Participant]time.Duration{},
			payloads: make([][]signing.Hash, len(s.Labs)), informedCuts: make([]map[genesis.Participant]bool, len(s.Labs)),
		})
		s.startLabs(s.rounds[context.Round-1])
	}
	return s.rounds[context.Round-1]
}

// checkEvent takes each step of each node.
func (s *simulation) checkEvent(n *node, event replica.Event) {
	if event.Round > s.RoundCount {
		return
	}
	record := s.getRound(n.storage.contexts[event.Round-1])
	switch {
	case event.Kind == replica.EventOpen:
		s.driveLab(n, record)
	case event.Kind == replica.EventPublish:
		if record.payloads[n.id] = append(record.payloads[n.id], event.Header.PayloadHash); len(record.payloads[n.id]) > 1 {
			s.fail("signer: node %d signs a second header in round %d", n.id, record.number)
		}
	case n.isByzantine:
	case event.Kind == replica.EventDeadline && record.config.IsFull(n.id):
		deadline, _ := n.replica.GetDeadline()
		record.deadlines[n.id] = cmp.Or(record.deadlines[n.id], max(deadline, s.Now()))
	case event.Kind == replica.EventDecision:
		s.checkDecision(n, record, event.Decision)
		s.fireTrigger(AtFirstDecision)
	case event.Kind == replica.EventModel:
		if record.modelHash = cmp.Or(record.modelHash, event.ModelHash); record.modelHash != event.ModelHash {
			s.fail("agreement: round %d has two models", record.number)
		}
	}
}

// checkReady checks an honest node's output against the promises.
func (s *simulation) checkReady(round *checkedGossip, ready *gossip.Ready) {
	n, record := round.node, round.record
	if s.trace != nil && (ready.MustSync || ready.DeadlineQuorum || ready.Cut || len(ready.Requests) > 0) {
		s.newLogger().Debug("consensus", "node", n.id, "round", record.number, "status", round.GetConsensus().GetStatus())
	}
	if ready.UnknownOwnEvent && !n.isWiped {
		s.fail("node %d kept its disk, but its WAL lacks an event that it sent", n.id)
	}
	for _, evidence := range slices.Concat(ready.Evidence, ready.Forks) {
		if lab := int(evidence.Participant); s.nodes[lab].isHonest() && (s.Labs[lab] != Equivocator || len(evidence.Events) > 0) {
			s.fail("node %d has evidence against honest lab %d", n.id, lab)
		}
	}
	if ready.Deadline {
		s.recordDeadline(n, record)
	}
	isFirstCut := ready.Cut && len(record.cutTimes) == 0
	if record.recordCuts(s.Now(), n.id, ready); isFirstCut {
		s.publishAll(record, AtCut, 5)
		s.fireTrigger(AtFirstCut)
	}
	s.recordOwnWitnesses(round, ready)
	if ready.Table != nil {
		s.checkTable(n, record, *ready.Table)
		if record.statement = cmp.Or(record.statement, ready.Decided.Statement); record.statement != ready.Decided.Statement {
			s.fail("agreement: node %d decides another change or seed in round %d", n.id, record.number)
		}
		s.fireTrigger(AtFirstTable)
	}
	if ready.Decision != nil {
		s.result.EventCount = max(s.result.EventCount, len(round.GetConsensus().GetGraph().GetEvents()))
		s.result.ReceivedBytes = max(s.result.ReceivedBytes, int(n.host.Traffic.Channels[machine.ChannelGossip].BytesReceived))
	}
}

func (r *roundRecord) recordCuts(now time.Duration, holder genesis.Participant, ready *gossip.Ready) {
	recordHeldCut := func(creator genesis.Participant) {
		if at, hasCut := r.cutTimes[creator]; hasCut {
			r.heldCutTimes[holder] = min(cmp.Or(r.heldCutTimes[holder], at), at)
		}
	}
	if ready.Cut {
		r.cutTimes[holder] = cmp.Or(r.cutTimes[holder], now)
		recordHeldCut(holder)
	}
	for _, event := range ready.Events {
		if event.IsWitness() {
			recordHeldCut(r.config.FullNodes[event.Creator])
		}
	}
}

// getVotingStart returns the time of the first honest cut that has not vanished with its holders, or the healing if that is later.
// No node can distinguish a vanished cut from none (journal/bugs/bug-voting-bound-after-an-unsent-cut.md).
func (s *simulation) getVotingStart(record *roundRecord) time.Duration {
	start := s.Now()
	for _, at := range record.heldCutTimes {
		start = min(start, at)
	}
	return max(start, s.HealAt)
}

// recordDeadline lets the late labs publish once every honest node that can still sign has passed its deadline.
func (s *simulation) recordDeadline(n *node, record *roundRecord) {
	record.pastDeadline[n.id] = true
	for _, id := range record.config.FullNodes {
		if other := s.nodes[id]; record.hasLateUpdates || other.isCorrect() && !record.pastDeadline[other.id] {
			return
		}
	}
	record.hasLateUpdates = true
	s.publishAll(record, Late, 1)
}

func (s *simulation) recordOwnWitnesses(round *checkedGossip, ready *gossip.Ready) {
	n, record := round.node, round.record
	// Restored events come without records.
	if n.isWiped || !ready.MustSync || len(ready.Records) < len(ready.Events) {
		return
	}
	for _, event := range ready.Events {
		if record.config.FullNodes[event.Creator] != n.id || !event.IsWitness() {
			continue
		}
		s.result.LayerCount = max(s.result.LayerCount, event.GetLayerCount())
		for _, evidence := range round.knownEvidence {
			isCarried := len(evidence.Headers) > 0 || len(record.config.FullNodes) <= consensus.CarrierCount
			if lab := evidence.Participant; isCarried && event.GetLayerCount() == 1 && !record.bans.IsBanned(lab, record.number) {
				if record.informedCuts[lab] == nil {
					record.informedCuts[lab] = map[genesis.Participant]bool{}
				}
				record.informedCuts[lab][n.id] = true
			}
		}
	}
}

func (s *simulation) checkTable(n *node, record *roundRecord, table certificate.Table) {
	if record.table != nil {
		for lab := range table {
			if table[lab] != record.table[lab] {
				s.fail("agreement: node %d decides %v for lab %d in round %d, another node %v",
					n.id, table[lab].Kind, lab, record.number, record.table[lab].Kind)
			}
		}
		return
	}
	record.table = table
	allStripes := availability.GetAllStripes(availability.GetStripeCount(record.config))
	for lab, value := range table {
		id, kind := genesis.Participant(lab), s.Labs[lab]
		isHonest := kind == Honest && s.nodes[lab].isCorrect() && record.config.Weight(id) > 0
		// A power loss can leave a header durable before its node reports it, so record.payloads may lack it.
		accepted := s.findPayload(update.ID{Participant: id, PayloadHash: value.PayloadHash})
		switch isAccepted := value.Kind == certificate.Accept; {
		case (value.Kind == certificate.Banned) != (record.bans.IsBanned(id, record.number) && record.config.IsActive(id)):
			s.fail("lab %d is %v in round %d, with ban %+v", lab, value.Kind, record.number, record.bans[id])
		case isAccepted && (accepted == nil || accepted.round != record.number || accepted.honestStripes.Load() != uint64(allStripes)):
			s.fail("validity: lab %d is accepted in round %d without an honest holder of every stripe", lab, record.number)
		case isAccepted && (kind == Late || kind == AtCut):
			s.fail("validity: the late update of lab %d is accepted in round %d", lab, record.number)
		case value.Kind == certificate.Equivocation && kind != Equivocator && s.nodes[lab].isHonest():
			s.fail("validity: honest lab %d is punished in round %d", lab, record.number)
		case value.Kind != certificate.Equivocation && len(record.informedCuts[lab]) > record.config.FaultBound():
			s.fail("validity: f+1 honest nodes had evidence against lab %d before their cut, but it is %v", lab, value.Kind)
		case !isAccepted && isHonest && s.isSynchronous():
			s.fail("validity: the timely update of honest lab %d is %v in round %d", lab, value.Kind, record.number)
		}
	}
}

func (s *simulation) checkDecision(n *node, record *roundRecord, decision *certificate.Decision) {
	s.checkTable(n, record, decision.Table)
	if record.decision == nil {
		record.decision, s.result.Digest = decision, decision.Statement.Digest()
		if err := decision.Verify(record.config); err != nil {
			s.fail("node %d reports an invalid certificate: %v", n.id, err)
		}
		s.checkSeed(record)
		if decision.Amendment != "" {
			s.result.ChangeCount++
			if !slices.Contains(s.Amendments, decision.Amendment) {
				s.fail("validity: nobody proposed the amendment %q", decision.Amendment)
			}
		}
	} else if decision.Statement != record.decision.Statement {
		s.fail("agreement: round %d has two certified statements", record.number)
	}
	finality, votingTime := s.Now()-s.getFinalityStart(record), s.Now()-s.getVotingStart(record)
	if !record.config.IsFull(n.id) {
		votingTime = 0
	}
	s.result.Duration = s.Now()
	s.result.Finality, s.result.VotingTime = max(s.result.Finality, finality), max(s.result.VotingTime, votingTime)
	if err := checkBounds(finality, votingTime); err != nil {
		s.fail("liveness: node %d in round %d: %v", n.id, record.number, err)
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

// getFinalityStart returns when the time allowed for record's round begins: at its deadline, or at the healing if that
// is later. The deadline is when f+1 honest timers have expired, since that closes the round. A restart begins a
// node's timer anew, and that of round 1 needs a quorum, so the deadline is at most a period after those.
func (s *simulation) getFinalityStart(record *roundRecord) time.Duration {
	deadline := max(record.openedAt, s.HealAt) + maxStartTime + s.Period
	if rank := record.config.FaultBound(); len(record.deadlines) > rank {
		deadline = min(deadline, slices.Sorted(maps.Values(record.deadlines))[rank])
	}
	return max(deadline, s.HealAt)
}

// checkProgress reports whether every honest node holds the model of the last round, and fails if one is overdue.
func (s *simulation) checkProgress() bool {
	isFinished := uint64(len(s.rounds)) == s.RoundCount
	for _, record := range s.rounds {
		delay := s.Now() - s.getFinalityStart(record)
		for _, n := range s.nodes {
			// Peers may disconnect a removed lab before it has the certificates.
			isRemoved := record.decision != nil && !n.advanceContext(record.context, *record.decision).Config.IsActive(n.id)
			if n.isByzantine || n.isStopped || isRemoved || !record.config.IsActive(n.id) ||
				(n.process != nil && n.finalizedRound >= record.number) {
				continue
			}
			isFinished = false
			if delay > timing.FinalityBound && n.disk.decidedRound < record.number {
				s.fail("liveness: node %d has no certificate of round %d", n.id, record.number)
			} else if delay > timing.FinalityBound {
				s.fail("liveness: node %d has no model of round %d", n.id, record.number)
			}
		}
	}
	return isFinished
}

func (n *node) isHonest() bool { return !n.isByzantine }

// isCorrect reports whether the node does not count against the fault bound.
func (n *node) isCorrect() bool { return !n.isByzantine && !n.isStopped && !n.isWiped }
