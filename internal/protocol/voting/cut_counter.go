package voting

import (
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// cutCounter counts the verdicts of the round's cuts, which differ only in the newest ones. It keeps the results of a common
// frontier, which every cut so far sees. Further endorsements never undo a result, so a cut counts only the pieces that are still
// unendorsed there (journal/event-loop-cost.md).
type cutCounter struct {
	common, current *EndorsementCounter
	eligible        lattice.Bits
	// unendorsed holds the result of common for eligible by stripe, or nil if that is outdated. It is nil before the first cut.
	unendorsed       []lattice.Bits
	lastFailedStripe int
	// approvalCounts holds, by word of slots, the approvals that approvalFrontier sees.
	approvalFrontier dag.Frontier
	approvalCounts   []lattice.Counter
}

func newCutCounter(layout *availability.Layout, graph *dag.Graph) *cutCounter {
	return &cutCounter{
		common: NewEndorsementCounter(layout, graph.Space), current: NewEndorsementCounter(layout, graph.Space), eligible: graph.GetEligible(),
		approvalFrontier: make(dag.Frontier, layout.GetNodeCount()), approvalCounts: make([]lattice.Counter, len(graph.GetEligible())),
	}
}

// removeUnapproved removes from slots those for which frontier sees fewer than threshold approvals.
func (c *cutCounter) removeUnapproved(frontier dag.Frontier, slots lattice.Bits, threshold int) {
	for creator, event := range frontier {
		previous := c.approvalFrontier[creator]
		if event == previous {
			continue
		}
		c.approvalFrontier[creator] = event
		before, after := previous.GetApproved(), event.GetApproved()
		for index := range c.approvalCounts {
			c.approvalCounts[index].Add(after.Word(index) &^ before.Word(index))
			c.approvalCounts[index].Subtract(before.Word(index) &^ after.Word(index))
		}
	}
	for index := range slots {
		slots[index] &= c.approvalCounts[index].AtLeast(threshold)
	}
}

// lowerCommon makes each entry of the common frontier a first-branch event whose endorsements frontier sees, or nil.
func (c *cutCounter) lowerCommon(frontier dag.Frontier) {
	isFirstCut := c.unendorsed == nil
	if isFirstCut {
		c.unendorsed = make([]lattice.Bits, c.common.layout.GetStripeCount())
	}
	for creator, event := range frontier {
		previous := c.common.frontier[creator]
		if event == previous {
			continue
		}
		if event != nil && !event.FirstBranch {
			event = nil
		}
		if !isFirstCut && event.GetHeight() >= previous.GetHeight() {
			continue
		}
		for stripe := range previous.GetEndorsedStripes().All() {
			// An event shares the sets that it has not changed with its self-parent.
			if endorsed := event.GetEndorsed(stripe); endorsed == nil || &endorsed[0] != &previous.GetEndorsed(stripe)[0] {
				c.unendorsed[stripe] = nil
			}
		}
		c.common.loadEvent(creator, event)
	}
}

// removeUnendorsed removes from slots, which are eligible, those for which frontier lacks enough endorsements of some stripe.
func (c *cutCounter) removeUnendorsed(frontier dag.Frontier, slots lattice.Bits) {
	c.lowerCommon(frontier)
	isLoaded := false
	// A cut that sees another one has only the candidates which that has rejected, mostly for the same stripe.
	for offset, firstStripe := 0, c.lastFailedStripe; offset < len(c.unendorsed) && !slots.IsEmpty(); offset++ {
		stripe := (firstStripe + offset) % len(c.unendorsed)
		if c.unendorsed[stripe] == nil {
			c.unendorsed[stripe] = c.common.FindUnendorsed(stripe, c.eligible)
		}
		open := slots.Intersect(c.unendorsed[stripe])
		if open.IsEmpty() {
			continue
		}
		if !isLoaded {
			isLoaded = true
			c.current.Load(frontier)
		}
		if unendorsed := c.current.FindUnendorsed(stripe, open); !unendorsed.IsEmpty() {
			slots.RemoveAll(unendorsed)
			c.lastFailedStripe = stripe
		}
	}
}
