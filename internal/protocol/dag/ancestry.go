package dag

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// Ancestry is the set of events that a node's next event may descend from. It is
// closed under parents. It measures what following one more event would cost:
// every known forker's event that joins the set is one that the other nodes may
// have to fetch before they can admit this node's events.
type Ancestry struct {
	graph *Graph
	// BannedForkers holds the creators that are excluded for a fork in an earlier round. Call Reset after changing it.
	BannedForkers lattice.CreatorSet
	// marks is indexed by Event.Index.
	marks   []ancestryMark
	visited []*Event
	// exceededCosts holds the limits that events have exceeded since the set last changed.
	exceededCosts map[*Event]int
}

type ancestryMark uint8

const (
	markNone ancestryMark = iota
	markVisited
	markFollowed
	// markCommitted events are ancestors of an own event, so they are never retracted.
	markCommitted
)

// NewAncestry returns an empty Ancestry.
func NewAncestry(graph *Graph) *Ancestry {
	return &Ancestry{graph: graph, BannedForkers: lattice.NewCreatorSet(len(graph.heights)), exceededCosts: map[*Event]int{}}
}

// Reset makes the set the ancestors of ownTip, which may be nil, and which
// descends from the ownTip of every earlier call.
func (a *Ancestry) Reset(ownTip *Event) {
	for index, mark := range a.marks {
		if mark != markCommitted {
			a.marks[index] = markNone
		}
	}
	a.extend(ownTip, len(a.graph.events), markCommitted)
}

// IsExcluded reports whether the node avoids descending from creator's events.
func (a *Ancestry) IsExcluded(creator genesis.Creator) bool {
	return a.graph.IsForker(creator) || a.BannedForkers.Has(creator)
}

// Contains reports whether event, which may be nil, is in the set.
func (a *Ancestry) Contains(event *Event) bool {
	return event == nil || int(event.Index) < len(a.marks) && a.marks[event.Index] != markNone
}

// Add adds event and its ancestors, unless more than maxCost of the new ones are events of excluded creators.
func (a *Ancestry) Add(event *Event, maxCost int) bool {
	if exceeded, isKnown := a.exceededCosts[event]; isKnown && maxCost <= exceeded {
		return false
	}
	return a.extend(event, maxCost, markFollowed)
}

func (a *Ancestry) extend(event *Event, maxCost int, mark ancestryMark) bool {
	g := a.graph
	a.marks = append(a.marks, make([]ancestryMark, len(g.events)-len(a.marks))...)
	a.visited = a.visited[:0]
	cost := 0
	// An event's frontier covers the parents of its whole chain, so only the newest new event of a chain is expanded.
	var unexpanded []*Event
	visitChain := func(newest *Event) {
		if a.Contains(newest) {
			return
		}
		unexpanded = append(unexpanded, newest)
		for event := newest; !a.Contains(event); event = event.SelfParent {
			a.marks[event.Index], a.visited = markVisited, append(a.visited, event)
			if a.IsExcluded(event.Creator) {
				cost++
			}
		}
	}
	for visitChain(event); len(unexpanded) > 0 && cost <= maxCost; {
		next := unexpanded[0]
		unexpanded = unexpanded[1:]
		for creator, entry := range g.loadReferences(next) {
			if entry != 0 && cost <= maxCost {
				visitChain(g.resolveReference(genesis.Creator(creator), entry))
			}
		}
	}
	if cost > maxCost {
		mark, a.exceededCosts[event] = markNone, maxCost
	} else {
		clear(a.exceededCosts)
	}
	for _, event := range a.visited {
		a.marks[event.Index] = mark
	}
	return cost <= maxCost
}
