package history

import (
	"fmt"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

const endOfTime = Time(math.MaxInt64)

// abstentionRounds bounds the rounds that a connected node with a lost disk does not sign: the open one, and the next if it registers late.
const abstentionRounds = 2

// intervals is an ascending list of disjoint periods. The last may end at endOfTime.
type intervals []struct{ start, end Time }

// update opens or closes the last period.
func (i *intervals) update(time Time, isInside bool) {
	isOpen := len(*i) > 0 && (*i)[len(*i)-1].end == endOfTime
	if isInside && !isOpen {
		*i = append(*i, struct{ start, end Time }{time, endOfTime})
	} else if !isInside && isOpen {
		(*i)[len(*i)-1].end = time
	}
}

// findLastEnd returns the end of the last period that overlaps start to end, or 0.
func (i intervals) findLastEnd(start, end Time) Time {
	for _, period := range slices.Backward(i) {
		if period.start <= end && period.end > start {
			return period.end
		}
	}
	return 0
}

func (i intervals) overlaps(start, end Time) bool { return i.findLastEnd(start, end) != 0 }

func (i intervals) covers(start, end Time) bool {
	return slices.ContainsFunc(i, func(period struct{ start, end Time }) bool { return period.start <= start && end <= period.end })
}

// sumOverlap returns the time from start to end that the periods cover.
func (i intervals) sumOverlap(start, end Time) (sum Time) {
	for _, period := range i {
		sum += max(min(period.end, end)-max(period.start, start), 0)
	}
	return sum
}

// nodeHistory is the state of one node over the whole run.
type nodeHistory struct {
	hasRecord, hasStarted, isUp, isSuspended bool
	// firstOpening is when the node first opened a round, and endTime when its host ended the run.
	firstOpening, endTime Time
	// trainerWaits are the times in which its trainer waited for a current status.
	trainerWaits intervals
	// hostNodes are the nodes of the same record.
	hostNodes    []int
	activeFaults []*faultOccurrence
	// abstainsThroughRound is the last round that the node may not sign after a lost disk.
	abstainsThroughRound uint64
	// uncleanStarts are the entries with which the node joined, or started after anything but a clean stop.
	uncleanStarts []uncleanStart
	// disconnections are the times in which the node was down, or cut off from full nodes that form a quorum without it.
	disconnections intervals
	// outages are the times in which the node was down or not connected to a quorum of correct nodes.
	outages intervals
	// isolations are the times in which no quorum at all could reach the node.
	isolations intervals
	// progress lists the rounds whose model the node held, in the order of time.
	progress     []Entry
	peakRSSBytes uint64
	trace        []TraceRow
	samples      []Entry
}

// uncleanStart is a KindStart entry, with the round that was open in the network.
type uncleanStart struct {
	Entry
	openRound uint64
}

// faultOccurrence is one round's instance of a scenario fault, or (with index
// -1) an outage of one node that the scenario did not cause.
type faultOccurrence struct {
	index      int
	kind       string
	round      uint64
	nodes      []int
	start, end Time
	// finalizedRound is the network's when the fault began to end, and
	// hasTakenQuorum says whether it then lacked a quorum.
	finalizedRound uint64
	hasTakenQuorum bool
}

const externalFaultIndex = -1

func (h *History) addProcessEntry(entry Entry) {
	node := &h.nodes[entry.Node]
	switch entry.Kind {
	case KindRun:
		for _, index := range entry.Run.Nodes {
			h.nodes[index].hasRecord, h.nodes[index].hostNodes, h.nodes[index].endTime = true, entry.Run.Nodes, 0
			// The scenario's faults ended with the host's previous launcher.
			h.nodes[index].activeFaults = slices.DeleteFunc(h.nodes[index].activeFaults, func(f *faultOccurrence) bool { return f.index != externalFaultIndex })
		}
	case KindEnd:
		h.isInterrupted = h.isInterrupted || entry.IsExternal
		for _, index := range node.hostNodes {
			h.nodes[index].endTime, h.nodes[index].isUp = entry.Time, false
		}
	case KindStart:
		h.endExternalFault(entry)
		if (node.hasStarted || h.finalizedRound > 0 || entry.Node >= len(h.GetConfig(1).Members)) && (entry.IsRolledBack || !h.wasStoppedCleanly(entry.Node)) {
			node.uncleanStarts = append(node.uncleanStarts, uncleanStart{entry, h.finalizedRound + 1})
		}
		node.hasStarted, node.isUp, node.isSuspended = true, true, false
		if entry.IsRolledBack {
			node.abstainsThroughRound = h.finalizedRound + abstentionRounds
		}
		h.addProgress(entry)
	case KindExit:
		node.isUp = false
		if entry.Error != "" {
			h.failures = append(h.failures, entry)
		} else if entry.IsExternal {
			h.startExternalFault(entry, "external_kill")
		}
	case KindSuspend:
		node.isSuspended = true
		h.startExternalFault(entry, "external_pause")
	case KindResume:
		node.isSuspended = false
		h.endExternalFault(entry)
	case KindFaultStart:
		fault := h.findFault(entry)
		if fault == nil {
			fault = &faultOccurrence{index: entry.Index, kind: h.scenario.Faults[entry.Index].Kind, round: entry.Round, start: entry.Time}
			h.faults = append(h.faults, fault)
		}
		if !slices.Contains(fault.nodes, entry.Node) {
			fault.nodes = append(fault.nodes, entry.Node)
			node.activeFaults = append(node.activeFaults, fault)
		}
	case KindFaultEnd:
		if fault := h.findFault(entry); fault != nil {
			h.endFault(node, fault, entry.Time)
		}
	}
	h.updateAvailability(entry.Time)
}

// wasStoppedCleanly reports whether the last fault that ended the process of node was a clean stop.
func (h *History) wasStoppedCleanly(node int) bool {
	for _, fault := range slices.Backward(h.faults) {
		if fault.kind != scenario.FaultPartition && fault.kind != scenario.FaultPause && slices.Contains(fault.nodes, node) {
			return fault.kind == scenario.FaultStop
		}
	}
	return false
}

func (h *History) findFault(entry Entry) *faultOccurrence {
	for _, fault := range slices.Backward(h.faults) {
		if fault.index == entry.Index && fault.round == entry.Round {
			return fault
		}
	}
	return nil
}

func (h *History) endFault(node *nodeHistory, fault *faultOccurrence, time Time) {
	if fault.end == 0 {
		fault.end, fault.finalizedRound, fault.hasTakenQuorum = time, h.finalizedRound, h.quorumOutages.overlaps(time, time)
	}
	node.activeFaults = slices.DeleteFunc(node.activeFaults, func(other *faultOccurrence) bool { return other == fault })
}

func (h *History) startExternalFault(entry Entry, kind string) {
	h.endExternalFault(entry)
	fault := &faultOccurrence{index: externalFaultIndex, kind: kind, round: h.finalizedRound + 1, nodes: []int{entry.Node}, start: entry.Time}
	h.faults = append(h.faults, fault)
	h.nodes[entry.Node].activeFaults = append(h.nodes[entry.Node].activeFaults, fault)
}

func (h *History) endExternalFault(entry Entry) {
	node := &h.nodes[entry.Node]
	if index := slices.IndexFunc(node.activeFaults, func(f *faultOccurrence) bool { return f.index == externalFaultIndex }); index >= 0 {
		h.endFault(node, node.activeFaults[index], entry.Time)
	}
}

// addProgress notes that entry.Node holds the model of entry.Round.
func (h *History) addProgress(entry Entry) {
	node := &h.nodes[entry.Node]
	node.progress = append(node.progress, Entry{Kind: entry.Kind, Time: entry.Time, Round: entry.Round})
	if entry.Usage != nil {
		node.peakRSSBytes = max(node.peakRSSBytes, entry.Usage.PeakRSSBytes)
	}
	if entry.Round > h.finalizedRound && !h.scenario.IsByzantine(entry.Node, entry.Round) {
		h.finalizedRound = entry.Round
		h.updateAvailability(entry.Time)
	}
}

// isQuorum reports whether count is more than two-thirds of the full nodes. It
// does not use Config.Quorum, which is part of what the checker checks.
func isQuorum(config *genesis.Config, count int) bool { return 3*count > 2*len(config.FullNodes) }

// updateAvailability recomputes which nodes are connected to a quorum. Two
// nodes are connected if the same partitions cut them off.
func (h *History) updateAvailability(time Time) {
	round := h.finalizedRound + 1
	config := h.GetConfig(round)
	components := make([]string, len(h.nodes))
	isWorking := make([]bool, len(h.nodes))
	correctCounts, signerCounts := map[string]int{}, map[string]int{}
	hasOneWayPartition := false
	for index := range h.nodes {
		node := &h.nodes[index]
		isWorking[index] = node.isUp && !node.isSuspended
		for _, fault := range node.activeFaults {
			if fault.kind == scenario.FaultPartition {
				components[index] += fmt.Sprint(fault.index, fault.round, ",")
				hasOneWayPartition = hasOneWayPartition || h.scenario.Faults[fault.index].OneWay
			} else {
				isWorking[index] = false
			}
		}
		if !config.IsFull(genesis.Participant(index)) {
			continue
		}
		signerCounts[components[index]]++
		// A launcher sees only its own host's nodes, and assumes that the others work.
		if (isWorking[index] || !node.hasRecord) && round > node.abstainsThroughRound && !h.scenario.IsByzantine(index, round) {
			correctCounts[components[index]]++
		}
	}
	hasQuorum := false
	hasQuorumComponent := slices.ContainsFunc(components, func(component string) bool { return isQuorum(config, signerCounts[component]) })
	for index := range h.nodes {
		isConnected := isQuorum(config, correctCounts[components[index]])
		hasQuorum = hasQuorum || isConnected
		h.nodes[index].outages.update(time, !isConnected || !isWorking[index])
		isInMinority := !isQuorum(config, signerCounts[components[index]])
		// On several hosts a partition ends at different times, and the first node that it releases reaches both sides.
		isBridged := slices.ContainsFunc(h.nodes[index].activeFaults, func(f *faultOccurrence) bool { return f.kind == scenario.FaultPartition && f.end != 0 })
		h.nodes[index].isolations.update(time, isInMinority && !hasOneWayPartition && !isBridged)
		h.nodes[index].disconnections.update(time, isInMinority && hasQuorumComponent || !isWorking[index])
	}
	h.quorumOutages.update(time, !hasQuorum)
}
