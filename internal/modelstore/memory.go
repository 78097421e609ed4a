package modelstore

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
)

const (
	// largeModelBytes is the size of a fragment from which a round's garbage is collected at once. The pages stay mapped, so that
	// the next round takes no faults on them.
	largeModelBytes = 64 << 20
	// Garbage may reach the larger of minGarbageBytes and minGCPercent of the heap.
	minGarbageBytes = 128 << 20
	minGCPercent    = 2
	// maxGCPercent applies to small models, whose heap consists of pointers and is collected often.
	maxGCPercent = 250
)

// GetGCPercent returns the GOGC of a node. Go's default would let garbage grow to the size of a fragment, which has no
// pointers and so adds nothing to the cost of a collection.
func GetGCPercent(config *genesis.Config) int {
	return int(min(max(100*minGarbageBytes/getMaxFragmentBytes(config, config.FirstRound), minGCPercent), maxGCPercent))
}

// getMaxFragmentBytes returns the size of the largest checkpoint of a fragment after round.
func getMaxFragmentBytes(config *genesis.Config, round uint64) (size int64) {
	for _, fragment := range config.Fragments() {
		size = max(size, model.GetCheckpointBlob(config, round, fragment).Size)
	}
	return size
}
