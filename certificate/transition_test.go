package certificate_test

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestUncertifiedAmendmentIsNotParsed(t *testing.T) {
	network := testnetwork.New(4, 4)
	for _, amendment := range []string{"", "[settings]\nban_rounds = 1\n"} {
		decision, _ := certifyRound(network, 1, newTable(4), amendment)
		decision.Amendment = "this is not TOML"
		_, err := decision.Transition().Verify(network.Config)
		expectError(t, err, "but the statement has next_config_digest")
	}
}
