package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/modelstore"
)

// GetPeriod returns the period of a round, as far as the previous round's document shows.
func (h *History) GetPeriod(number uint64) time.Duration {
	var state certificate.PeriodState
	if previous := h.rounds[number-1]; previous != nil && previous.document != nil {
		state = previous.document.NextPeriodState.Value
	}
	return state.Period(h.GetConfig(number))
}

// findQuorumTime returns when f+1 correct full nodes had taken a step, which makes all others follow, or 0.
func (h *History) findQuorumTime(round *roundHistory, getStep func(*nodeRound) Time) Time {
	config := h.GetConfig(round.number)
	var times []Time
	for node, steps := range round.nodes {
		if time := getStep(steps); time != 0 && config.IsFull(genesis.Participant(node)) && !h.scenario.IsByzantine(node, round.number) {
			times = append(times, time)
		}
	}
	if slices.Sort(times); len(times) <= config.FaultBound() {
		return 0
	}
	return times[config.FaultBound()]
}

// measureDeadlineShift returns the seconds by which the round closed after it was due: one period after the previous
// closing, and at least half a period after its opening. That half period may start after the light nodes' downloads.
// It returns 0 if the history lacks one of these times.
func (h *History) measureDeadlineShift(round *roundHistory) float64 {
	getDeadline := func(steps *nodeRound) Time { return cmp.Or(steps.deadline, steps.cut) }
	opening, closing := h.findQuorumTime(round, func(steps *nodeRound) Time { return steps.open }), h.findQuorumTime(round, getDeadline)
	previous, period := opening, h.GetPeriod(round.number)
	if earlier := h.rounds[round.number-1]; earlier != nil {
		previous = h.findQuorumTime(earlier, getDeadline)
	}
	if opening == 0 || closing == 0 || previous == 0 {
		return 0
	}
	earliest := max(previous.add(period), opening.add(period/2))
	latest := max(earliest, opening.add(period/2+min(h.getLightDownloadTime(round.number), period/2)))
	return closing.secondsSince(min(max(closing, earliest), latest))
}

// getLightDownloadTime returns the time in which the full nodes' declared capacities send every light node a round's aggregate.
func (h *History) getLightDownloadTime(round uint64) time.Duration {
	config, lightCount, totalMbit := h.GetConfig(round), 0, 0.0
	for id := range genesis.Participant(len(config.Members)) {
		if config.IsFull(id) {
			totalMbit += config.CapacityMbit(id)
		} else if config.IsActive(id) {
			lightCount++
		}
	}
	return getTransferTime(8*float64(lightCount)*float64(modelstore.GetAggregateSize(config, round)), totalMbit)
}
