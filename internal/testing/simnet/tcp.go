package simnet

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// The model of TCP, and of the transport's groups of subflows. journal/simulator.md compares it with kernel TCP.
const (
	packetBytes = 1448
	// restartWindowBytes is the congestion window of a new or idle TCP connection.
	restartWindowBytes = 10 * packetBytes
	// minIdleTime plus a round trip is the retransmission timeout, after which a connection counts as idle.
	minIdleTime = 200 * time.Millisecond
	// A group starts with groupWindowBytes, and each of its subflows carries at most subflowWindowBytes per round trip.
	groupWindowBytes   = 256 << 10
	subflowWindowBytes = 2 << 20
)

// tcpState is the congestion control of a flow.
type tcpState struct {
	// congestionWindow grows by each acknowledged byte, so it doubles per round trip. After idleAt it falls to idleWindow.
	congestionWindow, idleWindow int
	idleAt                       time.Duration
	// A control flow has sent burstBytes in the round trip that began at burstStart.
	burstStart time.Duration
	burstBytes int
	// recoveredAt is when a bulk flow's last lost packet has been sent again. Nothing behind it is delivered before.
	recoveredAt time.Duration
}

// isIdeal reports whether neither end limits the path. Such a path has no slow start either.
func (f *flow) isIdeal() bool {
	return f.from.upload.bytesPerSecond == 0 && f.to.download.bytesPerSecond == 0 && f.getLossRate() == 0
}

func (f *flow) getLossRate() float64 { return max(f.from.LossPercent, f.to.LossPercent) / 100 }

// getCubicWindow returns the mean window of one CUBIC connection under the path's loss (RFC 9438, section 5).
func (f *flow) getCubicWindow() int {
	lossRate := f.getLossRate()
	if lossRate == 0 {
		return subflowWindowBytes
	}
	packetCount := max(1.22/math.Sqrt(lossRate), 1.054*math.Pow((2*f.latency).Seconds()/lossRate, 0.75))
	return int(min(packetCount*packetBytes, subflowWindowBytes))
}

// drawRecoveryTime returns 0, or one to maxRoundTrips round trips if the path loses a packet of byteCount bytes.
func (f *flow) drawRecoveryTime(random *rand.Rand, byteCount int, maxRoundTrips float64) time.Duration {
	lossRate := f.getLossRate()
	if lossRate == 0 || random.Float64() < math.Pow(1-lossRate, float64(1+byteCount/packetBytes)) {
		return 0
	}
	return time.Duration((1 + (maxRoundTrips-1)*random.Float64()) * float64(2*f.latency))
}

// startBulkWindow returns the largest window of a bulk flow. With BBR, neither loss nor idle time shrinks it.
func (f *flow) startBulkWindow(config *genesis.Config) (maxBytes int) {
	subflowCount := transport.GetSubflowLimit(config, config.IsFull(f.from.Participant) && config.IsFull(f.to.Participant))
	if f.from.LacksBBR {
		f.congestionWindow, f.idleWindow = min(groupWindowBytes, subflowCount*restartWindowBytes), subflowCount*restartWindowBytes
		return subflowCount * f.getCubicWindow()
	}
	if f.congestionWindow, f.idleWindow = groupWindowBytes, math.MaxInt; f.isIdeal() {
		f.congestionWindow = subflowCount * subflowWindowBytes
	}
	return subflowCount * subflowWindowBytes
}

// restartIfIdle is called before the flow sends at the time at.
func (f *flow) restartIfIdle(at time.Duration) {
	if at > f.idleAt && f.inFlightBytes == 0 {
		f.congestionWindow = min(f.congestionWindow, f.idleWindow)
	}
	f.idleAt = at + 4*f.latency + minIdleTime
}

// delayControl returns when the last packet of a control message leaves, given when the port has passed it. The control
// connection is one CUBIC connection, whose loss of a last packet takes longest to detect.
func (f *flow) delayControl(departure time.Duration, byteCount int) time.Duration {
	if f.isIdeal() {
		return departure
	}
	roundTrip, maxWindow := 2*f.latency, f.getCubicWindow()
	f.congestionWindow, f.idleWindow = max(f.congestionWindow, restartWindowBytes), restartWindowBytes
	if f.restartIfIdle(departure); departure >= f.burstStart+roundTrip {
		f.burstStart, f.burstBytes = departure, 0
	}
	for f.burstBytes += byteCount; f.burstBytes > f.congestionWindow; f.burstStart += roundTrip {
		f.burstBytes -= f.congestionWindow
		f.congestionWindow = max(min(2*f.congestionWindow, maxWindow), restartWindowBytes)
	}
	departure = max(departure, f.burstStart)
	f.idleAt = max(f.idleAt, departure+roundTrip+minIdleTime)
	return departure + f.drawRecoveryTime(f.from.random, byteCount, 3)
}

// deliverInOrder runs deliver, which may be nil, once a bulk segment and all before it are complete.
func (f *flow) deliverInOrder(byteCount int, deliver func()) {
	now := f.to.Now()
	if delay := f.drawRecoveryTime(f.to.random, byteCount, 2); delay > 0 {
		f.recoveredAt = max(f.recoveredAt, now+delay)
	}
	switch {
	case deliver == nil:
	case f.recoveredAt >= now:
		f.to.schedule(f.recoveredAt-now, func() { f.deliverIfOpen(deliver) })
	default:
		f.deliverIfOpen(deliver)
	}
}
