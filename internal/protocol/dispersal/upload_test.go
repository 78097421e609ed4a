package dispersal

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/update"
)

type receiverKind int

const (
	honest receiverKind = iota
	// A frozen receiver requests nothing.
	frozen
	// The link to a stalled receiver accepts the requested segments and delivers none.
	stalled
	// An unacknowledging receiver confirms every segment and announces no chunk.
	unacknowledging
	// A dripping receiver requests one segment per second.
	dripping
)

// uplink plays the receivers of a lab, behind a link that their connections share equally.
type uplink struct {
	*fixture
	mbit float64
	// kinds is indexed by the position among the base neighbours. All other receivers are honest.
	kinds []receiverKind
	// The link delivers nothing from outageStart to outageEnd, which count from the release. With resetsLinks the connections close at outageStart.
	outageStart, outageEnd time.Duration
	resetsLinks            bool

	receivers map[genesis.Participant]*modelReceiver
	// longestPause is the longest time in which no honest receiver got a segment.
	duration, longestPause time.Duration
	sentCount              int
}

type modelReceiver struct {
	kind               receiverKind
	offered, announced update.ChunkSet
	states             []segmentState
	receivedBytes      float64
	requestAt          time.Duration
}

const uplinkTick = 50 * millisecond

// newUplink returns a light lab whose first base neighbours have kinds.
func newUplink(t *testing.T, parameterCount int, mbit float64, kinds ...receiverKind) *uplink {
	f := newFixture(t, false, 1000, func(file *genesis.File) { file.Model.Tensors[0].Shape = []int{parameterCount} })
	f.Geometry = update.NewGeometry(f.Geometry.Layout)
	f.confirmsSends = false
	return &uplink{fixture: f, mbit: mbit, kinds: kinds}
}

// runRound uploads one payload, and then opens the next round. The decision follows the last acknowledgement without a poll.
func (u *uplink) runRound() {
	u.receivers, u.longestPause, u.sentCount = map[genesis.Participant]*modelReceiver{}, 0, 0
	clear(u.sentSegments)
	u.connectReceivers()
	u.Release(u.now, Key{ID: getPayloadID(u.Self)})
	start, receivedAt := u.now, u.now
	for acknowledged := update.ChunkSet(0); acknowledged != u.Geometry.GetAllChunks(); u.duration = u.now - start {
		if u.advance(uplinkTick); u.now > start+time.Hour {
			u.t.Fatalf("chunks %#x are acknowledged after an hour", acknowledged)
		}
		if elapsed := u.now - start; elapsed > u.outageStart && elapsed <= u.outageEnd {
			for u.resetsLinks && len(u.machine.connected) > 0 {
				u.disconnect(u.machine.connected[0])
			}
			continue
		}
		u.connectReceivers()
		busyPeers := slices.DeleteFunc(slices.Clone(u.machine.connected), func(peer genesis.Participant) bool {
			return len(u.sentSegments[peer]) == 0 || u.receivers[peer].kind == stalled
		})
		for _, peer := range u.machine.connected {
			r, message := u.receivers[peer], Message{}
			if slices.Contains(busyPeers, peer) {
				r.receivedBytes += u.mbit * 1e6 / 8 * uplinkTick.Seconds() / float64(len(busyPeers))
				if acknowledged |= u.receiveSegments(peer, &message); message.ReceivedCount > 0 && r.kind == honest {
					u.longestPause, receivedAt = max(u.longestPause, u.now-receivedAt), u.now
				}
			}
			if u.requestSegments(peer, &message); message.Encode() != nil {
				u.receive(peer, message)
			}
		}
	}
	for peer, queued := range u.sentSegments {
		if u.receivers[peer].kind != stalled {
			u.sentCount += len(queued)
		}
	}
	u.openNextRound()
}

func (u *uplink) disconnect(peer genesis.Participant) {
	u.machine.RemovePeer(u.now, peer)
	delete(u.sentSegments, peer)
	delete(u.messages, peer)
}

func (u *uplink) connectReceivers() {
	for _, peer := range slices.Clone(u.machine.connected) {
		if !slices.Contains(u.neighbors, peer) {
			u.disconnect(peer)
		}
	}
	for _, peer := range u.neighbors {
		if u.findPeer(peer) == nil {
			u.machine.AddPeer(u.now, peer)
		}
		if !u.findPeer(peer).isOpen {
			r := &modelReceiver{states: make([]segmentState, u.Geometry.SegmentCount)}
			if index := slices.Index(u.machine.base, peer); index >= 0 && index < len(u.kinds) {
				r.kind = u.kinds[index]
			}
			if earlier := u.receivers[peer]; earlier != nil {
				r.announced = earlier.announced
			}
			u.receivers[peer] = r
			u.receive(peer, Message{IsReply: true, Announcements: listChunks(r.announced, u.Self)})
		}
	}
}

// receiveSegments confirms the segments that receivedBytes covers, and returns the chunks that it announces.
func (u *uplink) receiveSegments(peer genesis.Participant, message *Message) (announced update.ChunkSet) {
	r, segmentBytes := u.receivers[peer], float64(u.Geometry.SegmentBytes)
	for ; len(u.sentSegments[peer]) > 0 && r.receivedBytes >= segmentBytes; r.receivedBytes -= segmentBytes {
		index := u.sentSegments[peer][0].Index
		u.sentSegments[peer], r.states[index] = u.sentSegments[peer][1:], segmentStored
		u.sentCount, message.ReceivedCount = u.sentCount+1, message.ReceivedCount+1
		chunk := u.Geometry.GetChunkIndex(index)
		if start, end := u.Geometry.GetSegmentRange(chunk); slices.Min(r.states[start:end]) == segmentStored && r.kind != unacknowledging {
			announced |= 1 << chunk
		}
	}
	r.announced |= announced
	if message.Announcements = listChunks(announced, u.Self); len(u.sentSegments[peer]) == 0 {
		r.receivedBytes = 0
	}
	return announced
}

// requestSegments keeps up to 8 requests pending for the chunks that are offered, and that no other receiver has announced.
func (u *uplink) requestSegments(peer genesis.Participant, message *Message) {
	r := u.receivers[peer]
	for _, received := range u.messages[peer] {
		for _, chunk := range received.Rejections.All() {
			r.offered &^= 1 << chunk
			for index, end := u.Geometry.GetSegmentRange(chunk); index < end; index++ {
				if r.states[index] == segmentRequested {
					r.states[index] = segmentAbsent
				}
			}
		}
		for _, chunk := range received.Announcements.All() {
			r.offered |= 1 << chunk
		}
	}
	delete(u.messages, peer)
	pendingCount := 0
	for _, state := range r.states {
		pendingCount += int(state & segmentRequested)
	}
	for chunk := range (r.offered &^ u.publisher.publication.acknowledged).All() {
		for index, end := u.Geometry.GetSegmentRange(chunk); index < end && pendingCount < 8 && r.kind != frozen && u.now >= r.requestAt; index++ {
			if r.states[index] == segmentAbsent {
				r.states[index], pendingCount = segmentRequested, pendingCount+1
				if message.Requests.Add(u.Self, index); r.kind == dripping {
					r.requestAt = u.now + time.Second
				}
			}
		}
	}
}

// Each case runs from a lab's first upload on. maxPause is within the straggler timeout of 3 s. Until the window is known, stalled links
// look like the slowest uplink. The upload must then end within the advised lead, and pause for less than an early round waits.
func TestUploadIsSentAboutOnceAndNeverPausesForLong(t *testing.T) {
	const maxPause = 2500 * millisecond
	repeatKind := func(kind receiverKind, count int) []receiverKind { return slices.Repeat([]receiverKind{kind}, count) }
	for _, test := range []struct {
		name           string
		parameterCount int
		mbit           float64
		kinds          []receiverKind
		// maxCopies bounds the sent bytes, and maxDelay the duration beyond that of one copy at mbit.
		maxCopies float64
		maxDelay  time.Duration
	}{
		{"fast", 40_000_000, 100, nil, 1, time.Second},
		{"1 Mbit/s", 4_000_000, 1, nil, 1, 2 * time.Second},
		{"2.5 Mbit/s with the largest segments", 40_000_000, 2.5, nil, 1.05, 2 * time.Second},
		{"chunks of many segments", 1_000_000_000, 100, nil, 1, 2 * time.Second},
		{"one frozen", 40_000_000, 100, repeatKind(frozen, 1), 1, 2 * time.Second},
		{"all frozen", 40_000_000, 100, repeatKind(frozen, 6), 1, 3500 * millisecond},
		{"all but one frozen, few chunks", 5_000, 100, repeatKind(frozen, 5), 1, 3 * time.Second},
		{"one stalled", 40_000_000, 30, repeatKind(stalled, 1), 1, 2 * time.Second},
		{"most stalled", 40_000_000, 30, repeatKind(stalled, 5), 1.15, 3 * time.Second},
		{"most stalled, 1 Mbit/s", 4_000_000, 1, repeatKind(stalled, 5), 1, 4 * time.Second},
		{"all stalled", 40_000_000, 100, repeatKind(stalled, 6), 1.05, 3 * time.Second},
		{"all stalled, many segments", 1_000_000_000, 100, repeatKind(stalled, 6), 1, 4 * time.Second},
		{"two unacknowledging", 40_000_000, 100, repeatKind(unacknowledging, 2), 1.4, 3 * time.Second},
		{"most unacknowledging", 40_000_000, 100, repeatKind(unacknowledging, 4), 1.75, 3 * time.Second},
		{"all unacknowledging", 40_000_000, 100, repeatKind(unacknowledging, 6), 2, 3 * time.Second},
		{"two dripping", 40_000_000, 100, repeatKind(dripping, 2), 1.15, 2 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			u := newUplink(t, test.parameterCount, test.mbit, test.kinds...)
			for round := range 12 {
				delayLimit, pauseLimit := test.maxDelay, maxPause
				if round == 0 && slices.Contains(test.kinds, stalled) {
					delayLimit, pauseLimit = min(u.GetPublishLead()-u.getUploadTime(test.mbit), timing.LongStragglerTimeout), timing.LongStragglerTimeout
				}
				u.runRound()
				copies, delay := float64(u.sentCount)/float64(u.Geometry.SegmentCount), u.duration-u.getUploadTime(test.mbit)
				if copies > test.maxCopies || delay > delayLimit || u.longestPause > pauseLimit {
					t.Errorf("round %d sends %.2f copies with a delay of %v and a pause of %v, expected at most %v, %v and %v",
						round, copies, delay, u.longestPause, test.maxCopies, delayLimit, pauseLimit)
				}
			}
		})
	}
}

// See journal/bugs/bug-reset-deadlocks-upload.md and bug-redial-discards-upload.md.
func TestResetOfAllLinksCostsOnlyTheSegmentsInFlight(t *testing.T) {
	u := newUplink(t, 4_000_000, 1.5)
	u.outageStart, u.outageEnd, u.resetsLinks = 6*time.Second, 18*time.Second, true
	if u.runRound(); u.duration > u.outageEnd+4*time.Second || 10*u.sentCount > 11*u.Geometry.SegmentCount {
		t.Errorf("an upload of 8.3 s with an outage of 12 s takes %v and %d of %d segments", u.duration, u.sentCount, u.Geometry.SegmentCount)
	}
}

// See journal/bugs/bug-resets-exhaust-upload-quota.md.
func TestConnectionResetsExhaustTheQuotaOnlyForAcknowledgedChunks(t *testing.T) {
	const linkCount = 10
	for isAcknowledged, expectedPayloadCount := range map[bool]int{false: linkCount, true: 2} {
		f := newFixture(t, false, 1000)
		peer, otherPeer := f.neighbors[0], f.neighbors[1]
		f.Release(f.now, Key{ID: getPayloadID(f.Self)})
		if isAcknowledged {
			f.connect(otherPeer)
			f.announce(otherPeer, allChunks, f.Self)
			f.advance(2 * time.Second)
		}
		for range linkCount {
			f.connect(peer)
			f.advance(200 * millisecond)
			f.receive(peer, Message{Requests: listSegments(allChunks, f.Self)})
			f.advance(200 * millisecond)
			f.machine.RemovePeer(f.now, peer)
		}
		if expected := expectedPayloadCount * f.Geometry.ChunkCount; f.sentCounts[peer] != expected {
			t.Errorf("isAcknowledged=%t: %d chunks are sent over %d links, expected %d", isAcknowledged, f.sentCounts[peer], linkCount, expected)
		}
	}
}

func TestEachReceivedSegmentIsConfirmedOnce(t *testing.T) {
	f, peer := newHolder(t)
	labs := f.listLightLabs(2)
	f.addHeaders(labs...)
	f.announce(peer, primaryChunks, labs...)
	f.advance(time.Second, peer)
	confirmedCount := 0
	for _, message := range f.messages[peer] {
		confirmedCount += int(message.ReceivedCount)
	}
	if expected := 2 * primaryChunks.Count(); confirmedCount != expected {
		t.Errorf("%d segments are confirmed, expected %d", confirmedCount, expected)
	}
}

// See journal/bugs/bug-reset-deadlocks-upload.md.
func TestUploadResumesAfterAConnectionReset(t *testing.T) {
	for name, isFull := range map[string]bool{"full node": true, "light node": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, isFull, 1000)
			peers := f.neighbors
			f.connect(peers...)
			f.Release(f.now, Key{ID: getPayloadID(f.Self)})
			// serveOffers makes each peer request its offer, and acknowledge it once it was sent that many chunks.
			serveOffers := func() {
				for _, peer := range peers {
					if offer := f.getOffer(peer); f.sentCounts[peer] < offer.Count() {
						f.receive(peer, Message{Requests: listSegments(offer, f.Self)})
					} else if offer != 0 {
						f.announce(peer, offer, f.Self)
					}
				}
			}
			f.advance(100 * millisecond)
			serveOffers()
			if f.advance(1800 * millisecond); len(f.sentCounts) == 0 || !f.publisher.isUploading() {
				t.Fatalf("sentCounts is %v before the reset, expected segments in flight", f.sentCounts)
			}
			// Each reset loses the chunks in flight.
			for _, peer := range peers {
				f.machine.RemovePeer(f.now, peer)
				delete(f.messages, peer)
				delete(f.sentCounts, peer)
				f.connect(peer)
			}
			for end := f.now + time.Second; f.now < end; f.advance(100 * millisecond) {
				serveOffers()
			}
			if f.publisher.isUploading() {
				t.Errorf("%d of %d chunks are acknowledged 1 s after the reset", f.publisher.publication.acknowledged.Count(), f.Geometry.ChunkCount)
			}
		})
	}
}

func TestReassignedChunksAreWithdrawn(t *testing.T) {
	for _, interval := range []time.Duration{0, 100 * millisecond} {
		f := newFixture(t, false, 1000)
		peers := f.neighbors
		f.Release(f.now, Key{ID: getPayloadID(lightLab)})
		for _, peer := range peers {
			f.connect(peer)
			f.advance(interval)
		}
		f.advance(100 * millisecond)
		for _, peer := range peers {
			var available update.ChunkSet
			for _, message := range f.messages[peer] {
				for _, index := range message.Rejections.All() {
					available &^= 1 << index
				}
				for _, index := range message.Announcements.All() {
					available |= 1 << index
				}
			}
			if expected := f.findPeer(peer).assigned; available != expected {
				t.Errorf("interval %v: the messages to node %d offer %#x, expected %#x", interval, peer, available, expected)
			}
		}
	}
}
