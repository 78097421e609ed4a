package timing

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// ReliableLinkShare is the share of a declared capacity on which timeouts and the publish advice count.
const ReliableLinkShare = 0.75

// While substitutes endorse, each full node emits about busyEventCount events, of eventBaseBytes and half a byte per full node.
// 600 real nodes received 20 MB of them in such a round, and 200 simulated ones 5 MB.
const busyEventCount, eventBaseBytes = 40, 500

// LinkTimes are the durations of a round's transfers at the declared capacities.
type LinkTimes struct {
	// HolderTime is the time in which the busiest holder receives its pieces of all updates after the warm-up of the ring, and
	// AggregateTime that in which the full nodes send every node the aggregate. Both are at ReliableLinkShare, without the f fastest.
	HolderTime, AggregateTime time.Duration
	// LightTime is the least time in which all full nodes send the light nodes the aggregate.
	LightTime time.Duration
	// GossipTime is the time for which the events of a round with many substitutes take the link of an average surviving full node.
	GossipTime time.Duration
}

// linkTimesCache maps a weak pointer to a genesis.Config to its LinkTimes, which take milliseconds.
var linkTimesCache sync.Map

// lastLinkTimes repeats the last result. A node asks several times per batch of inputs, and weak.Make takes the runtime's locks.
var lastLinkTimes atomic.Pointer[configLinkTimes]

type configLinkTimes struct {
	config *genesis.Config
	LinkTimes
}

func getLinkTimes(config *genesis.Config) LinkTimes {
	if last := lastLinkTimes.Load(); last != nil && last.config == config {
		return last.LinkTimes
	}
	key := weak.Make(config)
	times, isCached := linkTimesCache.Load(key)
	if !isCached {
		if times, isCached = linkTimesCache.LoadOrStore(key, computeLinkTimes(config)); !isCached {
			runtime.AddCleanup(config, linkTimesCache.Delete, any(key))
		}
	}
	lastLinkTimes.Store(&configLinkTimes{config, times.(LinkTimes)})
	return times.(LinkTimes)
}

func computeLinkTimes(config *genesis.Config) LinkTimes {
	var capacities []float64
	labCount, lightCount := 0, 0
	for id := range genesis.Participant(len(config.Members)) {
		if labCount += min(config.Weight(id), 1); config.IsFull(id) {
			capacities = append(capacities, config.CapacityMbit(id))
		} else if config.IsActive(id) {
			lightCount++
		}
	}
	slices.Sort(capacities)
	slowerCount, slowerMbit, totalMbit := len(capacities)-config.FaultBound(), 0.0, 0.0
	for index, capacity := range capacities {
		if totalMbit += capacity; index < slowerCount {
			slowerMbit = totalMbit
		}
	}
	layout := availability.NewRoundLayout(certificate.RoundContext{Config: config, Round: math.MaxInt64})
	stripeBits := 8 * availability.GetCodecLayout(config, 1).GetUpdateSize() / layout.GetStripeCount()
	aggregateBits := config.Settings.GetResultBits() * config.Model.ParameterCount() / config.Settings.GetFragmentCount()
	return LinkTimes{
		HolderTime:    getTransferTime(labCount*stripeBits, ReliableLinkShare/layout.GetFaultyLoad()),
		AggregateTime: getTransferTime((lightCount+slowerCount)*aggregateBits, ReliableLinkShare*slowerMbit),
		LightTime:     getTransferTime(lightCount*aggregateBits, totalMbit),
		GossipTime:    getTransferTime(8*busyEventCount*len(capacities)*(eventBaseBytes+len(capacities)/2), slowerMbit/float64(slowerCount)),
	}
}

func getTransferTime(bitCount int, mbit float64) time.Duration {
	return time.Duration(min(float64(bitCount)/mbit*float64(time.Microsecond), float64(24*time.Hour)))
}
