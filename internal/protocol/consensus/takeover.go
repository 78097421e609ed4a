package consensus

import "github.com/jinhollow/jinhollow/genesis"

// IsJudgedByHalf reports whether at least half of the creators have endorsed or refused participant's
// update. The data plane starts its takeover timer then.
func (r *Round) IsJudgedByHalf(participant genesis.Participant) bool {
	return r.graph.IsEligible(participant) && r.judgeCounts[participant/64].AtLeast((len(r.followed)+1)/2)>>(participant%64)&1 != 0
}
