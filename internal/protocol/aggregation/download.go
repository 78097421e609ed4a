package aggregation

import (
	"errors"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// extraPeerCount is the number of full nodes, besides the neighbours, that a slow download calls at one time.
	extraPeerCount = 4
	// A peer's first window is initialTotalChunks divided by the number of full nodes, within these bounds. With larger ones,
	// all nodes of a large network request their parts from the first few announcers.
	initialTotalChunks, minInitialChunks, maxInitialChunks = 24, 2, 6
	// minUnitTime lets parts of a few bytes share a round trip.
	minUnitTime = 2 * time.Millisecond
	// maxWindowBytes is the transport's limit on concurrent calls.
	maxWindowBytes = 16 * ChunkBytes
	// A light node's search for other sources waits for 3/2 of the time that the full nodes need for all, up to maxSearchDelayFactor times PollInterval.
	maxSearchDelayFactor = 4
	// A light node's first requests to all its sources are about firstRequestBytes, or half of a smaller aggregate.
	firstRequestBytes = 8 * ChunkBytes
)

// reason is why a blob is needed, and decides who is asked for it.
type reason uint8

const (
	// reasonAnnounced: the blob may turn out to be needed. Only the neighbours that announce it are asked.
	reasonAnnounced reason = iota + 1
	// reasonRetrieved: the blob replaces a stored file. It is treated as reasonCertified, but with windows of its own,
	// because perhaps nobody has it, and the refusals must not delay a round.
	reasonRetrieved
	// reasonAttested: an honest node has the blob. If the announcers do not deliver it, other full nodes are asked.
	reasonAttested
	// reasonCertified: most full nodes have the blob. Without an announcer, every neighbour is asked as well.
	reasonCertified
)

// download is a blob in the executor's memory, complete or not.
type download struct {
	blob Blob
	// reason is the highest for which the running advance has required the blob, or zero.
	reason                    reason
	size                      int64
	chunkCount, receivedCount int
	received                  lattice.Set[int]
	// callCounts holds the number of unanswered calls for each chunk.
	callCounts []int
	// queue holds the chunks to request, which may have been received meanwhile.
	queue []int
	// requestedAt is the time of the last request.
	startedAt, requestedAt time.Duration
	// askedPeers have had a request since the last chunk arrived. searchedAt is the time of the last one by searchRemainingPeers.
	askedPeers map[genesis.Participant]bool
	searchedAt time.Duration
	// parts is the contents of a held BlobManifest.
	parts []Blob
}

func (d *download) isHeld() bool { return d.receivedCount == d.chunkCount }

type chunkID struct {
	download *download
	chunk    int
}

// flowControl limits the calls of a group of downloads.
type flowControl struct {
	*fetch.Tracker[chunkID]
	// extraCalls count against ExtraCallCount until they are answered, or extraCallLifetime has passed since the last of
	// them. That time is at least a timeout, and doubles whenever it passes.
	extraCalls                         map[Fetch]bool
	lastExtraCallAt, extraCallLifetime time.Duration
}

// getWindowUnit returns the bytes in which windows are counted: a chunk, or a smaller part that takes at least minUnitTime at the link rate.
func getWindowUnit(config *genesis.Config) int {
	linkBytes := int(config.Settings.LinkMbit * float64(minUnitTime.Microseconds()) / 8)
	return min(max(newLightLoad(config).aggregateBits/8/GetPartCount(config), linkBytes, 1), ChunkBytes)
}

func (m *Machine) newFlowControl(fullNodeCount, unitBytes int) *flowControl {
	initialWindowBytes := min(max(initialTotalChunks/fullNodeCount, minInitialChunks), maxInitialChunks) * unitBytes
	options := fetch.Options{
		MinWindowBytes: unitBytes, InitialWindowBytes: initialWindowBytes, MaxWindowBytes: maxWindowBytes,
		QueueDelay: m.timing.MaxRoundTrip, MinTimeout: m.timing.RequestTimeout, KeepsOverdue: true,
		Backoff: fetch.Backoff{Min: m.timing.MinRetryDelay, Max: m.timing.PollInterval},
	}
	tracker := fetch.NewTracker[chunkID](options)
	tracker.SetMaxLossDelay(m.timing.MaxLossDelay())
	return &flowControl{Tracker: tracker, extraCalls: map[Fetch]bool{}}
}

type downloader struct {
	downloads map[Blob]*download
	// order holds the values of downloads, by the time of their start or last failure.
	order               []*download
	flow, retrievalFlow *flowControl
	lightLoad           lightLoad
	// queueTime is that of lightLoad, up to BlobCallTimeout.
	queueTime time.Duration
	// receivedAt is when the last chunk arrived, and retrievedAt when the last one of a retrieval did.
	receivedAt, retrievedAt time.Duration
	// behindSince is when the first chunk arrived since the node last lacked at most the newest certified model.
	behindSince machine.Deadline
	// hasLease says that since then the node has got much of a checkpoint, which its peers therefore keep with the later aggregates.
	hasLease bool
	// refusingPeers holds the peers that have refused a call since the last chunk.
	refusingPeers map[genesis.Participant]bool
	// openCallCounts holds the unanswered calls to each peer, and expiredCallCounts those that have timed out since the last finalized model.
	openCallCounts, expiredCallCounts map[genesis.Participant]int
	// retrievalSources have delivered a chunk of a running retrieval, and may be its only holders.
	retrievalSources []genesis.Participant

	rotation       *fetch.Rotation
	extraPeers     []genesis.Participant
	nextRotationAt time.Duration
}

func (m *Machine) newDownloader() downloader {
	return downloader{
		downloads: map[Blob]*download{}, flow: m.newFlowControl(1, ChunkBytes), retrievalFlow: m.newFlowControl(1, ChunkBytes),
		refusingPeers: map[genesis.Participant]bool{}, openCallCounts: map[genesis.Participant]int{}, expiredCallCounts: map[genesis.Participant]int{},
	}
}

// require keeps blob in memory until the next advance, and downloads it if necessary.
func (m *Machine) require(blob Blob, reason reason) *download {
	d := m.downloader.downloads[blob]
	if d == nil {
		d = &download{blob: blob, size: m.history.GetBlobSize(blob), startedAt: m.now, askedPeers: map[genesis.Participant]bool{}}
		d.chunkCount = int((d.size + ChunkBytes - 1) / ChunkBytes)
		d.received, d.callCounts = lattice.NewSet[int](d.chunkCount), make([]int, d.chunkCount)
		for chunk := range d.chunkCount {
			d.queue = append(d.queue, chunk)
		}
		m.downloader.downloads[blob] = d
		m.downloader.order = append(m.downloader.order, d)
	}
	d.reason = max(d.reason, reason)
	return d
}

// addHeldBlob records a blob that needs no download.
func (m *Machine) addHeldBlob(blob Blob) {
	d := m.require(blob, 0)
	d.receivedCount = d.chunkCount
}

// requireAggregate requires the aggregate with the root and round of manifest, and returns its parts once all are held.
func (m *Machine) requireAggregate(manifest Blob, reason reason) []Blob {
	parts := m.requireManifest(manifest, reason)
	if !m.requireParts(parts, reason) {
		return nil
	}
	return parts
}

// requireParts reports whether all parts are held.
func (m *Machine) requireParts(parts []Blob, reason reason) bool {
	isHeld := true
	for _, part := range parts {
		isHeld = m.require(part, reason).isHeld() && isHeld
	}
	return isHeld
}

// requireManifest returns the parts that manifest lists, or nil while it is being downloaded.
func (m *Machine) requireManifest(manifest Blob, reason reason) []Blob {
	config := m.history.GetConfig(manifest.Round)
	if GetPartCount(config) == 1 {
		return []Blob{newPart(manifest.Round, 0, manifest.Root)}
	}
	d := m.require(manifest, reason)
	for _, source := range m.announcer.sources {
		if root, parts := source.getAggregate(config, manifest.Round); parts != nil && root == manifest.Root {
			d.parts, d.receivedCount = parts, d.chunkCount
		}
	}
	if d.parts == nil {
		// Any part of the round that was downloaded before the certificate may be listed.
		for _, other := range m.downloader.order {
			if other.blob.Round == manifest.Round {
				other.reason = max(other.reason, reasonAnnounced)
			}
		}
	}
	return d.parts
}

// HandleFetch takes the result of job. roots is the contents of a BlobManifest.
func (m *Machine) HandleFetch(now time.Duration, job Fetch, roots []signing.Hash, err error) {
	m.markDirty(now)
	state, d, id := &m.downloader, job.download, chunkID{job.download, job.Chunk}
	d.callCounts[job.Chunk]--
	state.openCallCounts[job.Peer]--
	delete(state.flow.extraCalls, job)
	delete(state.retrievalFlow.extraCalls, job)
	if err != nil {
		if errors.Is(err, machine.ErrRefused) {
			state.refusingPeers[job.Peer] = true
		} else if now >= job.requestedAt+job.Timeout {
			state.expiredCallCounts[job.Peer]++
		}
		state.flow.Fail(now, job.Peer, id)
		state.retrievalFlow.Fail(now, job.Peer, id)
		d.queue = append(d.queue, job.Chunk)
		// A blob that nobody serves must not take the windows from the others.
		if index := slices.Index(state.order, d); index >= 0 {
			state.order = append(slices.Delete(state.order, index, index+1), d)
		}
		return
	}
	state.receivedAt = now
	state.behindSince.Arm(now)
	clear(state.refusingPeers)
	state.flow.Complete(now, job.Peer, id)
	if state.retrievalFlow.Complete(now, job.Peer, id) {
		state.retrievedAt = now
		state.recordRetrievalSource(job.Peer)
	}
	if !d.isHeld() && !d.received.Has(job.Chunk) {
		d.received.Add(job.Chunk)
		d.receivedCount++
		clear(d.askedPeers)
		d.parts = ListParts(d.blob.Round, roots)
	}
}

// advanceDownloads releases the blobs that this advance has not required, and requests chunks of the others.
func (m *Machine) advanceDownloads() {
	state := &m.downloader
	flows := [...]*flowControl{state.flow, state.retrievalFlow}
	for _, flow := range flows {
		for _, overdue := range flow.Expire(m.now) {
			overdue.Key.download.queue = append(overdue.Key.download.queue, overdue.Key.chunk)
		}
	}
	m.releaseDownloads(func(d *download) bool { return d.reason == 0 })
	for _, d := range state.order {
		m.requestChunks(d)
		d.reason = 0
	}
	for _, flow := range flows {
		m.nextTick.Merge(flow.GetNextTick(m.now))
	}
}

func (m *Machine) releaseDownloads(isReleased func(*download) bool) {
	state := &m.downloader
	state.order = slices.DeleteFunc(state.order, func(d *download) bool {
		if !isReleased(d) {
			return false
		}
		delete(state.downloads, d.blob)
		m.ready.Releases = append(m.ready.Releases, d.blob)
		return true
	})
}

func (m *Machine) requestChunks(d *download) {
	flow := m.downloader.flow
	if d.reason == reasonRetrieved {
		flow = m.downloader.retrievalFlow
	}
	for ; len(d.queue) > 0 && !d.isHeld(); d.queue = d.queue[1:] {
		chunk := d.queue[0]
		if d.received.Has(chunk) || flow.IsPending(chunkID{d, chunk}) {
			continue
		}
		if m.isLinkFull(d, flow) {
			return
		}
		peer, ok := m.selectPeer(d, flow)
		if !ok || (d.callCounts[chunk] > 0 && !m.allowExtraCall(flow)) {
			return
		}
		m.requestChunk(d, chunk, peer, flow)
	}
	hedgeDelay := max(flow.GetHedgeDelay(), m.downloader.queueTime)
	if !d.isHeld() && m.checkOrArmTimer(max(d.requestedAt+hedgeDelay, m.downloader.receivedAt+m.timing.BatchDelay)) {
		m.hedgeRequests(d, flow)
	}
}

// isLinkFull reports whether d is of the open round, and the pending requests fill a round trip and the sources' queues at the node's
// capacity. Further ones would wait ahead of the vote's events, and then time out together (journal/early-attestations.md).
func (m *Machine) isLinkFull(d *download, flow *flowControl) bool {
	r, latency := m.round, m.timing.MaxRoundTrip+m.downloader.queueTime
	return r != nil && d.blob.Round == r.number && float64(8*flow.GetTotalPendingBytes()) > r.config.CapacityMbit(r.self)*float64(latency.Microseconds())
}

func (m *Machine) requestChunk(d *download, chunk int, peer genesis.Participant, flow *flowControl) {
	flow.Add(m.now, peer, chunkID{d, chunk}, int(min(d.size-int64(chunk)*ChunkBytes, ChunkBytes)))
	// A timeout does not remove a response from the peer's queue. So a call gets one BlobCallTimeout for each response
	// that may precede its own, or else every retry would time out behind the responses that nobody awaits any more.
	state := &m.downloader
	state.openCallCounts[peer]++
	timeout := time.Duration(state.openCallCounts[peer]+state.expiredCallCounts[peer]) * m.timing.BlobCallTimeout
	job := Fetch{Peer: peer, Blob: d.blob, Chunk: chunk, Timeout: timeout, download: d, requestedAt: m.now}
	m.ready.Fetches = append(m.ready.Fetches, job)
	if d.callCounts[chunk] > 0 || m.announcer.findSource(peer) < 0 {
		flow.extraCalls[job], flow.lastExtraCallAt = true, m.now
	}
	d.callCounts[chunk]++
	d.requestedAt, d.askedPeers[peer] = m.now, true
}

// allowExtraCall reports whether flow is below ExtraCallCount, after it has dropped the calls whose lifetime has passed (journal/overlapped-tail.md).
func (m *Machine) allowExtraCall(flow *flowControl) bool {
	lifetime := max(flow.extraCallLifetime, flow.GetTimeout())
	if len(flow.extraCalls) >= m.timing.ExtraCallCount && m.checkOrArmTimer(flow.lastExtraCallAt+lifetime) {
		clear(flow.extraCalls)
		flow.extraCallLifetime = min(2*lifetime, m.timing.MaxExtraCallLifetime)
	}
	return len(flow.extraCalls) < m.timing.ExtraCallCount
}

// hedgeRequests repeats the pending requests of d to an idle announcer. Otherwise one slow neighbour would add a timeout to
// every round (journal/overlapped-tail.md).
func (m *Machine) hedgeRequests(d *download, flow *flowControl) {
	// While most sources owe a chunk, the limit is the own link.
	if m.holdsForMostSources(func(peer genesis.Participant) bool { return flow.GetPendingBytes(peer) > 0 }) || m.isLinkFull(d, flow) {
		return
	}
	for _, s := range m.announcer.sources {
		// Small parts share one announcer up to ChunkBytes. Otherwise each would take a round trip of its own.
		pendingBytes := flow.GetPendingBytes(s.id)
		isIdle := pendingBytes == 0 || s.hedgedAt == m.now && int64(pendingBytes)+d.size <= ChunkBytes
		if !isIdle || !s.serves(d.blob) || m.isSlow(s.id) || flow.GetCapacity(m.now, s.id) == 0 {
			continue
		}
		s.hedgedAt = m.now
		for chunk := range d.chunkCount {
			if !d.received.Has(chunk) && flow.GetCapacity(m.now, s.id) > 0 && m.allowExtraCall(flow) {
				m.requestChunk(d, chunk, s.id, flow)
			}
		}
		m.nextTick.Arm(m.now + flow.GetHedgeDelay())
		return
	}
}

// selectPeer returns the peer with the most room in its window, among those that may be asked for d.
func (m *Machine) selectPeer(d *download, flow *flowControl) (best genesis.Participant, ok bool) {
	bestCapacity, sources, load, searchDelay := 0, m.announcer.sources, &m.downloader.lightLoad, m.timing.PollInterval
	// All light nodes request these parts together. Their windows would grow into long queues at the slowest full nodes before any of them saw a delay.
	isShared := !m.isFull && load.config != nil && d.blob.Kind == BlobPart && d.blob.Round >= m.certifiedRound
	if isShared {
		searchDelay = min(max(load.estimateServeTime(load.aggregateBits)*3/2, searchDelay), maxSearchDelayFactor*searchDelay)
	}
	considerPeer := func(peer genesis.Participant) {
		capacity := flow.GetCapacity(m.now, peer)
		if isShared && m.peerConfig.IsFull(peer) {
			capacity = min(capacity, load.getShareBytes(peer, len(sources), m.timing.MaxLossDelay())-flow.GetPendingBytes(peer))
		}
		if capacity > bestCapacity {
			best, bestCapacity = peer, capacity
		}
	}
	// On overloaded links all light nodes find the same sources slow, so a long download needs those too.
	isAvoided := func(s *source) bool { return m.now < d.startedAt+m.timing.CallTimeout && m.isSlow(s.id) }
	isAnnounced := slices.ContainsFunc(sources, func(s *source) bool { return s.serves(d.blob) && !flow.IsOverdue(s.id) && !isAvoided(s) })
	isSearching := d.reason != reasonAnnounced && (len(sources) == 0 || m.checkOrArmTimer(d.startedAt+searchDelay))
	isWidelyHeld := d.reason == reasonCertified || d.reason == reasonRetrieved
	for _, s := range sources {
		if (s.serves(d.blob) || isWidelyHeld && (!isAnnounced || isSearching)) && (isSearching && !isAnnounced || !isAvoided(s)) {
			considerPeer(s.id)
		}
	}
	if flow == m.downloader.retrievalFlow && isSearching {
		for _, peer := range m.downloader.retrievalSources {
			considerPeer(peer)
		}
	}
	if isSearching && m.allowExtraCall(flow) {
		for _, peer := range m.rotateExtraPeers() {
			considerPeer(peer)
		}
	}
	return best, bestCapacity > 0
}

// isSlow is false while most sources seem slow. The cause is then the own link, and one source is too few (journal/source-selection.md).
func (m *Machine) isSlow(peer genesis.Participant) bool {
	return m.options.IsSlowPeer != nil && m.options.IsSlowPeer(peer) && !m.holdsForMostSources(m.options.IsSlowPeer)
}

func (m *Machine) holdsForMostSources(predicate func(genesis.Participant) bool) bool {
	count := 0
	for _, s := range m.announcer.sources {
		if predicate(s.id) {
			count++
		}
	}
	return 2*count > len(m.announcer.sources)
}

// rotateExtraPeers replaces, at intervals, the extra peers that are not delivering. If all are, it replaces the oldest,
// because faulty ones can deliver just fast enough to stay.
func (m *Machine) rotateExtraPeers() []genesis.Participant {
	state := &m.downloader
	if m.checkOrArmTimer(state.nextRotationAt) {
		busy := slices.DeleteFunc(state.extraPeers, func(peer genesis.Participant) bool {
			return state.flow.GetPendingBytes(peer)+state.retrievalFlow.GetPendingBytes(peer) == 0
		})
		if len(busy) == extraPeerCount {
			busy = busy[1:]
		}
		neededRound := m.model.Round + 1
		if m.model.state == stateWorking {
			neededRound--
		}
		precedesRoster := m.model.state == stateMissing || neededRound < m.history.GetConfig(m.certifiedRound+1).FirstRound
		isOther := func(peer genesis.Participant) bool {
			return m.announcer.findSource(peer) < 0 && (m.peerConfig.IsFull(peer) || precedesRoster || len(m.retrievals) > 0)
		}
		state.extraPeers = state.rotation.Fill(busy, extraPeerCount, isOther)
		state.nextRotationAt = m.now + m.timing.PollInterval
		m.nextTick.Arm(state.nextRotationAt)
	}
	return state.extraPeers
}
