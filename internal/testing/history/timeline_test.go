package history

import (
	"slices"
	"testing"
	"time"
)

func TestTimelineKeepsTheFirstCutAndTheLastEndorsements(t *testing.T) {
	const start = Time(100 * time.Second)
	nodes := []*nodeRound{{}, {}}
	for index, node := range nodes {
		for _, entry := range []Entry{
			{Kind: KindCut, Time: start.add(3 * time.Second)}, {Kind: KindCut, Time: start.add(9 * time.Second)},
			{Kind: KindEndorsements, Time: start.add(-time.Second)}, {Kind: KindEndorsements, Time: start.add(time.Second)},
		} {
			entry.Time = entry.Time.add(time.Duration(index) * time.Second)
			node.addStepTime(entry)
		}
	}
	expected := []TimelineRow{
		{Step: KindEndorsements, NodeCount: 2, Min: 1, Distribution: Distribution{P50: 1, P99: 2, Max: 2}},
		{Step: KindCut, NodeCount: 2, Min: 3, Distribution: Distribution{P50: 3, P99: 4, Max: 4}},
	}
	if actual := buildTimeline(nodes, start); !slices.Equal(actual, expected) {
		t.Errorf("timeline is %+v, expected %+v", actual, expected)
	}
}
