package replica

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

func TestOnlyABanForAForkExcludesACreator(t *testing.T) {
	known, claims := forkers{}, make([]certificate.EventClaim, 2)
	known.addEvidence([]certificate.Evidence{
		{Participant: 0, Round: 19, Events: claims},
		{Participant: 1, Round: 20, Headers: make([]certificate.Header, 2)},
		{Participant: 2, Round: 3, Events: claims},
		{Participant: 3, Round: 10, Events: claims},
	})
	ban := certificate.Ban{PunishedRound: 20, LastRound: 24}
	round := certificate.RoundContext{
		Config: &genesis.Config{FullNodes: []genesis.Participant{0, 1, 2, 3}}, Round: 22,
		Bans: certificate.Bans{0: ban, 1: ban, 2: ban, 3: {PunishedRound: 10, LastRound: 14}},
	}
	if banned := known.listBanned(round); !slices.Equal(banned, []genesis.Participant{0}) {
		t.Errorf("the banned forkers are %v, expected [0]", banned)
	}
}
