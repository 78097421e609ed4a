package localnet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

const (
	// supervisionInterval is how often waitForEnd checks its timeouts.
	supervisionInterval = 500 * time.Millisecond
	// frozenHostThreshold is the gap between two such checks that shows that the whole host was frozen.
	frozenHostThreshold = 5 * time.Second
	// stateChangeDelay batches the state changes of large runs.
	stateChangeDelay = 10 * time.Millisecond
)

// waitForEnd prints the progress, and reports whether all local nodes finished the last round.
func (l *launcher) waitForEnd(ctx context.Context) bool {
	ticker := time.NewTicker(supervisionInterval)
	defer ticker.Stop()
	nextRound := uint64(1)
	l.runLocked(func() { l.lastProgressTime = time.Now() })
	for {
		waitStart := l.getTime()
		select {
		case <-ctx.Done():
			return false
		case <-l.stateChanged:
			time.Sleep(stateChangeDelay)
		case <-ticker.C:
		}
		l.mutex.Lock()
		if l.Placement.isMultiHost() && time.Duration(l.getTime()-waitStart) > frozenHostThreshold {
			l.recordFrozenHost(waitStart)
		}
		l.pollForeignProcesses()
		l.listNodes()
		l.mutex.Unlock()
		for l.Scenario.IncludesRound(nextRound) && ctx.Err() == nil && l.reportRound(nextRound) {
			nextRound++
		}
		l.mutex.Lock()
		isFinished, isOver := l.isHostDown() || l.isFinished() && nextRound > l.Scenario.Rounds, l.err != nil || l.isStalled()
		l.mutex.Unlock()
		if isOver || isFinished {
			return !isOver
		}
	}
}

func (l *launcher) recordFrozenHost(start history.Time) {
	for _, n := range l.localNodes {
		l.addEntry(history.Entry{Time: start, Kind: history.KindSuspend, Node: n.index})
		l.addEntry(history.Entry{Kind: history.KindResume, Node: n.index})
	}
	l.lastProgressTime = time.Now()
}

// listNodes writes nodes.json once all founders serve, and again after restarts.
func (l *launcher) listNodes() {
	if !l.isListed {
		if slices.ContainsFunc(l.localNodes, func(n *localNode) bool { return l.isMember(n) && (n.process == nil || !n.process.isServing) }) {
			return
		}
		l.isListed = true
		l.printIntroduction()
	}
	if l.isNodesFileStale {
		l.isNodesFileStale = false
		l.failRun(l.writeNodesFile())
	}
}

// isAwaited reports whether n should be able to finish a round now.
func (l *launcher) isAwaited(n *localNode) bool {
	isCutOff := slices.ContainsFunc(n.faults, func(key faultKey) bool {
		fault := &l.Scenario.Faults[key.Index]
		return fault.Kind == scenario.FaultDiskFull || len(fault.ListTargets(key.Round, l.Scenario.FullNodes)) < l.genesis.Quorum()
	})
	return n.process != nil && !n.process.isSuspended && n.pauseCount == 0 && n.downCount == 0 && !isCutOff &&
		l.isMember(n) && !l.Scenario.IsByzantine(n.index, scenario.LastPossibleRound)
}

// holdsRoundEverywhere reports whether every awaited local node holds the model of round.
func (l *launcher) holdsRoundEverywhere(round uint64) bool {
	return !slices.ContainsFunc(l.localNodes, func(n *localNode) bool { return (n.modelRound < round || !n.isReachable()) && l.isAwaited(n) })
}

func (l *launcher) hasExternalOutage() bool {
	return slices.ContainsFunc(l.localNodes, func(n *localNode) bool { return n.isDownExternally || (n.process != nil && n.process.isSuspended) })
}

// isHostDown reports whether faults without an end have stopped all nodes of one of several hosts.
func (l *launcher) isHostDown() bool {
	return l.Placement.isMultiHost() && l.pendingFaultCount == 0 && !slices.ContainsFunc(l.localNodes, func(n *localNode) bool { return n.downCount == 0 })
}

func (l *launcher) isFinished() bool {
	lastRound := l.Scenario.Rounds
	if lastRound == 0 || l.getLocalRound() < lastRound || l.pendingFaultCount > 0 || !l.holdsRoundEverywhere(lastRound) {
		return false
	}
	// Whoever stopped a node gets some time to bring it back.
	return !l.hasExternalOutage() || time.Since(l.lastProgressTime) > min(2*l.Scenario.Genesis.Period(), 30*time.Second)
}

// getLocalRound returns the last round whose model a local node has held.
func (l *launcher) getLocalRound() uint64 {
	if !l.Placement.isMultiHost() {
		return l.history.GetFinalizedRound()
	}
	return slices.MaxFunc(l.localNodes, func(a, b *localNode) int { return cmp.Compare(a.modelRound, b.modelRound) }).modelRound
}

// isStalled reports whether the run has broken the finality limit by a wide margin, for no known reason.
func (l *launcher) isStalled() bool {
	if l.Scenario.Rounds == 0 || l.pendingFaultCount > 0 || l.hasExternalOutage() {
		return false
	}
	timeout := l.history.GetPeriod(l.history.GetFinalizedRound()+1) + 3*history.FinalityLimit/2
	if l.Placement.isMultiHost() {
		// Other hosts may start later, or fail.
		timeout *= 2
	}
	return time.Since(l.lastProgressTime) > cmp.Or(l.StallTimeout, timeout)
}

// reportRound prints the line of round, if all awaited nodes have finished it or the next round is finalized.
func (l *launcher) reportRound(round uint64) bool {
	l.mutex.Lock()
	localRound := l.getLocalRound()
	isDue := localRound > round || (localRound == round && l.holdsRoundEverywhere(round))
	var source *localNode
	var sourceProcess *process
	for _, n := range l.localNodes {
		if n.isReachable() && n.modelRound >= round && (source == nil || !l.Scenario.IsHonest(source.index, round)) {
			source, sourceProcess = n, n.process
		}
	}
	l.mutex.Unlock()
	if !isDue || source == nil {
		return false
	}
	l.probeRound(source, sourceProcess, round, true)
	err := l.probeLoss(source, round)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.printLine("no loss for round %d: read the model from node %d: %v", round, source.index, err)
	}
	l.printLine("%s", formatRound(l.history.BuildRoundReport(round), !l.Placement.isMultiHost()))
	return true
}

func (l *launcher) printLine(format string, arguments ...any) {
	fmt.Fprintf(l.Progress, format+"\n", arguments...)
}

func (l *launcher) printIntroduction() {
	s := l.Scenario
	l.printLine("%d labs, %d full nodes, %d parameters, round period %v; files in %s",
		s.Labs, s.FullNodes, l.genesis.Model.ParameterCount(), s.Genesis.RoundPeriod, l.Directory)
	if len(l.localNodes) > 0 {
		first := l.localNodes[0]
		l.printLine("status page of node %d: %s", first.index, api.FormatPageURL(first.getAPIURL(), first.token))
	}
	for _, adversary := range s.Adversaries {
		l.printLine("adversary: %s on labs %s in rounds %s", adversary.Kind, adversary.Nodes, adversary.Rounds)
	}
}

func (l *launcher) printFault(key faultKey, step string) {
	fault := &l.Scenario.Faults[key.Index]
	l.printLine("fault: %s of nodes %s %s", fault.Kind, scenario.FormatIndexes(fault.ListTargets(key.Round, l.Scenario.Labs)), step)
}

// formatRound returns the progress line of a round. One host of several knows no sync time.
func formatRound(report history.RoundReport, hasSyncTime bool) string {
	acceptedCount, excludedLabs := 0, map[string][]int{}
	for _, decision := range report.Decisions {
		if decision.Outcome == certificate.OutcomeAccept {
			acceptedCount++
		} else {
			excludedLabs[decision.Reason] = append(excludedLabs[decision.Reason], int(decision.Participant))
		}
	}
	fields := []string{fmt.Sprintf("round %d", report.Round)}
	if report.ValidationLoss != nil {
		fields = append(fields, fmt.Sprintf("loss %.4f", *report.ValidationLoss))
	}
	if hasSyncTime && report.MeasuredNodeCount > 0 {
		fields = append(fields, fmt.Sprintf("sync %.2fs", report.SyncSeconds.P99))
	}
	fields = append(fields, fmt.Sprintf("model %.12s", report.ModelHash), fmt.Sprintf("accepted %d/%d", acceptedCount, len(report.Decisions)))
	if !report.ModelMoved && !report.ModelHash.IsZero() {
		fields = append(fields, "no step")
	}
	var exclusions []string
	for _, reason := range slices.Sorted(maps.Keys(excludedLabs)) {
		labs := scenario.FormatIndexes(excludedLabs[reason])
		if len(labs) > 30 {
			labs = fmt.Sprintf("%d labs", len(excludedLabs[reason]))
		}
		exclusions = append(exclusions, fmt.Sprintf("%s (%s)", labs, reason))
	}
	if exclusions != nil {
		fields = append(fields, "excluded "+strings.Join(exclusions, ", "))
	}
	fields = append(fields, describeStandings(report.Standings)...)
	if lostCount := report.TimelyHonestCount - report.TimelyHonestAcceptedCount; lostCount > 0 && hasSyncTime {
		fields = append(fields, fmt.Sprintf("lost %d timely honest", lostCount))
	}
	return strings.Join(fields, "  ")
}

// describeStandings names the labs that earn no credit, and those that have lost over half of their reputation.
func describeStandings(standings certificate.Standings) (fields []string) {
	var unpaid, reduced []int
	for _, standing := range standings.List() {
		if !standing.IsPaid() {
			unpaid = append(unpaid, int(standing.Participant))
		}
		if standing.Reputation <= certificate.FullReputation/2 {
			reduced = append(reduced, int(standing.Participant))
		}
	}
	if unpaid != nil {
		fields = append(fields, "unpaid "+scenario.FormatIndexes(unpaid))
	}
	if reduced != nil {
		fields = append(fields, "low reputation "+scenario.FormatIndexes(reduced))
	}
	return fields
}

// FormatReport returns the progress lines of all rounds of report.
func FormatReport(report *history.Report) string {
	var text strings.Builder
	for _, round := range report.Rounds {
		text.WriteString(formatRound(round, true) + "\n")
	}
	return text.String()
}
