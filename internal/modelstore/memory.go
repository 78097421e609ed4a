package modelstore

import (
	"runtime/debug"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
)

const (
	// largeModelBytes is the model size from which a round's garbage is collected at once. The pages stay mapped, so that
	// the next round takes no faults on them.
	largeModelBytes = 64 << 20
	// Garbage may reach the larger of minGarbageBytes and minGCPercent of the heap.
	minGarbageBytes = 128 << 20
	minGCPercent    = 2
)

// GetGCPercent returns the GOGC of a node. Go's default would let garbage grow to the size of the model, which has no
// pointers and so adds nothing to the cost of a collection.
func GetGCPercent(config *genesis.Config) int {
	return int(min(max(100*minGarbageBytes/model.GetCheckpointBlob(config, config.FirstRound).Size, minGCPercent), 100))
}

// discardModel frees the current model, so that the next one does not add to it.
func (s *Store) discardModel() {
	s.current.Put(0, nil)
	if model.GetCheckpointBlob(s.history.GetConfig(0), 0).Size >= largeModelBytes {
		debug.FreeOSMemory()
	}
}
