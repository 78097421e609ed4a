package simulation

import "testing"

// See journal/bug-late-model-after-lost-disk.md.
func TestModelIsTimelyAfterALostDiskOnALossyPath(t *testing.T) {
	t.Parallel()
	if _, err := drawScenario(1884, 0).check(t.Context(), nil); err != nil {
		t.Error(err)
	}
}
