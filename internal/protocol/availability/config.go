package availability

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

const (
	// automaticCount is a multiple of 3, so that a third of the stripes is a whole number. More stripes
	// would balance the load better and cost more proofs and announcements.
	automaticCount = 30
	// Stripes add an exchange of attestations and results, about 0.4 s. They pay once they save that
	// much transfer at 1 Gbit/s, and while a piece is much larger than its proof (journal/stripes.md).
	minStripedRoundBytes  = 64_000_000
	minStripedUpdateBytes = 60_000
)

// GetStripeCount returns the stripe count of the rounds in which config is in force.
func GetStripeCount(config *genesis.Config) int {
	if config.Settings.Stripes != 0 {
		return config.Settings.Stripes
	}
	updateBytes := int64(codec.Layout{ParameterCount: config.Model.ParameterCount(), StripeCount: 1}.UpdateSize())
	// Removed members count too, so that a roster near the limit does not switch back and forth.
	if updateBytes >= minStripedUpdateBytes && updateBytes*int64(len(config.Members)) >= minStripedRoundBytes {
		return automaticCount
	}
	return 1
}

// NewLayout returns the layout of the rounds in which config is in force.
func NewLayout(config *genesis.Config) *Layout {
	return New(Parameters{
		Seed:        config.NetworkID,
		NodeCount:   len(config.FullNodes),
		StripeCount: GetStripeCount(config),
		Sampling:    config.Settings.HolderSampling,
	})
}
