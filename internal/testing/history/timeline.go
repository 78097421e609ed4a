package history

import "slices"

// timelineKinds are the steps of RoundReport.Timeline, in their usual order.
var timelineKinds = []Kind{
	KindPublish, KindDeadline, KindClosing, KindEndorsements, KindCut, KindAttestation, KindStep, KindDecision, KindModel,
}

// TimelineRow says when the measured full nodes took one step, in seconds from the start of the sync time.
type TimelineRow struct {
	Step      Kind    `json:"step"`
	NodeCount int     `json:"node_count"`
	Min       float64 `json:"min"`
	Distribution
}

// addStepTime keeps the first time of a step. Substitutes repeat KindEndorsements and KindAttestation, of which the last counts.
func (n *nodeRound) addStepTime(entry Entry) {
	if n.stepTimes == nil {
		n.stepTimes = map[Kind]Time{}
	}
	isRepeatable := entry.Kind == KindEndorsements || entry.Kind == KindAttestation
	if slices.Contains(timelineKinds, entry.Kind) && (isRepeatable || n.stepTimes[entry.Kind] == 0) {
		n.stepTimes[entry.Kind] = entry.Time
	}
}

// buildTimeline omits the steps that none of nodes took.
func buildTimeline(nodes []*nodeRound, syncStart Time) []TimelineRow {
	rows := []TimelineRow{}
	for _, kind := range timelineKinds {
		var seconds []float64
		for _, steps := range nodes {
			if time := steps.stepTimes[kind]; time != 0 && syncStart != 0 {
				seconds = append(seconds, time.secondsSince(syncStart))
			}
		}
		if len(seconds) > 0 {
			row := TimelineRow{Step: kind, NodeCount: len(seconds), Min: slices.Min(seconds)}
			sampleSet{&row.Distribution: seconds}.fillDistributions()
			rows = append(rows, row)
		}
	}
	return rows
}
