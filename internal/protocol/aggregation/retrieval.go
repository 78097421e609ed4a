package aggregation

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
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
		isDone := blobs != nil || m.checkOrArmTimer(max(r.startedAt, m.downloader.retrievedAt)+m.timing.CallTimeout) && m.searchRemainingPeers(r.target)
		if isDone {
			m.ready.Retrievals = append(m.ready.Retrievals, Retrieval{Target: r.target, Blobs: blobs})
			m.nextTick.Arm(m.now) // The next advance releases the blobs.
		}
		return isDone
	})
	if len(m.retrievals) == 0 {
		m.downloader.retrievalSources = nil
	}
}

// searchRemainingPeers requests one missing chunk of target from every peer that has not been asked, ExtraCallCount of
// them per PollInterval. It reports whether CallTimeout has passed since the last of those requests.
func (m *Machine) searchRemainingPeers(target Blob) (isExhausted bool) {
	state := &m.downloader
	d := state.downloads[target] // Nil for an aggregate of one part, which has no manifest.
	if target.Kind == BlobManifest {
		for _, part := range m.requireManifest(target, reasonRetrieved) {
			if d == nil || d.isHeld() {
				d = state.downloads[part]
			}
		}
	}
	if !m.checkOrArmTimer(d.searchedAt + m.timing.PollInterval) {
		return false
	}
	chunk := 0
	for d.received.Has(chunk) {
		chunk++
	}
	for _, peer := range state.rotation.Fill(nil, m.timing.ExtraCallCount, func(peer genesis.Participant) bool { return !d.askedPeers[peer] }) {
		m.requestChunk(d, chunk, peer, state.retrievalFlow)
		d.searchedAt = m.now
		m.nextTick.Arm(m.now + m.timing.PollInterval)
	}
	return m.checkOrArmTimer(d.searchedAt + m.timing.CallTimeout)
}

// recordRetrievalSource keeps the last extraPeerCount distinct peers in retrievalSources.
func (state *downloader) recordRetrievalSource(peer genesis.Participant) {
	if sources := state.retrievalSources; !slices.Contains(sources, peer) {
		state.retrievalSources = append(sources[max(len(sources)+1-extraPeerCount, 0):], peer)
	}
}
