package scenario

import (
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
)

func TestHolderRanksBecomeNodeIndexes(t *testing.T) {
	s, err := Parse([]byte(`
labs = 7
holder_order = true
adversary = [{kind = "censor", nodes = "0-1"}, {kind = "withhold", nodes = "0"}]
`), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	s.ResolveHolderRanks([]genesis.Creator{5, 2, 0, 1, 3, 4, 6})
	if censors, withholders := s.Adversaries[0].Nodes.String(), s.Adversaries[1].Nodes.String(); censors != "2,5" || withholders != "0" {
		t.Fatalf("censors are %q and withholders %q, expected 2,5 and 0", censors, withholders)
	}
}
