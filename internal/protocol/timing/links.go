package timing

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"time"
	"weak"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// ReliableLinkShare is the share of a declared capacity on which timeouts and the publish advice count.
const ReliableLinkShare = 0.75

// LinkTimes are the durations of a round's transfers at ReliableLinkShare, if the f fastest full nodes fail.
type LinkTimes struct {
	// HolderTime is the time in which the busiest holder receives its pieces of all updates, after the warm-up of the ring.
	HolderTime time.Duration
	// AggregateTime is the time in which the full nodes send every other node the aggregate.
	AggregateTime time.Duration
}

// linkTimesCache maps a weak pointer to a genesis.Config to its LinkTimes, which take milliseconds.
var linkTimesCache sync.Map

func getLinkTimes(config *genesis.Config) LinkTimes {
	key := weak.Make(config)
	times, isCached := linkTimesCache.Load(key)
	if !isCached {
		if times, isCached = linkTimesCache.LoadOrStore(key, computeLinkTimes(config)); !isCached {
			runtime.AddCleanup(config, linkTimesCache.Delete, any(key))
		}
	}
	return times.(LinkTimes)
}

func computeLinkTimes(config *genesis.Config) LinkTimes {
	var capacities []float64
	labCount, receiverCount, totalMbit := 0, -config.FaultBound(), 0.0
	for id := range genesis.Participant(len(config.Members)) {
		if config.IsFull(id) {
			capacities = append(capacities, config.CapacityMbit(id))
		}
		if config.IsActive(id) {
			labCount, receiverCount = labCount+min(config.Weight(id), 1), receiverCount+1
		}
	}
	slices.Sort(capacities)
	for _, capacity := range capacities[:len(capacities)-config.FaultBound()] {
		totalMbit += capacity
	}
	getDuration := func(bitsPerMbit float64) time.Duration {
		return time.Duration(min(bitsPerMbit/ReliableLinkShare*float64(time.Microsecond), float64(time.Hour)))
	}
	layout := availability.NewRoundLayout(certificate.RoundContext{Config: config, Round: math.MaxInt64})
	stripeBits := 8 * float64(availability.GetCodecLayout(config, 1).GetUpdateSize()) / float64(layout.GetStripeCount())
	aggregateBits := config.Settings.GetResultBits() * config.Model.ParameterCount() / config.Settings.GetFragmentCount()
	return LinkTimes{
		HolderTime:    getDuration(float64(labCount) * stripeBits * layout.GetFaultyLoad()),
		AggregateTime: getDuration(float64(receiverCount) * float64(aggregateBits) / totalMbit),
	}
}
