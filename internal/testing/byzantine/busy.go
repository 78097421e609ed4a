package byzantine

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// busyRound adds empty events to a round.
type busyRound struct {
	gossip.Protocol
	interval       time.Duration
	now, nextEvent time.Duration
	// isBurst emits no event until a quarter of the labs have published, and then all at once.
	isBurst bool
}

// ForceEvents makes protocol emit rate further events per second, until only those that the round needs remain valid.
// That breaks no rule, so load tests use it on honest nodes (journal/event-format.md).
func ForceEvents(protocol gossip.Protocol, rate float64) gossip.Protocol {
	return &busyRound{Protocol: protocol, interval: time.Duration(float64(time.Second) / rate)}
}

func (r *busyRound) mayEmit() bool {
	const reservedEventCount = dag.MaxEndorsingEvents + 32
	core := r.GetConsensus()
	hasCapacity := int(core.GetGraph().GetHeights()[core.GetSelf()]) < dag.GetMaxOrdinaryEvents(core.GetGraph().Config)-reservedEventCount
	isWaiting := r.isBurst && 4*core.GetGraph().GetKnown().AtLeast(lattice.Accept).Count() < core.GetGraph().GetEligible().Count()
	return hasCapacity && !isWaiting && core.GetAuthor().MaySign() && core.GetDecision() == nil
}

func (r *busyRound) Tick(now time.Duration) {
	r.now = now
	r.Protocol.Tick(now)
}

func (r *busyRound) GetNextTick() (time.Duration, bool) {
	var next machine.Deadline
	next.Merge(r.Protocol.GetNextTick())
	next.Merge(r.nextEvent, r.mayEmit())
	return next.Get()
}

func (r *busyRound) Ready() gossip.Ready {
	for (r.now >= r.nextEvent || r.isBurst) && r.mayEmit() {
		r.nextEvent = r.now + r.interval
		core := r.GetConsensus()
		graph, self := core.GetGraph(), core.GetSelf()
		tips := make(dag.Frontier, len(core.GetGraph().GetHeights()))
		for creator := range genesis.Creator(len(tips)) {
			if !graph.IsForker(creator) {
				tips[creator] = graph.GetTip(creator)
			}
		}
		tip := graph.GetTip(self)
		core.GetAuthor().AddEvent(graph, dag.Draft{Creator: self, SelfParent: tip, Parents: graph.SelectParents(self, tip, tips)})
	}
	return r.Protocol.Ready()
}
