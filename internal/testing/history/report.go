package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/signing"
)

// Report is the result of a run. docs/internals/scenarios.md defines the fields.
type Report struct {
	Violations        []Violation   `json:"violations"`
	PeakRSSBytes      Distribution  `json:"peak_rss_bytes"`
	FullPeakRSSBytes  Distribution  `json:"full_peak_rss_bytes"`
	LightPeakRSSBytes Distribution  `json:"light_peak_rss_bytes"`
	RecomputedRounds  uint64        `json:"recomputed_rounds"`
	Faults            []FaultReport `json:"faults"`
	Trace             []TraceRow    `json:"trace,omitempty"`
	Rounds            []RoundReport `json:"rounds"`
}

// RoundReport holds the outcome and the figures of one round.
type RoundReport struct {
	Round          uint64                `json:"round"`
	ModelHash      signing.Hash          `json:"model_hash"`
	ModelMoved     bool                  `json:"model_moved"`
	Standings      certificate.Standings `json:"standings,omitempty"`
	ValidationLoss *float64              `json:"validation_loss"`
	UpdateBytes    int                   `json:"update_bytes"`
	EventCount     int                   `json:"event_count"`
	IsRingDrawn    bool                  `json:"ring_drawn"`

	// HonestLabs has every honest lab of the round under one key, such as LabAccepted.
	HonestLabs                map[string]scenario.Set `json:"honest_labs"`
	HonestCount               int                     `json:"honest_count"`
	TimelyHonestCount         int                     `json:"timely_honest_count"`
	TimelyHonestAcceptedCount int                     `json:"timely_honest_accepted_count"`
	WaitedForDeadline         bool                    `json:"waited_for_deadline"`
	MeasuredNodeCount         int                     `json:"measured_node_count"`
	// DeadlineWaitSeconds is the time from the last timely publish to the deadline, if WaitedForDeadline.
	DeadlineWaitSeconds float64 `json:"deadline_wait_seconds"`
	// DeadlineSeconds is the time from the first opening of the round to the first expiry of a timer.
	DeadlineSeconds float64 `json:"deadline_seconds"`
	// DeadlineShiftSeconds is how much later the round closed than the period implies. It is negative for an early closing.
	DeadlineShiftSeconds float64 `json:"deadline_shift_seconds"`

	SyncSeconds               Distribution `json:"sync_seconds"`
	FullSyncSeconds           Distribution `json:"full_sync_seconds"`
	LightSyncSeconds          Distribution `json:"light_sync_seconds"`
	FinalitySeconds           Distribution `json:"finality_seconds"`
	PublishToDecisionSeconds  Distribution `json:"publish_to_decision_seconds"`
	PublishToModelSeconds     Distribution `json:"publish_to_model_seconds"`
	DeadlineToDecisionSeconds Distribution `json:"deadline_to_decision_seconds"`
	DeadlineToModelSeconds    Distribution `json:"deadline_to_model_seconds"`
	PayloadBytesReceived      Distribution `json:"payload_bytes_received"`
	PayloadBytesSent          Distribution `json:"payload_bytes_sent"`
	ControlBytesReceived      Distribution `json:"control_bytes_received"`
	LightBytesReceived        Distribution `json:"light_bytes_received"`
	LightBytesSent            Distribution `json:"light_bytes_sent"`
	CPUSeconds                Distribution `json:"cpu_seconds"`
	RSSBytes                  Distribution `json:"rss_bytes"`
	NeighborCount             Distribution `json:"neighbor_count"`
	GoroutineCount            Distribution `json:"goroutine_count"`
	OpenFileCount             Distribution `json:"open_file_count"`
	DiskBytes                 Distribution `json:"disk_bytes"`

	Timeline  []TimelineRow    `json:"timeline"`
	Decisions []DecisionReport `json:"decisions"`
}

// DecisionReport is one lab's entry in a round's table, with its credit in the ledger.
type DecisionReport struct {
	certificate.DecisionEntry
	Credit uint64 `json:"credit"`
}

// HasModelMoved reports whether any round took a step.
func (r *Report) HasModelMoved() bool {
	return slices.ContainsFunc(r.Rounds, func(round RoundReport) bool { return round.ModelMoved })
}

// FaultReport describes one occurrence of a fault.
type FaultReport struct {
	Kind  string `json:"kind"`
	Round uint64 `json:"round"`
	Nodes string `json:"nodes"`
	// RecoverySeconds is nil if the fault did not end or the nodes did not recover.
	RecoverySeconds *float64 `json:"recovery_seconds"`
}

// Distribution summarizes one value per node by nearest rank. It is all zeros without values.
type Distribution struct {
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// sampleSet collects the values of several distributions.
type sampleSet map[*Distribution][]float64

func (s sampleSet) addSample(target *Distribution, value float64) {
	s[target] = append(s[target], value)
}

// getRank returns how many of count values lie at or below a percentile.
func getRank(percent, count int) int { return (percent*count + 99) / 100 }

func (s sampleSet) fillDistributions() {
	for target, values := range s {
		slices.Sort(values)
		getPercentile := func(percent int) float64 { return values[getRank(percent, len(values))-1] }
		*target = Distribution{P50: getPercentile(50), P90: getPercentile(90), P99: getPercentile(99), Max: getPercentile(100)}
	}
}

// BuildReport checks the history and computes its figures. initialWeights
// enables the recomputation of models, and may be nil.
func (h *History) BuildReport(initialWeights []float32) *Report {
	report := &Report{Violations: h.Check(), Faults: []FaultReport{}, Rounds: []RoundReport{}, Trace: h.sumTraces()}
	var violations []Violation
	report.RecomputedRounds, violations = h.recomputeModels(initialWeights)
	report.Violations = append(report.Violations, violations...)
	for number := uint64(1); number <= h.getLastRound(); number++ {
		report.Rounds = append(report.Rounds, h.BuildRoundReport(number))
	}
	for _, fault := range h.faults {
		nodes := scenario.FormatIndexes(slices.Sorted(slices.Values(fault.nodes)))
		report.Faults = append(report.Faults, FaultReport{fault.kind, fault.round, nodes, h.measureRecovery(fault)})
	}
	samples := sampleSet{}
	for index, node := range h.nodes {
		if node.peakRSSBytes == 0 || !h.scenario.IsHonest(index, scenario.LastPossibleRound) {
			continue
		}
		samples.addSample(&report.PeakRSSBytes, float64(node.peakRSSBytes))
		if h.scenario.IsEverFull(index) {
			samples.addSample(&report.FullPeakRSSBytes, float64(node.peakRSSBytes))
		} else {
			samples.addSample(&report.LightPeakRSSBytes, float64(node.peakRSSBytes))
		}
	}
	samples.fillDistributions()
	return report
}

// BuildRoundReport computes the figures of one round from the entries so far.
func (h *History) BuildRoundReport(number uint64) RoundReport {
	round := h.getRound(number)
	m := h.getMilestones(round)
	account := h.accountForLabs(round)
	report := RoundReport{
		Round: number, ValidationLoss: round.loss,
		TimelyHonestCount: account.countTimelyLabs(), TimelyHonestAcceptedCount: len(account.labs[LabAccepted]),
		HonestLabs: map[string]scenario.Set{}, DeadlineShiftSeconds: h.measureDeadlineShift(round),
	}
	for result, labs := range account.labs {
		report.HonestLabs[result] = scenario.NewSetOf(labs...)
		report.HonestCount += len(labs)
	}
	if m.open != 0 && m.expiry != 0 {
		report.DeadlineSeconds = m.expiry.secondsSince(m.open)
	}
	h.addOutcome(&report, round.document)
	// Nodes cut before the deadline only when every lab has a header.
	report.WaitedForDeadline = slices.ContainsFunc(report.Decisions, func(entry DecisionReport) bool { return entry.Reason == "missing" })
	syncStart := cmp.Or(account.lastPublish, m.deadline)
	if report.WaitedForDeadline {
		report.DeadlineWaitSeconds = max(0, m.deadline.secondsSince(syncStart))
	}

	config := h.GetConfig(number)
	report.IsRingDrawn = availability.NewRoundLayout(certificate.RoundContext{Config: config, Round: number}).IsDrawn()
	samples := sampleSet{}
	var measured []int
	for node, steps := range round.nodes {
		// A lab that is added later also reports the round, when it catches up.
		if !h.scenario.IsHonest(node, number) || !config.IsActive(genesis.Participant(node)) {
			continue
		}
		report.EventCount = max(report.EventCount, steps.eventCount)
		if len(steps.publishes) > 0 {
			report.UpdateBytes = steps.publishes[0].ByteCount
		}
		// A node that skipped this round's model for a checkpoint is measured until it held that.
		heldTime := cmp.Or(steps.model, h.nodes[node].findProgressTime(number, 0))
		// In round 1 the nodes come up one after another before the timer starts.
		windowStart := m.open
		if number == 1 {
			windowStart = max(m.open, h.findNetworkStart(node))
		}
		if heldTime == 0 || h.nodes[node].outages.overlaps(windowStart, heldTime) {
			continue
		}
		report.MeasuredNodeCount++
		decisionTime := cmp.Or(steps.decision, heldTime)
		addDuration := func(target *Distribution, start, end Time) {
			if start != 0 {
				samples.addSample(target, max(0, end.secondsSince(start)))
			}
		}
		addDuration(&report.SyncSeconds, syncStart, heldTime)
		addDuration(&report.FinalitySeconds, m.cut, decisionTime)
		addDuration(&report.PublishToDecisionSeconds, syncStart, decisionTime)
		addDuration(&report.DeadlineToDecisionSeconds, m.deadline, decisionTime)
		addDuration(&report.DeadlineToModelSeconds, m.deadline, heldTime)
		if len(steps.publishes) > 0 {
			addDuration(&report.PublishToModelSeconds, steps.publishes[0].Time, heldTime)
		}
		isFull := config.IsFull(genesis.Participant(node))
		if isFull {
			measured = append(measured, node)
			addDuration(&report.FullSyncSeconds, syncStart, heldTime)
		} else {
			addDuration(&report.LightSyncSeconds, syncStart, heldTime)
		}
		if steps.usage != nil {
			samples.addUsage(&report, steps.usage, isFull)
		}
	}
	report.Timeline = h.buildTimeline(round, measured, syncStart)
	samples.fillDistributions()
	return report
}

// addOutcome adds the certified fields. document may be nil.
func (h *History) addOutcome(report *RoundReport, document *certificate.RoundDocument) {
	config := h.GetConfig(report.Round)
	isUnknown := func(entry certificate.DecisionEntry) bool { return int(entry.Participant) >= len(config.Members) }
	if document == nil || slices.ContainsFunc(document.Decisions, isUnknown) { // checkDocument reports that.
		return
	}
	if document.ModelHash != nil {
		report.ModelHash = *document.ModelHash
	}
	report.ModelMoved, report.Standings = ledger.NewEffect(config, *document, nil).ModelMoved, document.Standings
	for _, entry := range ledger.ListEntries(config, *document) {
		report.Decisions = append(report.Decisions, DecisionReport{entry.DecisionEntry, entry.Credit})
	}
}

// findNetworkStart returns when node was first up and connected to a quorum.
func (h *History) findNetworkStart(node int) Time {
	if outages := h.nodes[node].outages; len(outages) > 0 && outages[0].end != endOfTime {
		return outages[0].end
	}
	return 0
}

func (s sampleSet) addUsage(report *RoundReport, usage *Usage, isFull bool) {
	if !isFull {
		s.addSample(&report.LightBytesReceived, float64(usage.PayloadBytesReceived+usage.ControlBytesReceived))
		s.addSample(&report.LightBytesSent, float64(usage.PayloadBytesSent+usage.ControlBytesSent))
		return
	}
	s.addSample(&report.PayloadBytesReceived, float64(usage.PayloadBytesReceived))
	s.addSample(&report.PayloadBytesSent, float64(usage.PayloadBytesSent))
	s.addSample(&report.ControlBytesReceived, float64(usage.ControlBytesReceived))
	s.addSample(&report.CPUSeconds, usage.CPUSeconds)
	s.addSample(&report.RSSBytes, float64(usage.RSSBytes))
	s.addSample(&report.NeighborCount, float64(usage.NeighborCount))
	s.addSample(&report.GoroutineCount, float64(usage.GoroutineCount))
	s.addSample(&report.OpenFileCount, float64(usage.OpenFileCount))
	s.addSample(&report.DiskBytes, float64(usage.DiskBytes))
}

// sumTraces adds up the frames that all nodes sent, by type.
func (h *History) sumTraces() []TraceRow {
	totals := map[TraceRow]TraceRow{}
	for _, node := range h.nodes {
		for _, row := range node.trace {
			key := TraceRow{Type: row.Type, IsNeighbor: row.IsNeighbor}
			row.FrameCount += totals[key].FrameCount
			row.ByteCount += totals[key].ByteCount
			totals[key] = row
		}
	}
	return slices.SortedFunc(maps.Values(totals), func(a, b TraceRow) int {
		return cmp.Or(cmp.Compare(a.Type, b.Type), cmp.Compare(b.FrameCount, a.FrameCount))
	})
}
