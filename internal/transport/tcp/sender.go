package tcp

import (
	"cmp"
	"encoding/binary"
	"net"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

const (
	// minSegmentBytes bounds the system calls per byte, unless less remains to be written.
	minSegmentBytes = 8 << 10
	// restartPackets is the congestion window to which Linux resets an idle connection. It reports the old one until then.
	restartPackets = 10
	// maxSubflowBytes keeps a subflow within the default send buffer of 4 MiB, so that writing to it does not block.
	maxSubflowBytes = 2 << 20
	// roundRobinBytes is the segment size if the operating system does not report the state of a socket.
	roundRobinBytes = 32 << 10

	// pacingGain is the number of windows that a sender may write per round trip.
	pacingGain = 1.25
	// A sender that has no room polls the sockets once per bytesPerPoll of its window, and queues enough for two polls.
	bytesPerPoll                               = 64 << 10
	minPollsPerRoundTrip, maxPollsPerRoundTrip = 3, 6
	minPollInterval                            = time.Millisecond
)

// sender is the state of Group.Write.
type sender struct {
	writeSequence uint32
	header        [segmentHeaderBytes]byte
	window        window
	// pacing spreads a large window over the round trip. CUBIC sends at once, and a burst beyond the bottleneck's queue
	// loses whole flights of subflows, which then wait for their retransmission timeout.
	pacing    resource.Bucket
	startTime time.Time
	// getState is GetState, except in tests.
	getState func(net.Conn) (State, bool)
}

// Write gives each subflow only what it can send soon, because the receiver waits for the slowest segment.
func (g *Group) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		subflows, rest := g.getSubflows(), data[writtenCount:]
		sample := g.pollSubflows(subflows)
		now := time.Now()
		allowedBytes := g.window.update(now, sample, len(rest))
		pollCount := min(max(g.window.limitBytes/bytesPerPoll, minPollsPerRoundTrip), maxPollsPerRoundTrip)
		pollInterval := max(sample.minRoundTrip/time.Duration(pollCount), minPollInterval)
		pacingLimit := resource.Limit{Burst: max(initialWindowBytes, pacingGain*float64(g.window.limitBytes/pollCount))}
		pacingLimit.Rate = pacingLimit.Burst / pollInterval.Seconds()
		if sample.minRoundTrip > 0 {
			allowedBytes = min(allowedBytes, int(g.pacing.GetBalance(now.Sub(g.startTime), pacingLimit)))
		}
		subflows = g.chooseSubflows(subflows)
		// Data is queued behind a full congestion window only if no subflow can send it at once.
		var count int
		if count, err = g.fillSubflows(subflows, rest, allowedBytes, 2*pollInterval, false); count == 0 && err == nil {
			count, err = g.fillSubflows(subflows, rest, allowedBytes, 2*pollInterval, true)
		}
		writtenCount += count
		g.pacing.Charge(now.Sub(g.startTime), pacingLimit, float64(count))
		if isFull := count == 0 || count < len(rest) && allowedBytes-count < minSegmentBytes; isFull && err == nil {
			select {
			case <-time.After(pollInterval):
			case <-g.closed:
				err = net.ErrClosed
			}
		}
	}
	if err != nil {
		err = g.closeWithCause(err)
	}
	return writtenCount, err
}

// chooseSubflows returns the fewest subflows that carry the window in one round trip. More would each run at a low
// rate, which costs system calls and makes BBR pace a segment over many round trips.
func (g *Group) chooseSubflows(subflows []*subflow) []*subflow {
	if !subflows[0].hasState {
		return subflows[g.writeSequence%uint32(len(subflows)):][:1]
	}
	missingBytes := 1.5 * float64(g.window.limitBytes) // The margin is for subflows that are recovering from a loss.
	for index, s := range subflows {
		missingBytes -= min(float64(min(s.state.CongestionWindow, maxSubflowBytes)), s.state.PacingRate*s.state.RoundTrip.Seconds())
		if missingBytes <= 0 {
			return subflows[:index+1]
		}
	}
	return subflows
}

// fillSubflows writes at most one segment to each subflow, and at most allowedBytes of data in all.
func (g *Group) fillSubflows(subflows []*subflow, data []byte, allowedBytes int, horizon time.Duration, allowsQueueing bool) (writtenCount int, _ error) {
	for _, s := range subflows {
		rest, wasEmpty := data[writtenCount:], s.isEmpty
		size := min(s.getFreeBytes(horizon, allowsQueueing), allowedBytes-writtenCount, len(rest))
		if size <= 0 || size < min(len(rest), minSegmentBytes) {
			continue
		}
		if err := g.writeSegment(s, rest[:size]); err != nil {
			return writtenCount, err
		}
		if writtenCount += size; wasEmpty { // The next poll shows whether the subflow has kept its congestion window.
			break
		}
	}
	return writtenCount, nil
}

func (g *Group) writeSegment(s *subflow, body []byte) error {
	binary.BigEndian.PutUint32(g.header[:], g.writeSequence)
	binary.BigEndian.PutUint32(g.header[4:], uint32(len(body)))
	g.writeSequence++
	s.isEmpty = false
	return writeVector(s.Conn, g.header[:], body)
}

// getFreeBytes returns how many bytes the subflow takes. horizon is the time for which it should have data to send.
func (s *subflow) getFreeBytes(horizon time.Duration, allowsQueueing bool) int {
	if !s.hasState {
		return roundRobinBytes
	}
	state := s.state
	freeBytes := min(state.CongestionWindow, maxSubflowBytes) - state.InFlightBytes
	switch {
	case s.isEmpty:
		return max(minSegmentBytes, min(freeBytes, restartPackets*state.PacketBytes)-segmentHeaderBytes)
	case allowsQueueing && state.InFlightBytes < maxSubflowBytes:
		// TCP enlarges its congestion window only while data waits behind it.
		freeBytes = max(minSegmentBytes, state.CongestionWindow/2)
	}
	pacedBytes := max(minSegmentBytes, state.PacingRate*horizon.Seconds())
	return int(min(float64(freeBytes), pacedBytes)) - state.UnsentBytes
}

// pollSubflows refreshes the state of the subflows that have unacknowledged data, and summarizes it.
func (g *Group) pollSubflows(subflows []*subflow) (sample pathSample) {
	var weightedRoundTrips, totalWeight float64
	for _, s := range subflows {
		if previous := s.state; !s.isEmpty {
			s.state, s.hasState = g.getState(s.Conn)
			s.isEmpty = s.hasState && s.state.InFlightBytes+s.state.UnsentBytes == 0
			sample.sentPackets += int(s.state.SentPackets - previous.SentPackets)
			sample.lostPackets += int(s.state.RetransmittedCount - previous.RetransmittedCount)
			sample.outstandingBytes += s.state.InFlightBytes + s.state.UnsentBytes
			weight := float64(previous.InFlightBytes)
			weightedRoundTrips += weight * float64(s.state.RoundTrip)
			totalWeight += weight
		}
		if least := s.state.MinRoundTrip; least > 0 { // It is 0 until the first acknowledgement.
			sample.minRoundTrip = min(cmp.Or(sample.minRoundTrip, least), least)
		}
	}
	if totalWeight > 0 {
		sample.roundTrip = time.Duration(weightedRoundTrips / totalWeight)
	}
	return sample
}
