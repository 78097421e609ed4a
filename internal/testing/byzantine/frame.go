package byzantine

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
)

// forgeryInterval is the time between forgeries. Most of them cost the link to the receiver.
const forgeryInterval = 100 * time.Millisecond

func (r *round) startFrame() {
	var lastForgeryAt time.Duration
	r.act = func(ready *gossip.Ready) time.Duration {
		// The events that were just admitted may not have reached the receiver yet.
		for _, event := range ready.Events {
			if r.isVictim(event.Creator) && len(r.peers) > 0 && (!r.hasActed || r.now >= lastForgeryAt+forgeryInterval) {
				r.reportAction()
				lastForgeryAt = r.now
				r.send(ready, r.peers[r.random.IntN(len(r.peers))].id, r.forge(event))
			}
		}
		return 0
	}
}

func (r *round) isVictim(creator genesis.Creator) bool {
	participant := r.options.Config.FullNodes[creator]
	if len(r.spec.Victims) > 0 {
		return slices.Contains(r.spec.Victims, participant)
	}
	return creator != r.self && r.spec.Colluders[participant] == nil
}

// forge returns a batch that misrepresents event or accuses its creator.
func (r *round) forge(event *dag.Event) *gossip.Batch {
	envelope, claim := slices.Clone(r.graph.GetEnvelope(event)), r.graph.GetClaim(event)
	other := claim
	switch r.random.IntN(7) {
	case 0: // A sibling with the real event's signature.
		envelope = append(envelope, 6)
		return &gossip.Batch{Events: [][]byte{append(envelope, r.newNonce()[:]...)}}
	case 1: // The real event with an invalid signature.
		hintCount := int(binary.BigEndian.Uint16(envelope[6:]))
		envelope[8+34*hintCount] ^= 1
		return &gossip.Batch{Events: [][]byte{envelope}}
	case 2: // The real event with a false hint.
		if parents := r.graph.GetParents(event); len(parents) > 0 && envelope[6]|envelope[7] == 0 {
			envelope[7] = 1
			hint := append(binary.BigEndian.AppendUint16(nil, uint16(parents[0].Creator)), r.newNonce()[:32]...)
			envelope = slices.Insert(envelope, 8, hint...)
		}
		return &gossip.Batch{Events: [][]byte{envelope}}
	case 3: // Evidence of two real events at different sequences, or of one event twice.
		if event.SelfParent != nil {
			other = r.graph.GetClaim(event.SelfParent)
		}
	case 4: // Evidence with a claim that this node signed.
		other.ContentHash[0] ^= 1
		other.Signature = r.options.Key.Sign(other.Message(r.options.Config.NetworkID))
	case 5: // An own event that carries evidence with a copied signature.
		other.ContentHash[0] ^= 1
		evidence := certificate.NewEventEvidence(claim, other)
		if headers := r.graph.GetHeaders(claim.Creator); len(headers) > 0 {
			forged := headers[0]
			forged.PayloadHash[0] ^= 1
			evidence = certificate.NewHeaderEvidence(headers[0], forged)
		}
		draft := dag.Draft{Creator: r.self, SelfParent: r.graph.GetTip(r.self), Body: dag.Body{Evidence: []certificate.Evidence{evidence}}}
		return &gossip.Batch{Events: [][]byte{r.graph.Sign(draft, r.options.Key)}}
	}
	return &gossip.Batch{ForkProofs: [][]byte{certificate.NewEventEvidence(claim, other).Append(nil)}}
}
