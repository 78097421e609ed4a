package payload

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// timeouts derive from the round period, and are bounded with the grace period. The comments give the values for the default of 120 s.
type timeouts struct {
	tick time.Duration // 250 ms: resolution of the others
	// flush is the time for which announcements and verdicts are batched: 10 ms, more for small chunks.
	flush time.Duration
	// request is the least time after which a requested chunk is requested from another peer: 1.5 s.
	request time.Duration
	// rotation is the time without a source after which a node looks for other neighbours: 3.75 s.
	rotation time.Duration
	// unavailable is the time without a source after which an update is refused: 15 s.
	unavailable time.Duration
	// endorsementStep is one step of the takeover of an update: 5 s. It exceeds the period/32 for which
	// consensus may hold back a verdict that others wait for.
	endorsementStep time.Duration
	// attestationStep is one step of the takeover of a result: 3 s.
	attestationStep time.Duration
}

func newTimeouts(t *topology) timeouts {
	period := min(t.config.Settings.Period(), timing.New(t.config).Scale(2*time.Minute))
	result := timeouts{
		tick:    clamp(period/100, 20*time.Millisecond, 250*time.Millisecond),
		flush:   10 * time.Millisecond,
		request: clamp(period/16, 300*time.Millisecond, 1500*time.Millisecond),
		// A short period must still leave time for a few round trips.
		unavailable:     max(period/8, min(period/2, 2*time.Second)),
		endorsementStep: max(period/24, period/32+350*time.Millisecond),
		attestationStep: clamp(period/40, 400*time.Millisecond, 3*time.Second),
	}
	result.rotation = min(result.unavailable/4, 4*time.Second)
	if t.geometry.isSmall() {
		result.flush = clamp(time.Duration(t.layout.NodeCount())*250*time.Microsecond, 2*time.Millisecond, 150*time.Millisecond)
	}
	return result
}

func clamp[T ~int | ~int64](value, minimum, maximum T) T { return min(max(value, minimum), maximum) }

// linkMeter estimates whether the node's downlink is busy. It measures throughput, not outstanding
// requests, which a slow peer could keep above zero forever.
type linkMeter struct {
	receivedBytes int // since the last sample
	// rate and sustainedRate are in bytes per second, smoothed over 2 and 8 samples. peakRate is the
	// maximum of the latter: a backlog that is read in one burst must not count as the link's capacity.
	rate, sustainedRate, peakRate float64
	isBusy                        bool
	// latency is the smoothed time from a request to its chunk, over all peers.
	latency            time.Duration
	latencySampleCount int
}

// takeSample sets isBusy if the current rate is above 40% of the round's peak.
func (m *linkMeter) takeSample(elapsed time.Duration) {
	sample := float64(m.receivedBytes) / elapsed.Seconds()
	m.receivedBytes = 0
	m.rate += (sample - m.rate) / 2
	m.sustainedRate += (sample - m.sustainedRate) / 8
	m.peakRate = max(m.peakRate, m.sustainedRate)
	m.isBusy = m.rate > 0.4*m.peakRate
}

func (r *Round) runTimers() {
	ticker := time.NewTicker(r.timeouts.tick)
	defer ticker.Stop()
	for previous := time.Now(); ; {
		select {
		case <-ticker.C:
			now := time.Now()
			r.advanceTimers(now, max(now.Sub(previous), r.timeouts.tick))
			previous = now
		case <-r.ctx.Done():
			return
		}
	}
}

// advanceTimers counts one tick however long it took, so that a pause of the process expires nothing.
func (r *Round) advanceTimers(now time.Time, elapsed time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed() {
		return
	}
	r.advancePublications()
	if r.isFull() {
		r.meter.takeSample(elapsed)
		r.expireRequests(now)
		idleTime := r.timeouts.tick
		if r.meter.isBusy {
			idleTime = 0
		}
		r.advanceStarvation()
		r.advanceShortfalls(idleTime)
		r.advanceAggregation(idleTime)
		r.recordVerdicts(r.options.Audit.Poll(now))
	}
	r.updateProbes()
}
