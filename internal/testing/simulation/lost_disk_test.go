package simulation

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// See journal/bug-late-model-after-lost-disk.md.
func TestModelIsTimelyAfterALostDiskOnALossyPath(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "in round 1: nodes [-,\\d]+ were connected and held no model", func(t *testing.T) {
		if _, err := drawScenario(1884, 0).check(t.Context(), nil); err != nil {
			t.Error(err)
		}
	})
}
