package history

import (
	"cmp"
	"slices"
)

// lastNodeCount bounds TimelineRow.LastNodes.
const lastNodeCount = 5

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
	// LastNodes starts with the last node.
	LastNodes []int `json:"last_nodes"`
	// Utilization covers the first 90% of the nodes from their previous step to this one, and TailUtilization the others.
	Utilization     *Utilization `json:"utilization,omitempty"`
	TailUtilization *Utilization `json:"tail_utilization,omitempty"`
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
func (h *History) buildTimeline(round *roundHistory, nodes []int, syncStart Time) []TimelineRow {
	rows, previousSteps := []TimelineRow{}, map[int]Time{}
	for _, kind := range timelineKinds {
		var phases []phase
		var seconds []float64
		for _, node := range nodes {
			if end := round.nodes[node].stepTimes[kind]; end != 0 && syncStart != 0 {
				phases = append(phases, phase{node, min(end, cmp.Or(previousSteps[node], end)), end})
				seconds = append(seconds, end.secondsSince(syncStart))
				previousSteps[node] = max(previousSteps[node], end)
			}
		}
		if len(phases) == 0 {
			continue
		}
		slices.SortFunc(phases, func(a, b phase) int { return cmp.Or(cmp.Compare(a.end, b.end), cmp.Compare(a.node, b.node)) })
		tailStart := getRank(90, len(phases))
		row := TimelineRow{
			Step: kind, NodeCount: len(phases), Min: slices.Min(seconds),
			Utilization: h.measureUtilization(phases[:tailStart]), TailUtilization: h.measureUtilization(phases[tailStart:]),
		}
		for _, last := range slices.Backward(phases[max(0, len(phases)-lastNodeCount):]) {
			row.LastNodes = append(row.LastNodes, last.node)
		}
		sampleSet{&row.Distribution: seconds}.fillDistributions()
		rows = append(rows, row)
	}
	return rows
}
