package tcp

import (
	"io"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	modelPacketBytes = 1448
	// These constants of CUBIC are from RFC 9438. At windows of a few dozen packets it is in its Reno-friendly region.
	cubicDecrease = 0.7
	cubicIncrease = 3 * (1 - cubicDecrease) / (1 + cubicDecrease)
)

// pathModel is a packet-level model of CUBIC connections behind one bottleneck with random loss and a drop-tail queue.
// It needs the virtual time of testing/synctest.
type pathModel struct {
	roundTrip, maxQueueDelay time.Duration
	mbit, lossShare          float64

	// mutex also guards the sockets.
	mutex  sync.Mutex
	random rand.PCG
	// now is the time of the last event, and idleAt when the bottleneck's queue becomes empty.
	now, idleAt time.Time
	// inFlight is in the order of the acknowledgements. A loss is detected when its acknowledgement is due.
	inFlight          []modelPacket
	acknowledgedBytes int
}

type modelPacket struct {
	socket                 *modelSocket
	byteCount              int
	isLost                 bool
	sentAt, acknowledgedAt time.Time
}

type modelSocket struct {
	net.Conn // One end of a pipe, for Read and Close.
	path     *pathModel
	state    State

	windowPackets, slowStartThreshold float64
	reducedAt                         time.Time
}

func (p *pathModel) newSocket() *modelSocket {
	pipe, _ := net.Pipe()
	state := State{RoundTrip: p.roundTrip, MinRoundTrip: p.roundTrip, PacketBytes: modelPacketBytes}
	return &modelSocket{Conn: pipe, path: p, state: state, windowPackets: restartPackets, slowStartThreshold: math.Inf(1)}
}

func (p *pathModel) advanceClock() {
	for len(p.inFlight) > 0 && !p.inFlight[0].acknowledgedAt.After(time.Now()) {
		packet := p.inFlight[0]
		p.now, p.inFlight = packet.acknowledgedAt, p.inFlight[1:]
		packet.socket.receiveAcknowledgement(packet)
		packet.socket.sendPackets()
	}
	p.now = time.Now()
}

func (p *pathModel) getProgress() (acknowledgedBytes int, queueDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advanceClock()
	return p.acknowledgedBytes, max(p.idleAt.Sub(p.now), 0)
}

func (s *modelSocket) receiveAcknowledgement(packet modelPacket) {
	s.state.InFlightBytes -= modelPacketBytes
	if packet.isLost {
		s.state.UnsentBytes += packet.byteCount
		s.state.RetransmittedCount++
		if packet.sentAt.After(s.reducedAt) {
			s.windowPackets = max(cubicDecrease*s.windowPackets, 2)
			s.slowStartThreshold, s.reducedAt = s.windowPackets, s.path.now
		}
		return
	}
	s.path.acknowledgedBytes += packet.byteCount
	s.state.RoundTrip += (s.path.now.Sub(packet.sentAt) - s.state.RoundTrip) / 8
	switch {
	case s.state.UnsentBytes == 0: // An application-limited window does not grow.
	case s.windowPackets < s.slowStartThreshold:
		s.windowPackets++
	default:
		s.windowPackets += cubicIncrease / s.windowPackets
	}
}

func (s *modelSocket) sendPackets() {
	for p := s.path; s.state.UnsentBytes > 0 && s.state.InFlightBytes < int(s.windowPackets)*modelPacketBytes; {
		packet := modelPacket{socket: s, byteCount: min(s.state.UnsentBytes, modelPacketBytes), sentAt: p.now}
		queueDelay := max(p.idleAt.Sub(p.now), 0)
		if packet.isLost = rand.New(&p.random).Float64() < p.lossShare || queueDelay > p.maxQueueDelay; !packet.isLost {
			queueDelay += time.Duration(float64(packet.byteCount) * 8e3 / p.mbit)
		}
		p.idleAt, packet.acknowledgedAt = p.now.Add(queueDelay), p.now.Add(queueDelay+p.roundTrip)
		p.inFlight = append(p.inFlight, packet)
		s.state.UnsentBytes -= packet.byteCount
		s.state.InFlightBytes += modelPacketBytes
		s.state.SentPackets++
	}
}

// Write fails where a socket with the default send buffer would block.
func (s *modelSocket) Write(data []byte) (int, error) {
	s.path.mutex.Lock()
	defer s.path.mutex.Unlock()
	if s.path.advanceClock(); s.state.UnsentBytes > 4<<20 {
		return 0, io.ErrShortWrite
	}
	if s.state.UnsentBytes += len(data); len(data) != segmentHeaderBytes { // A socket gets a header and its body in one call.
		s.sendPackets()
	}
	return len(data), nil
}

func getModelState(connection net.Conn) (State, bool) {
	s := connection.(*modelSocket)
	s.path.mutex.Lock()
	defer s.path.mutex.Unlock()
	s.path.advanceClock()
	s.state.CongestionWindow = int(s.windowPackets) * modelPacketBytes
	s.state.PacingRate = 1.2 * float64(s.state.CongestionWindow) / s.state.RoundTrip.Seconds()
	return s.state, true
}

func (p *pathModel) newGroup(t *testing.T, subflowCount int) *Group {
	group := NewGroup(p.newSocket())
	t.Cleanup(func() { group.Close() })
	group.getState = getModelState
	for range subflowCount - 1 {
		group.AddSubflow(p.newSocket())
	}
	return group
}

// measureSaturation writes to groups for duration. It returns the rate and the mean queueing delay after the first third.
func (p *pathModel) measureSaturation(duration time.Duration, groups ...*Group) (mbit float64, queueDelay time.Duration) {
	for _, group := range groups {
		go func() {
			for record := make([]byte, 64<<10); ; {
				if _, err := group.Write(record); err != nil {
					return
				}
			}
		}()
	}
	time.Sleep(duration / 3)
	startBytes, _ := p.getProgress()
	const sampleCount = 100
	for range sampleCount {
		time.Sleep(duration * 2 / 3 / sampleCount)
		byteCount, delay := p.getProgress()
		mbit, queueDelay = float64(byteCount-startBytes)*8e-6/(duration*2/3).Seconds(), queueDelay+delay/sampleCount
	}
	return mbit, queueDelay
}

// BenchmarkPath of package transport measures the following on kernel TCP.

func TestGroupFillsALossyPathWithoutBBR(t *testing.T) {
	for seed := range uint64(5) {
		// One connection of the kernel carries 1.5 Mbit/s, so the first range checks the model.
		for subflowCount, expected := range map[int][2]float64{1: {0.5, 5}, MaxSubflows: {25, 41}} {
			synctest.Test(t, func(t *testing.T) {
				path := &pathModel{roundTrip: 100 * time.Millisecond, maxQueueDelay: 100 * time.Millisecond, mbit: 40, lossShare: 0.01}
				path.random.Seed(seed, 0)
				if mbit, _ := path.measureSaturation(4*time.Second, path.newGroup(t, subflowCount)); mbit < expected[0] || mbit > expected[1] {
					t.Errorf("seed %d: %d subflows carry %.1f Mbit/s, expected %v to %v", seed, subflowCount, mbit, expected[0], expected[1])
				}
			})
		}
	}
}

// Control messages wait in the same queue.
func TestTwoGroupsKeepALongQueueShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := &pathModel{roundTrip: 20 * time.Millisecond, maxQueueDelay: 5 * time.Second, mbit: 20}
		mbit, queueDelay := path.measureSaturation(5*time.Second, path.newGroup(t, MaxSubflows), path.newGroup(t, MaxSubflows))
		if mbit < 15 || queueDelay > 200*time.Millisecond {
			t.Errorf("the rate is %.1f Mbit/s with a mean queueing delay of %v, expected 20 Mbit/s and about %v", mbit, queueDelay, targetQueueDelay)
		}
	})
}

func TestIdleGroupDeliversTwoChunksInAFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := &pathModel{roundTrip: 500 * time.Millisecond, maxQueueDelay: 100 * time.Millisecond, mbit: 100}
		const expectedBytes = 2 * 244 << 10
		go path.newGroup(t, MaxSubflows).Write(make([]byte, expectedBytes))
		time.Sleep(3 * path.roundTrip)
		if byteCount, _ := path.getProgress(); byteCount < expectedBytes {
			t.Errorf("%d bytes are acknowledged after 3 round trips, expected %d; one connection needs 6", byteCount, expectedBytes)
		}
	})
}
