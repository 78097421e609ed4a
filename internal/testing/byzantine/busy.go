package byzantine

import (
	"time"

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
	core := r.Consensus()
	hasRoom := int(core.Graph().Heights()[core.Self()]) < dag.MaxOrdinaryEvents(core.Graph().Config)-reservedEventCount
	isWaiting := r.isBurst && 4*core.Graph().Known().AtLeast(lattice.Accept).Count() < core.Graph().Eligible().Count()
	return hasRoom && !isWaiting && core.Author().MaySign() && core.Decision() == nil
}

func (r *busyRound) Tick(now time.Duration) {
	r.now = now
	r.Protocol.Tick(now)
}

func (r *busyRound) NextTick() (time.Duration, bool) {
	var next machine.Deadline
	next.Merge(r.Protocol.NextTick())
	next.Merge(r.nextEvent, r.mayEmit())
	return next.Get()
}

func (r *busyRound) Ready() gossip.Ready {
	for (r.now >= r.nextEvent || r.isBurst) && r.mayEmit() {
		r.nextEvent = r.now + r.interval
		core := r.Consensus()
		graph, self := core.Graph(), core.Self()
		tips := make(dag.Frontier, len(core.Graph().Heights()))
		for creator := range tips {
			if !graph.IsForker(creator) {
				tips[creator] = graph.Tip(creator)
			}
		}
		tip := graph.Tip(self)
		core.Author().AddEvent(graph, dag.Draft{Creator: self, SelfParent: tip, Parents: graph.SelectParents(self, tip, tips)})
	}
	return r.Protocol.Ready()
}
