package availability

import (
	"cmp"
	"slices"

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
	// The size is that of codec.MaxWidth, so that a vote on update_bits keeps the audit stripes and with them the audit's history.
	layout := codec.NewLayout(config.Model.Tensors, 1)
	if !config.Settings.Has(genesis.RuleStripeResults) {
		layout = codec.NewVectorLayout(layout.GetParameterCount(), 1)
	}
	updateBytes := (layout.GetUpdateSize() - layout.GetTrailerBytes()) / config.Settings.GetFragmentCount()
	// Removed members count too, so that a roster near the limit does not switch back and forth.
	roundBytes := int64(updateBytes) * int64(len(config.Members))
	maxCount := min(updateBytes/minPieceBytes, MaxStripeCount)
	switch {
	case !config.Settings.Has(genesis.RuleStripeResults) && maxCount >= fixedStripeCount && roundBytes >= version1MinStripedRoundBytes:
		return fixedStripeCount
	case !config.Settings.Has(genesis.RuleStripeResults) || maxCount < 3 || roundBytes < minStripedRoundBytes:
		return 1
	case isDrawingCheaper(config, maxCount):
		return maxCount
	default:
		return min(maxCount/3*3, fixedStripeCount)
	}
}

// GetCodecLayout returns the layout of the updates of a round in which config is in force.
func GetCodecLayout(config *genesis.Config, round uint64) codec.Layout {
	return codec.NewConfigLayout(config, round, GetStripeCount(config))
}

// isDrawingCheaper reports whether drawn holders, with an audit stripe, receive a tenth less than those of the fixed ring.
// It uses the bound of version 2 in every version, because the stripe count determines the aggregate root.
func isDrawingCheaper(config *genesis.Config, stripeCount int) bool {
	key := thresholdKey{nodeCount: len(config.FullNodes), stripeCount: stripeCount, securityBits: config.Settings.HolderSecurityBits, isVersion2: true}
	return 10*(findMinDepth(getThresholds(key))*stripeCount+key.nodeCount) <= 9*(config.FaultBound()+1)*stripeCount
}

// NewLayout returns the fixed ring of config.
func NewLayout(config *genesis.Config) *Layout {
	// The votes in a WAL of version 1 depend on its thresholds.
	isSampled := config.Settings.HolderSampling && !config.Settings.Has(genesis.RuleSeed)
	layout := New(Parameters{
		Seed: config.NetworkID, NodeCount: len(config.FullNodes), StripeCount: GetStripeCount(config), IsSampled: isSampled,
		AcceptsAnyHolders: config.Settings.Has(genesis.RuleAnyHolders),
	})
	capacities := listCapacities(config, config)
	layout.capacities, layout.faultyLoad = capacities, float64(layout.countFaultyStripes())/slices.Min(capacities)
	if config.Settings.Has(genesis.RuleCapacities) && layout.GetStripeCount() > 1 && slices.Min(capacities) < slices.Max(capacities) {
		layout.orderByCapacity(config.Settings.LinkMbit)
	}
	layout.balancedLoad = min(layout.faultyLoad, layout.ComputeLoadWithoutFastest())
	return layout
}

// isRingDrawn reports whether drawing the ring of round is safe and saves bytes.
func isRingDrawn(round certificate.RoundContext) bool {
	return round.Config.CanDrawHolders(round.Round) && isDrawingCheaper(round.Config, GetStripeCount(round.Config))
}

// NewRoundLayout returns the layout that one round has if no creator was missing in its Reference, and the config is unchanged since.
func NewRoundLayout(round certificate.RoundContext) *Layout {
	return NewReferencedLayout(round, Reference{})
}

// NewReferencedLayout returns the layout of one round: a ring drawn from its seed, or the fixed ring.
func NewReferencedLayout(round certificate.RoundContext, reference Reference) *Layout {
	config := round.Config
	if !isRingDrawn(round) {
		return NewLayout(config)
	}
	// The key covers the participant, so that a roster change, which shifts creator indexes, does not redraw the ring.
	ring := sortCreators(len(config.FullNodes), func(creator genesis.Creator) signing.Hash {
		return signing.NewMessage("holder-ring", config.NetworkID).Hash(round.Seed).Uint32(uint32(config.FullNodes[creator])).Digest()
	})
	key := thresholdKey{
		nodeCount: len(ring), stripeCount: GetStripeCount(config), securityBits: config.Settings.HolderSecurityBits,
		isVersion2: !config.Settings.Has(genesis.RuleCapacities),
	}
	var exempt []genesis.Creator
	if !key.isVersion2 {
		exempt = selectExempt(config, reference, key)
	}
	layout := newLayout(ring, exempt, key)
	if len(exempt) > 0 && config.Settings.Has(genesis.RuleExemptSubstitutes) {
		layout.interleaveExempt(getThresholds(key))
	}
	layout.isDrawn, layout.capacities = true, listCapacities(config, cmp.Or(reference.Config, config))
	layout.faultyLoad = max(layout.EstimateLoad(layout.selectFastest()), layout.GetPrimaryLoad())
	layout.balancedLoad = layout.faultyLoad
	for participant, value := range reference.Table {
		if value.Kind == certificate.Missing && config.Weight(genesis.Participant(participant)) > 0 {
			layout.missingLabCount++
		}
	}
	for creator, participant := range config.FullNodes {
		// An exempt creator holds no stripe, and needs one for its approvals.
		stripes := cmp.Or(layout.primaryStripes[creator], StripeSet(0).With(config.GetAuditStripe(participant)%key.stripeCount))
		layout.auditStripes = append(layout.auditStripes, stripes)
	}
	return layout
}
