package payload

import "github.com/jinhollow/jinhollow/internal/protocol/availability"

// Adoption is takeover for all updates at once. It replaces holders that miss most updates, because they
// failed, are slow or censor many labs. It starts early even on a busy link, which leaves the grace
// period for the download, and it lets the new holder attest the stripe's result without delay.

// getLagLimit is the lag score at which a holder is replaced. It takes a twentieth of the labs to reach
// it, so a few labs that withhold or poison some stripes cannot make nodes adopt them.
func (r *Round) getLagLimit() int { return max(3, len(r.config.Members)/20) }

// recordLag scores the creators once per update: a creator gains a point if it has not endorsed u one step
// after half of the nodes judged it, and loses one otherwise. endorsed is nil if u was resolved in time.
func (r *Round) recordLag(u *update, endorsed []availability.StripeSet) {
	if u.isLagRecorded {
		return
	}
	u.isLagRecorded = true
	endorserCount := 0
	for _, stripes := range endorsed {
		if stripes != 0 {
			endorserCount++
		}
	}
	// An update that no honest node endorses says nothing about the holders.
	if endorsed != nil && endorserCount <= r.config.FaultBound() {
		return
	}
	for creator := range r.lagScores {
		change := -1
		if endorsed != nil && endorsed[creator] == 0 {
			change = 1
		}
		r.lagScores[creator] = clamp(r.lagScores[creator]+change, 0, r.getLagLimit())
	}
}

// adoptStripes adopts the stripes that lack enough holders before this node once the lagging ones are
// left out, and reports whether there were any.
func (r *Round) adoptStripes() bool {
	var adopted availability.StripeSet
	for stripeIndex := range (r.layout.Stripes() &^ r.startStripes).All() {
		rank, laggingCount := r.layout.Rank(stripeIndex, r.creator), 0
		depth, isSufficient := r.layout.FindSufficientDepth(stripeIndex, func(creator int) bool {
			if r.lagScores[creator] == r.getLagLimit() {
				laggingCount++
			}
			return r.lagScores[creator] < r.getLagLimit()
		})
		// More than f lagging holders mean that the network is overloaded, and more holders would add to that.
		if isSufficient && rank < depth && laggingCount > 0 && laggingCount <= r.config.FaultBound() && r.lagScores[r.creator] < r.getLagLimit() {
			adopted = adopted.With(stripeIndex)
		}
	}
	if adopted == 0 {
		return false
	}
	r.startStripes |= adopted
	for _, u := range r.ordered {
		if !u.isResolved {
			r.holdStripes(u, adopted)
		} else if !u.isRefused {
			r.addNeededChunks(u, r.geometry.getChunks(adopted))
		}
	}
	return true
}
