package adversary

import (
	"math"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
)

// Releaser is what a lab that signs its own headers needs of its node.
type Releaser interface {
	SendHeader(header certificate.Header, fullNodes ...genesis.Participant)
	ReleasePayload(round uint64, key dispersal.Key)
}

// Variants remembers which payload a lab gives to which peer. It is safe for concurrent use.
type Variants struct{ keys sync.Map }

type receiver struct {
	round uint64
	peer  genesis.Participant
}

// FindVariant is Factory.FindVariant.
func (v *Variants) FindVariant(round uint64, peer genesis.Participant) (dispersal.Key, bool) {
	value, _ := v.keys.Load(receiver{round, peer})
	key, isFound := value.(dispersal.Key)
	return key, isFound
}

// Release gives header and the stored payload of key to peers, or to the neighbours if that is nil.
func (v *Variants) Release(node Releaser, header certificate.Header, key dispersal.Key, peers []genesis.Participant) {
	for _, peer := range peers {
		v.keys.LoadOrStore(receiver{header.Round, peer}, key)
	}
	node.SendHeader(header, peers...)
	node.ReleasePayload(header.Round, key)
}

// SplitFullNodes returns the receivers of each payload of an equivocator. The split differs from lab to lab and from
// round to round. Shares that sum to more than 1 overlap.
func SplitFullNodes(config *genesis.Config, lab genesis.Participant, round uint64, shares []float64) [][]genesis.Participant {
	peers := slices.DeleteFunc(slices.Clone(config.FullNodes), func(peer genesis.Participant) bool { return peer == lab })
	groups, nextIndex := make([][]genesis.Participant, len(shares)), int(lab)+int(round)
	for index, share := range shares {
		for range max(1, int(math.Round(share*float64(len(peers))))) {
			groups[index] = append(groups[index], peers[nextIndex%len(peers)])
			nextIndex++
		}
	}
	return groups
}
