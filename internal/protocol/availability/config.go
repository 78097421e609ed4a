package availability

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// fixedStripeCount is a multiple of 3, so that a third of the stripes is a whole number. More stripes
	// would balance the load better and cost more proofs and announcements.
	fixedStripeCount = 30
	// minPieceBytes keeps a piece much larger than its proof.
	minPieceBytes = 2000
	// Stripes add an exchange of attestations and results, about 0.4 s. A round of this size saves that much
	// on a link of 10 Mbit/s, and a faster link loses no more than that (journal/stripes.md).
	minStripedRoundBytes = 1_000_000
	// version1MinStripedRoundBytes is frozen, because the stripe count determines the aggregate root.
	version1MinStripedRoundBytes = 64_000_000
)

// GetStripeCount returns the stripe count of the rounds in which config is in force.
func GetStripeCount(config *genesis.Config) int {
	if config.Settings.Stripes != 0 {
		return config.Settings.Stripes
	}
	layout := codec.NewLayout(config.Model.Tensors, 1)
	if config.Settings.ProtocolVersion == 1 {
		layout = codec.NewVectorLayout(layout.ParameterCount(), 1)
	}
	updateBytes := layout.UpdateSize() - codec.TrailerBytes
	// Removed members count too, so that a roster near the limit does not switch back and forth.
	roundBytes := int64(updateBytes) * int64(len(config.Members))
	maxCount := min(updateBytes/minPieceBytes, MaxStripeCount)
	switch {
	case config.Settings.ProtocolVersion == 1 && maxCount >= fixedStripeCount && roundBytes >= version1MinStripedRoundBytes:
		return fixedStripeCount
	case config.Settings.ProtocolVersion == 1 || maxCount < 3 || roundBytes < minStripedRoundBytes:
		return 1
	case drawingSavesBytes(config, maxCount):
		return maxCount
	default:
		return min(maxCount/3*3, fixedStripeCount)
	}
}

// GetCodecLayout returns the layout of the updates of the rounds in which config is in force.
func GetCodecLayout(config *genesis.Config) codec.Layout {
	return codec.NewLayout(config.Model.Tensors, GetStripeCount(config))
}

// drawingSavesBytes reports whether drawn holders, with a home stripe, receive a tenth less than those of the fixed ring.
func drawingSavesBytes(config *genesis.Config, stripeCount int) bool {
	nodeCount := len(config.FullNodes)
	drawnDepth := findMinDepth(getThresholds(thresholdKey{nodeCount, stripeCount, config.Settings.HolderSecurityBits}))
	return 10*(drawnDepth*stripeCount+nodeCount) <= 9*(config.FaultBound()+1)*stripeCount
}

// NewLayout returns the fixed ring of config.
func NewLayout(config *genesis.Config) *Layout {
	return New(Parameters{Seed: config.NetworkID, NodeCount: len(config.FullNodes), StripeCount: GetStripeCount(config)})
}

// NewRoundLayout returns the layout of one round: a ring drawn from its seed where that is safe and saves bytes, or the fixed ring.
func NewRoundLayout(round certificate.RoundContext) *Layout {
	config, stripeCount := round.Config, GetStripeCount(round.Config)
	if !config.CanDrawHolders(round.Round) || !drawingSavesBytes(config, stripeCount) {
		return NewLayout(config)
	}
	// The key covers the participant, so that a roster change, which shifts creator indexes, does not redraw the ring.
	ring := sortCreators(len(config.FullNodes), func(creator int) signing.Hash {
		return signing.NewMessage("holder-ring", config.NetworkID).Hash(round.Seed).Uint32(uint32(config.FullNodes[creator])).Digest()
	})
	layout := newLayout(ring, stripeCount, config.Settings.HolderSecurityBits)
	for _, participant := range config.FullNodes {
		layout.homeStripes = append(layout.homeStripes, config.HomeStripe(participant)%stripeCount)
	}
	return layout
}
