package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/update"
)

// journal/large-models.md has the measurements behind these.
const (
	nodeBytesPerParameter = 10
	nodeBaseBytes         = 300e6
	// A trainer adds bytes for each parameter of the model, and more for each of one fragment.
	trainerBytesPerParameter, trainerBytesPerFragmentParameter = 2, 4
	// processingTimePerParameter covers the upload to the node, the aggregation, the step and the download from the node.
	processingTimePerParameter = 40 * time.Nanosecond
	// maxSyncShare is the share of a period that remains after the earliest time at which a trainer is told to publish.
	maxSyncShare = 0.5
)

// sizing is what a network needs while a third of its full nodes fail.
type sizing struct {
	nodeMemoryBytes, trainerMemoryBytes float64
	fullDiskBytes, lightDiskBytes       float64
	// writtenBytesPerSecond is the mean rate at which a node of a fragmented model writes fragments. It reads as much.
	writtenBytesPerSecond float64
	// roundBytes is what the busiest full node receives per round. It sends about as much.
	roundBytes float64
	// updateBytes and aggregateBytes are what a light node sends and receives per round.
	updateBytes, aggregateBytes float64
	// linkMbit suffices for the configured period at the median full node, and minPeriod for the declared capacities.
	linkMbit  float64
	minPeriod time.Duration
	// aggregateTime is what the declared capacities need to send every node the aggregate.
	aggregateTime time.Duration
	// needsSparePieces says that full nodes receive most of roundBytes in every round after the warm-up, and not only after failures.
	needsSparePieces bool
	// hasOversizedRow says that no fragment_count keeps the fragments below maxChosenFragmentParameters.
	hasOversizedRow bool
}

// estimateSizing returns the larger needs of the fixed ring, with which a run starts, and of the ring after the warm-up.
func estimateSizing(config *genesis.Config) sizing {
	needs := estimateRingSizing(config, availability.NewRoundLayout(certificate.RoundContext{Config: config, Round: 1}))
	later := estimateRingSizing(config, availability.NewRoundLayout(certificate.RoundContext{Config: config, Round: 2 + config.Settings.HolderWarmupRounds}))
	needs.fullDiskBytes, needs.roundBytes = max(needs.fullDiskBytes, later.fullDiskBytes), max(needs.roundBytes, later.roundBytes)
	needs.linkMbit, needs.minPeriod = max(needs.linkMbit, later.linkMbit), max(needs.minPeriod, later.minPeriod)
	needs.needsSparePieces = later.needsSparePieces
	needs.hasOversizedRow = slices.ContainsFunc(config.Model.Tensors, func(tensor genesis.Tensor) bool {
		return tensor.ElementCount() > max(tensor.RowCount(), 1)*maxChosenFragmentParameters
	})
	return needs
}

// findBusiestRound returns a round whose fragment has the most traffic, and the parameters of the largest fragment.
func findBusiestRound(config *genesis.Config) (round uint64, maxParameterCount int) {
	maxUpdatedCount := -1
	for index, fragment := range config.Fragments() {
		if count := countUpdatedParameters(fragment.Tensors); count > maxUpdatedCount {
			round, maxUpdatedCount = uint64(config.Settings.GetFragmentCount()+index), count
		}
		maxParameterCount = max(maxParameterCount, fragment.ParameterCount())
	}
	return round, maxParameterCount
}

func estimateRingSizing(config *genesis.Config, layout *availability.Layout) sizing {
	round, maxParameterCount := findBusiestRound(config)
	parameterCount := float64(maxParameterCount)
	updateBytes := float64(availability.GetCodecLayout(config, round).GetUpdateSize())
	stripeBytes := updateBytes / float64(layout.GetStripeCount()) * float64(len(config.Members))
	aggregateBytes := float64(modelstore.GetAggregateSize(config, round))
	var capacities []float64
	for _, participant := range config.FullNodes {
		capacities = append(capacities, config.CapacityMbit(participant))
	}
	slices.Sort(capacities)
	minCapacity, medianCapacity := capacities[0], capacities[len(capacities)/2]
	payloadBytes := stripeBytes * layout.GetMaxFaultyStripes()
	medianBytes := min(stripeBytes*layout.GetFaultyLoad()*medianCapacity, payloadBytes) + aggregateBytes
	// A light node that declares its capacity is taken to upload at that rate too.
	for _, member := range config.Members {
		minCapacity = min(minCapacity, cmp.Or(member.CapacityMbit, minCapacity))
	}
	transferSeconds := (max(stripeBytes*layout.GetFaultyLoad(), updateBytes/minCapacity) + aggregateBytes/minCapacity) * 8 / 1e6 / timing.ReliableLinkShare
	processingSeconds := parameterCount * processingTimePerParameter.Seconds()
	availableSeconds := maxSyncShare*config.Settings.Period().Seconds() - processingSeconds
	var writtenBytesPerSecond float64
	if count := config.Settings.GetFragmentCount(); count > 1 {
		writtenBytesPerSecond = float64(model.GetCheckpointSize(config, 1)) / float64(count) / config.Settings.Period().Seconds()
	}
	return sizing{
		writtenBytesPerSecond: writtenBytesPerSecond,
		nodeMemoryBytes:       nodeBaseBytes + nodeBytesPerParameter*parameterCount,
		trainerMemoryBytes:    trainerBytesPerParameter*float64(config.Model.ParameterCount()) + trainerBytesPerFragmentParameter*parameterCount,
		fullDiskBytes:         float64(modelstore.EstimateDiskBytes(config, true)) + payloadBytes + updateBytes,
		lightDiskBytes:        float64(modelstore.EstimateDiskBytes(config, false)) + updateBytes,
		roundBytes:            payloadBytes + aggregateBytes,
		updateBytes:           updateBytes, aggregateBytes: aggregateBytes,
		linkMbit:         medianBytes * 8 / 1e6 / timing.ReliableLinkShare / max(availableSeconds, 0),
		aggregateTime:    time.Duration(math.Ceil(timing.New(config).AggregateTime.Seconds()*timing.ReliableLinkShare)) * time.Second,
		needsSparePieces: dispersal.NeedsSparePieces(dispersal.RoundOptions{Config: config, Round: round, Layout: layout, Geometry: update.NewGeometry(availability.GetCodecLayout(config, round))}),
		minPeriod:        time.Duration(math.Ceil((transferSeconds+processingSeconds)/maxSyncShare)) * time.Second,
	}
}

func (s sizing) String() string {
	formatBytes := func(count float64) string { return fmt.Sprintf("%.1f GB", math.Ceil(count/1e8)/10) }
	link := fmt.Sprintf("%.0f Mbit/s each way at the median full node at this period", math.Ceil(s.linkMbit))
	if math.IsInf(s.linkMbit, 1) {
		link = "no rate suffices at this period"
	}
	occasion := "while full nodes fail"
	if s.needsSparePieces {
		occasion = "in every round, because substitutes would be too slow"
	}
	var diskRate string
	if s.writtenBytesPerSecond > 0 {
		diskRate = fmt.Sprintf("; %.0f MB/s, and %s of writes per day", math.Ceil(2*s.writtenBytesPerSecond/1e6), formatBytes(s.writtenBytesPerSecond*24*3600))
	}
	return fmt.Sprintf("needs memory: %s per node; a float32 trainer adds %s of host memory, divided among its sharding ranks\n", formatBytes(s.nodeMemoryBytes), formatBytes(s.trainerMemoryBytes)) +
		fmt.Sprintf("needs disk:   %s per full node and %s per light node, with the default retention%s\n", formatBytes(s.fullDiskBytes), formatBytes(s.lightDiskBytes), diskRate) +
		fmt.Sprintf("needs link:   %s; the busiest receives up to %s %s; a light node sends %.0f MB and receives %.0f MB\n",
			link, formatBytes(s.roundBytes), occasion, math.Ceil(s.updateBytes/1e6), math.Ceil(s.aggregateBytes/1e6)) +
		fmt.Sprintf("needs period: at least %s at the declared capacities, which allows for a third of the full nodes failing\n", s.minPeriod)
}
