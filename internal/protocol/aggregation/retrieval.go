package aggregation

import (
	"slices"
	"time"
)

type retrieval struct {
	target    Blob
	startedAt time.Duration
}

// Retrieve downloads a certified checkpoint, or for a BlobManifest the aggregate with that root, that the node lacks or
// has found damaged. Each call leads to one Retrieval.
func (m *Machine) Retrieve(now time.Duration, target Blob) {
	m.markDirty(now)
	m.retrievals = append(m.retrievals, retrieval{target: target, startedAt: now})
}

func (m *Machine) advanceRetrievals() {
	m.retrievals = slices.DeleteFunc(m.retrievals, func(r retrieval) bool {
		var blobs []Blob
		if r.target.Kind == BlobManifest {
			blobs = m.requireAggregate(r.target, reasonRetrieved)
		} else if m.require(r.target, reasonRetrieved).isHeld() {
			blobs = []Blob{r.target}
		}
		isDone := blobs != nil || m.checkOrArmTimer(max(r.startedAt, m.downloader.retrievedAt)+m.timing.CallTimeout)
		if isDone {
			m.ready.Retrievals = append(m.ready.Retrievals, Retrieval{Target: r.target, Blobs: blobs})
			m.nextTick.Arm(m.now) // The next advance releases the blobs.
		}
		return isDone
	})
}
