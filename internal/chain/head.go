package chain

import (
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// Head is an immutable snapshot of the end of the chain. All of it is durable.
type Head struct {
	// CertifiedRound is the last round with a model certificate. PreviousDigest
	// is the digest of its decision, and ModelHash the hash of its model.
	CertifiedRound uint64
	PreviousDigest signing.Hash
	ModelHash      signing.Hash
	// Config, Seed, Bans, PeriodState and Activity are in force in round CertifiedRound+1.
	Config      *genesis.Config
	Seed        signing.Hash
	Bans        certificate.Bans
	Sessions    certificate.Sessions
	PeriodState certificate.PeriodState
	Activity    certificate.Activity
	// Decision is that of round CertifiedRound+1, or nil.
	Decision *certificate.Decision
	// FirstDamagedRound, if not 0, is a certified round whose certificates the archive has lost.
	// AddDecision and AddModel take them, and then it moves to the next such round. It also does so after
	// repairTimeout, because no peer may have them.
	FirstDamagedRound uint64

	configs    []*genesis.Config // ordered by FirstRound
	superseded chan struct{}
}

// GetDecidedRound returns the last round with a decision certificate.
func (h *Head) GetDecidedRound() uint64 {
	if h.Decision != nil {
		return h.CertifiedRound + 1
	}
	return h.CertifiedRound
}

// GetRoundContext returns the context of round CertifiedRound+1.
func (h *Head) GetRoundContext() certificate.RoundContext {
	return certificate.RoundContext{
		Config: h.Config, Round: h.CertifiedRound + 1, PreviousDigest: h.PreviousDigest, Seed: h.Seed, Bans: h.Bans, PeriodState: h.PeriodState,
		Activity: h.Activity, Sessions: h.Sessions,
	}
}

// Superseded is closed when a later Head exists.
func (h *Head) Superseded() <-chan struct{} { return h.superseded }

// GetConfig returns the configuration of a round up to CertifiedRound+1.
func (h *Head) GetConfig(round uint64) *genesis.Config {
	for _, config := range slices.Backward(h.configs) {
		if config.FirstRound <= round {
			return config
		}
	}
	return h.configs[0]
}

func newGenesisHead(config *genesis.Config) *Head {
	return newHead(certificate.NewFirstRoundContext(config), config.Model.InitialHash, nil)
}

func newHead(context certificate.RoundContext, modelHash signing.Hash, configs []*genesis.Config) *Head {
	if context.Config.FirstRound == context.Round {
		configs = append(slices.Clip(configs), context.Config)
	}
	return &Head{
		CertifiedRound: context.Round - 1, PreviousDigest: context.PreviousDigest, ModelHash: modelHash, Sessions: context.Sessions,
		Config: context.Config, Seed: context.Seed, Bans: context.Bans, PeriodState: context.PeriodState, Activity: context.Activity, configs: configs,
	}
}

// advance returns the Head that follows h.Decision and its model certificate.
func (h *Head) advance(model certificate.Model) *Head {
	next := newHead(h.GetRoundContext().Advance(*h.Decision), model.Statement.ModelHash, h.configs)
	next.FirstDamagedRound = h.FirstDamagedRound
	return next
}

func (h *Head) checkExtendedBy(decision certificate.Decision) error {
	if statement := decision.Statement; statement.PreviousDigest != h.PreviousDigest {
		return fmt.Errorf("%w: the decision of round %d follows digest %s, expected %s",
			ErrInvalid, statement.Round, statement.PreviousDigest, h.PreviousDigest)
	}
	return nil
}
