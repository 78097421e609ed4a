package history

import (
	"reflect"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

const timelineStart = Time(100 * time.Second)

func TestTimelineKeepsTheFirstCutAndTheLastEndorsements(t *testing.T) {
	h := New(&scenario.Scenario{Labs: 2}, nil)
	for node := range 2 {
		start := timelineStart.add(time.Duration(node) * time.Second)
		for _, entry := range []Entry{
			{Kind: KindCut, Time: start.add(3 * time.Second)}, {Kind: KindCut, Time: start.add(9 * time.Second)},
			{Kind: KindEndorsements, Time: start.add(-time.Second)}, {Kind: KindEndorsements, Time: start.add(time.Second)},
		} {
			entry.Node = node
			h.addStep(entry)
		}
	}
	expected := []TimelineRow{
		{Step: KindEndorsements, NodeCount: 2, Min: 1, Distribution: Distribution{P50: 1, P90: 2, P99: 2, Max: 2}, LastNodes: []int{1, 0}},
		{Step: KindCut, NodeCount: 2, Min: 3, Distribution: Distribution{P50: 3, P90: 4, P99: 4, Max: 4}, LastNodes: []int{1, 0}},
	}
	if actual := h.buildTimeline(h.getRound(0), []int{0, 1}, timelineStart); !reflect.DeepEqual(actual, expected) {
		t.Errorf("timeline is %+v, expected %+v", actual, expected)
	}
}

func TestUtilizationWeighsTheSamplesWithinAPhase(t *testing.T) {
	h := New(&scenario.Scenario{Labs: 1, Links: []scenario.Link{{DownloadMbit: new(8.0), UploadMbit: new(8.0)}}}, nil)
	h.nodes[0].samples = []Entry{
		// Half of this sample precedes the phase, and no sample covers its last two seconds.
		{Time: timelineStart.add(time.Second), Sample: &Sample{Duration: 2 * time.Second, CPUTime: 4 * time.Second, RunQueueTime: 2 * time.Second}},
		{Time: timelineStart.add(2 * time.Second), Sample: &Sample{Duration: time.Second, BytesReceived: 5e5, BytesSent: 25e4, FsyncTime: time.Second / 8}},
	}
	actual := h.measureUtilization([]phase{{0, timelineStart, timelineStart.add(4 * time.Second)}})
	expected := Utilization{Seconds: 4, Cores: 0.5, RunQueue: 0.25, Download: 0.125, Upload: 0.0625, Fsync: 1.0 / 32, Waiting: 0.625}
	if actual == nil || *actual != expected {
		t.Errorf("utilization is %+v, expected %+v", actual, expected)
	}
}
