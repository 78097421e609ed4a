package voting

import (
	"slices"

	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// FindUnendorsed returns the slots of candidates for which frontier does not see
// enough endorsements. Enough means that every stripe has a depth k at which
// layout.Threshold(k) of its first k holders endorse.
func FindUnendorsed(layout *availability.Layout, frontier dag.Frontier, candidates lattice.Bits) lattice.Bits {
	if candidates.IsEmpty() {
		return candidates
	}
	holders := make([]holder, len(frontier))
	for creator, event := range frontier {
		for _, endorsement := range event.Endorsements() {
			if holders[creator].endorsed |= endorsement.Stripes; candidates.IsSubset(endorsement.Participants) {
				holders[creator].complete |= endorsement.Stripes
			}
		}
	}
	endorsed, misses := slices.Clone(candidates), lattice.NewTally(len(candidates))
	for stripeIndex := 0; stripeIndex < layout.Count() && !endorsed.IsEmpty(); stripeIndex++ {
		misses.Reset()
		remaining := slices.Clone(endorsed)
		// The holders that do not endorse are counted, because they are few.
		silentCount, bestSlack := 0, -1
		for rank, creator := range layout.Order(stripeIndex) {
			if !holders[creator].endorsed.Contains(stripeIndex) {
				silentCount++
			} else if !holders[creator].complete.Contains(stripeIndex) {
				misses.AddComplement(frontier[creator].Endorsed(stripeIndex))
			}
			// A count of misses only grows, so a slot can newly pass only when the slack reaches a new maximum.
			if slack := rank + 1 - layout.Threshold(rank+1) - silentCount; slack > bestSlack {
				bestSlack = slack
				if misses.KeepAtLeast(remaining, slack+1); remaining.IsEmpty() {
					break
				}
			}
		}
		endorsed = endorsed.Without(remaining)
	}
	return candidates.Without(endorsed)
}

// holder has the stripes for which a creator endorses any participant, and those for which it endorses every candidate.
type holder struct {
	endorsed, complete availability.StripeSet
}
