package aggregation

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// lightLoad is the load of the light nodes, which all download a round's aggregate at the same time.
type lightLoad struct {
	config     *genesis.Config
	lightCount int
	// totalMbit is the sum of the full nodes' declared capacities.
	totalMbit     float64
	aggregateBits int
}

func newLightLoad(config *genesis.Config) lightLoad {
	load := lightLoad{config: config, aggregateBits: config.Settings.GetResultBits() * config.Model.ParameterCount() / config.Settings.GetFragmentCount()}
	for index := range config.Members {
		if id := genesis.Participant(index); config.IsFull(id) {
			load.totalMbit += config.CapacityMbit(id)
		} else if config.IsActive(id) {
			load.lightCount++
		}
	}
	return load
}

// estimateServeTime returns the time in which the full nodes send bitCount bits to each light node.
func (l *lightLoad) estimateServeTime(bitCount int) time.Duration {
	return time.Duration(min(float64(l.lightCount)*float64(bitCount)/l.totalMbit*float64(time.Microsecond), float64(time.Hour)))
}

// estimateQueueTime returns the time in which the full nodes answer the first requests of all light nodes for an aggregate.
// A request that is repeated sooner only lengthens the queues (journal/bugs/bug-late-model-behind-slow-full-nodes.md).
func (l *lightLoad) estimateQueueTime() time.Duration {
	return l.estimateServeTime(min(8*firstRequestBytes, l.aggregateBits/2))
}

// getShareBytes returns one light node's share of what peer sends in duration, if each has sourceCount sources. It is positive.
func (l *lightLoad) getShareBytes(peer genesis.Participant, sourceCount int, duration time.Duration) int {
	clientCount := float64(max(l.lightCount*sourceCount, 1)) / float64(len(l.config.FullNodes))
	return int(min(l.config.CapacityMbit(peer)*float64(duration.Microseconds())/8/clientCount, maxWindowBytes)) + 1
}
