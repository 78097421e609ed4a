package adversary

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/keyshare"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/update"
)

// withheldShares deposits the shares of a wrong key in the rounds in which the lab withholds or delays its key.
type withheldShares struct {
	keyshare.Protocol
	factory *Factory
	round   uint64
}

// NewKeyShares implements replica.Factory.
func (f *Factory) NewKeyShares(options keyshare.Options) keyshare.Protocol {
	return &withheldShares{Protocol: keyshare.New(options), factory: f}
}

func (w *withheldShares) OpenRound(now time.Duration, options keyshare.RoundOptions) {
	w.round = options.Round
	w.Protocol.OpenRound(now, options)
}

func (w *withheldShares) Deposit(now time.Duration, reveal update.Reveal) {
	for _, kind := range []string{scenario.AdversaryWithholdKey, scenario.AdversaryStaggerKeys} {
		if _, isActive := w.factory.FindAttack(w.round, kind); isActive {
			reveal = update.NewReveal(reveal.GetRoot(), update.SealKey(reveal.GetRoot()))
		}
	}
	w.Protocol.Deposit(now, reveal)
}
