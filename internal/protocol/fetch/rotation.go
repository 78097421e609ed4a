// Package fetch holds what every download from untrusted peers needs: a request window with timeouts (Tracker), retry
// delays (Backoff) and an order in which to try peers (Rotation). It is deterministic, and not safe for concurrent use.
package fetch

import (
	"math/rand/v2"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// Rotation cycles through peers, least recently returned first. A peer that stays eligible is returned within one call
// per peer, so faulty peers cannot keep a node from reaching a correct one.
type Rotation struct {
	queue []genesis.Participant
}

// NewRotation returns a Rotation through peers, shuffled by random. If random is nil, peers keep their order.
func NewRotation(peers []genesis.Participant, random *rand.Rand) *Rotation {
	queue := slices.Clone(peers)
	if random != nil {
		random.Shuffle(len(queue), func(i, j int) { queue[i], queue[j] = queue[j], queue[i] })
	}
	return &Rotation{queue: queue}
}

// Next returns the first peer of which isEligible is true, and moves it to the end of the order. If isEligible is nil,
// every peer is eligible.
func (r *Rotation) Next(isEligible func(genesis.Participant) bool) (peer genesis.Participant, ok bool) {
	for index, peer := range r.queue {
		if isEligible == nil || isEligible(peer) {
			r.queue = append(slices.Delete(r.queue, index, index+1), peer)
			return peer, true
		}
	}
	return 0, false
}

// Fill appends eligible peers that selected lacks, until it has count peers or no other is eligible.
func (r *Rotation) Fill(selected []genesis.Participant, count int, isEligible func(genesis.Participant) bool) []genesis.Participant {
	isCandidate := func(peer genesis.Participant) bool {
		return !slices.Contains(selected, peer) && (isEligible == nil || isEligible(peer))
	}
	for len(selected) < count {
		peer, ok := r.Next(isCandidate)
		if !ok {
			break
		}
		selected = append(selected, peer)
	}
	return selected
}
