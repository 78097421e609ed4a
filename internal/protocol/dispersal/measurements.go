package dispersal

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	measurementsVersion = 1
	// maxTransferTime keeps the arithmetic on measured, reported and stored values within range.
	maxTransferTime = 24 * time.Hour
	// The transfer counts as done once all but 1/stragglerDivisor of the timely updates have enough endorsements.
	stragglerDivisor = 10
	// maxExtrapolation bounds the transfer time of a round that ran out of time, as a multiple of the observed one.
	maxExtrapolation = 3
)

// Measurements is what the publish advice and the send window rest on. It outlives a process. A field is 0 until it is measured.
type Measurements struct {
	// Leads holds the leads that the last uploads have needed, the newest first.
	Leads [8]time.Duration `json:"lead_nanoseconds"`
	// WindowBytes is the size of the sendWindow.
	WindowBytes int `json:"window_bytes"`
	// TransferTime is the time in which the network brings a round's updates to enough holders.
	TransferTime time.Duration `json:"transfer_nanoseconds"`
}

type storedMeasurements struct {
	Version int `json:"version"`
	Measurements
}

func (m *Measurements) addLead(lead time.Duration) {
	copy(m.Leads[1:], m.Leads[:])
	m.Leads[0] = min(lead, maxTransferTime)
}

// Encode returns the stored form.
func (m Measurements) Encode() []byte {
	data, err := json.Marshal(storedMeasurements{measurementsVersion, m})
	if err != nil {
		panic(fmt.Sprintf("dispersal: encode %+v: %v", m, err))
	}
	return data
}

// DecodeMeasurements is the inverse of Measurements.Encode. Empty data gives the zero value.
func DecodeMeasurements(data []byte) (Measurements, error) {
	if len(data) == 0 {
		return Measurements{}, nil
	}
	var stored storedMeasurements
	if err := json.Unmarshal(data, &stored); err != nil {
		return Measurements{}, err
	}
	durations := append(stored.Leads[:], stored.TransferTime)
	if stored.Version != measurementsVersion || uint(stored.WindowBytes) > 1<<40 || slices.Min(durations) < 0 || slices.Max(durations) > maxTransferTime {
		return Measurements{}, fmt.Errorf("invalid values %+v, or a version other than %d", stored, measurementsVersion)
	}
	return stored.Measurements, nil
}

// SetMeasurements restores the last Ready.Measurements of an earlier process.
func (m *Machine) SetMeasurements(measurements Measurements) {
	m.measurements, m.saved, m.restoredTransferTime = measurements, measurements, measurements.TransferTime
}

// newUnopenedState returns the part of a roundState on which the estimates of the declared capacities rest.
func newUnopenedState(options RoundOptions) *roundState {
	return &roundState{
		RoundOptions: options, timing: options.Tuning.GetSchedule(options.Config, options.PeriodState), labCount: len(listUpdateOrder(options.Config, options.Round)),
	}
}

// EstimatePublishLead is Round.GetPublishLead for a round that is not open yet. It assumes the declared link rate.
func EstimatePublishLead(options RoundOptions, measurements Measurements) time.Duration {
	a := advisor{roundState: newUnopenedState(options)}
	a.creator, _ = a.Config.CreatorIndex(a.Self)
	a.applyLinkRate(0)
	a.transferLead = a.computeTransferLead()
	return min(a.computeLead(measurements), a.timing.MaxPublishLead())
}

// transferMeter measures the network's transfer on a full node, from the median header until most updates have enough
// endorsements for every stripe. So no single lab or holder determines it.
type transferMeter struct {
	// endorsedAt is when the number of such updates became endorsedCount.
	endorsedCount int
	endorsedAt    time.Duration
	isDone        bool
	// sample is the transfer time of this round, once isDone is set.
	sample time.Duration
	// slowerNoteTimes holds when each creator last reported less progress than this node, before the closing.
	slowerNoteTimes []time.Duration
	// busyTime is the part of the transfer that precedes the closing.
	busyTime time.Duration
	idle     idleMeter
	// overdue holds the updates that were pending one Feedback before the end of the grace period. It is nil until then.
	overdue lattice.Bits
}

// measureBusyTime runs at the closing. It leaves out the time for which stored updates have waited for the deadline.
func (a *advisor) measureBusyTime(now time.Duration, activeChunks update.ChunkSet) {
	a.measureIdleTime(now)
	times := []time.Duration{0}
	for index := range a.entries {
		if e := &a.entries[index]; e.header != nil && activeChunks&^e.stored != 0 && !a.hasNoSource(now, genesis.Participant(index)) {
			times = append(times, a.transferMeter.idle.getActiveTime(e.headerAt, now))
		} else if e.header != nil {
			times = append(times, a.getDownloadTime(e))
		}
	}
	slices.Sort(times)
	ownTime, start := times[(len(times)-1)*(stragglerDivisor-1)/stragglerDivisor], a.getMedianHeaderTime(now)
	// One of f+1 slower holders is honest.
	noteTimes := slices.Sorted(slices.Values(a.transferMeter.slowerNoteTimes))
	slowerHolderAt := noteTimes[len(noteTimes)-1-a.Config.FaultBound()]
	a.transferMeter.busyTime = min(max(ownTime, slowerHolderAt-start), now-start)
}

// hasNoSource reports whether participant's update has starved without progress for a ChunkTimeout, and only silent neighbours offer
// a further chunk of it. Its lab has then probably failed, and the holders' links are not the cause.
func (a *advisor) hasNoSource(now time.Duration, participant genesis.Participant) bool {
	e := &a.entries[participant]
	return min(e.starvedFor, now-e.progressAt) >= a.timing.ChunkTimeout() && !slices.ContainsFunc(a.peers, func(p *peer) bool {
		available := a.getAvailable(p, participant)
		return available != nil && *available&^e.stored != 0 && now < p.lastMessageAt+a.timing.ProgressTimeout()
	})
}

func (a *advisor) getDownloadTime(e *entry) time.Duration {
	return a.transferMeter.idle.getActiveTime(e.headerAt, e.headerAt+e.downloadTime)
}

func (a *advisor) measureTransfer(now time.Duration, hasCut bool) {
	meter := &a.transferMeter
	closedAt, isClosed := a.closedAt.Get()
	if meter.isDone {
		return
	}
	if a.measureIdleTime(now); !isClosed {
		return
	}
	endorsed := a.Consensus.GetTimely()
	timelyCount := endorsed.Count()
	for stripe := 0; stripe < a.Layout.GetStripeCount() && !endorsed.IsEmpty(); stripe++ {
		endorsed = endorsed.Without(endorsed.Without(a.Consensus.GetEnoughEndorsed(stripe)))
	}
	if count := endorsed.Count(); count > meter.endorsedCount {
		meter.endorsedCount, meter.endorsedAt = count, now
	}
	graceEnd, _ := a.Consensus.GetGraceEnd()
	// An early round can wait a whole period for the upload of one lab, however few labs there are.
	isComplete := stragglerDivisor*(timelyCount-meter.endorsedCount) < timelyCount || meter.endorsedCount > 0 && meter.endorsedCount == timelyCount-1
	// A refused update is resolved without endorsements, and is not a slow one.
	if meter.overdue == nil && now >= graceEnd-a.timing.Feedback() {
		meter.overdue = a.Consensus.GetTimely().Without(a.Consensus.GetResolved())
	}
	// In a short grace period, the substitutes for failed holders endorse only in its last Feedback. So the count at the cut decides.
	pendingCount := 0
	for slot := range meter.overdue.All() {
		// An update without a key cannot be endorsed, whatever the links.
		if !endorsed.Has(slot) && a.entries[slot].hasKey && !a.hasNoSource(now, genesis.Participant(slot)) {
			pendingCount++
		}
	}
	isLimitedByLabs := !isComplete && 3*(timelyCount-meter.endorsedCount) <= timelyCount &&
		a.areAllStarved(a.Consensus.GetTimely().Without(endorsed))
	// A single pending update is more likely due to its lab than to the holders' links.
	hasRunOutOfTime := pendingCount > 1 && stragglerDivisor*pendingCount >= timelyCount
	if meter.isDone = isComplete || isLimitedByLabs || hasCut; !meter.isDone {
		return
	}
	// If the endorsements follow the keys at once, the transfer ended at an unknown earlier time.
	var sample time.Duration
	if hasRunOutOfTime {
		factor := min(float64(timelyCount)/float64(max(meter.endorsedCount, 1)), maxExtrapolation)
		sample = time.Duration(factor * float64(meter.busyTime+meter.idle.getActiveTime(closedAt, now)))
	} else if meter.endorsedAt > closedAt+a.timing.ProgressTimeout() {
		if sample = meter.busyTime + meter.idle.getActiveTime(closedAt, meter.endorsedAt); isLimitedByLabs {
			sample = sample * time.Duration(timelyCount) / time.Duration(meter.endorsedCount)
		}
	} else {
		sample = a.estimateOwnDownloadTime()
	}
	meter.sample = sample
	// The value decays from the node's own, so that no neighbour's report is passed on.
	previous := cmp.Or(a.machine.ownTransferTime, min(a.machine.restoredTransferTime, a.timing.MaxPublishLead()+a.timing.Grace()))
	// A round with most labs' updates shows that a much longer transfer was due to a fault, for which computeTransferLead allows anyway.
	if previous = previous * 7 / 8; 3*meter.endorsedCount >= 2*a.labCount {
		previous = min(previous, 2*sample)
	}
	a.machine.ownTransferTime = min(max(sample, previous, time.Millisecond), maxTransferTime)
	a.machine.measurements.TransferTime = a.machine.ownTransferTime
}

// areAllStarved reports whether the node has had room for each of updates, and no source, for a ProgressTimeout.
func (a *advisor) areAllStarved(updates lattice.Bits) bool {
	for slot := range updates.All() {
		if a.entries[slot].starvedFor < a.timing.ProgressTimeout() {
			return false
		}
	}
	return true
}

// estimateOwnDownloadTime extrapolates from the time between header and last chunk of the fastest two thirds of the updates.
// It gives the value of a round whose transfer ended before the closing, as a long lead makes it do.
func (a *advisor) estimateOwnDownloadTime() time.Duration {
	times := []time.Duration{0}
	for index := range a.entries {
		if e := &a.entries[index]; e.header != nil {
			times = append(times, a.getDownloadTime(e))
		}
	}
	slices.Sort(times)
	return times[len(times)*2/3] * 3 / 2
}

// getMedianHeaderTime returns when the median header arrived, or latest if that is earlier.
func (a *advisor) getMedianHeaderTime(latest time.Duration) time.Duration {
	times := []time.Duration{latest}
	for index := range a.entries {
		if e := &a.entries[index]; e.header != nil {
			times = append(times, min(e.headerAt, latest))
		}
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}
