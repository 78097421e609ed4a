package relay

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// 199 faulty nodes have sponsored 8 proposals of 16 KiB each, and change the pool every 50 ms.
func TestLargePoolIsSavedAtABoundedRate(t *testing.T) {
	const duration, proposalCount, proposalBytes = 15 * time.Second, 199 * 8, 16 << 10
	m, store := newMachineWithPeer(true, slices.Repeat([]string{strings.Repeat("#", proposalBytes)}, proposalCount)...)
	m.RemovePeer(1)
	saveCount := 0
	for now := time.Duration(0); now < duration; now += 50 * time.Millisecond {
		store.changes = append(store.changes, certificate.Change{})
		if m.ExpectChanges(now); len(machine.Advance(m, now).Changes) > 0 {
			saveCount++
		}
	}
	if saveCount != 3 {
		t.Errorf("%d bytes are saved %d times in %v, expected 3 times", proposalCount*proposalBytes, saveCount, duration)
	}
}
