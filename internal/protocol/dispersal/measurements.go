package dispersal

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	measurementsVersion = 1
	// These bounds keep the arithmetic on measured, reported and stored values within range.
	minUplinkMbit   = 1e-3
	maxTransferTime = 24 * time.Hour
	// The transfer counts as done once all but 1/stragglerDivisor of the timely updates have enough endorsements.
	stragglerDivisor = 10
	// maxExtrapolation bounds the transfer time of a round that ran out of time, as a multiple of the observed one.
	maxExtrapolation = 3
	// The rate on which the advice counts rises by maxUplinkGrowth per upload, and is at least minUplinkShare of the last one.
	// That bounds the training time that one outage costs.
	maxUplinkGrowth, minUplinkShare = 8.0 / 7, 0.25
)

// Measurements is what the publish advice rests on. It outlives a process. A field is 0 until it is measured.
type Measurements struct {
	// UplinkMbit is the rate at which the last upload of an own payload was acknowledged, whether or not it was completed.
	UplinkMbit float64 `json:"uplink_mbit"`
	// EarlierUplinkMbit is the result of getReliableUplinkMbit before that upload.
	EarlierUplinkMbit float64 `json:"earlier_uplink_mbit,omitempty"`
	// TransferTime is the time in which the network brings a round's updates to enough holders.
	TransferTime time.Duration `json:"transfer_nanoseconds"`
}

type storedMeasurements struct {
	Version int `json:"version"`
	Measurements
}

// getReliableUplinkMbit returns the rate on which the advice counts, or 0. It falls at once and rises slowly, because an upload is
// fast while the other users of a shared uplink are idle. See journal/bugs/bug-shared-uplink-loses-updates.md.
func (m Measurements) getReliableUplinkMbit() float64 {
	if m.EarlierUplinkMbit == 0 {
		return m.UplinkMbit
	}
	return min(m.UplinkMbit, max(m.EarlierUplinkMbit*maxUplinkGrowth, m.UplinkMbit*minUplinkShare))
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
	isValidRate := (stored.UplinkMbit == 0 || stored.UplinkMbit >= minUplinkMbit) && stored.EarlierUplinkMbit >= 0
	if stored.Version != measurementsVersion || !isValidRate || stored.TransferTime < 0 || stored.TransferTime > maxTransferTime {
		return Measurements{}, fmt.Errorf("invalid values %+v, or a version other than %d", stored, measurementsVersion)
	}
	return stored.Measurements, nil
}

// SetMeasurements restores the last Ready.Measurements of an earlier process.
func (m *Machine) SetMeasurements(measurements Measurements) {
	m.measurements, m.saved, m.restoredTransferTime = measurements, measurements, measurements.TransferTime
}

// EstimatePublishLead is Round.GetPublishLead for a round that is not open yet. It assumes the declared link rate.
func EstimatePublishLead(options RoundOptions, measurements Measurements) time.Duration {
	a := advisor{roundState: &roundState{
		RoundOptions: options, timing: options.Tuning.GetSchedule(options.Config, options.PeriodState), labCount: len(listUpdateOrder(options.Config, options.Round)),
	}}
	a.creator, _ = a.Config.CreatorIndex(a.Self)
	a.applyLinkRate(0)
	a.transferLead = a.computeTransferLead()
	return min(a.computeLead(measurements), a.timing.MaxPublishLead())
}

// uploadMeter measures the own upload over the time in which sent chunks are unacknowledged. At other times the
// receivers limit the rate, and not the uplink.
type uploadMeter struct {
	busySince machine.Deadline
	busyFor   time.Duration
	// isCongested says that the upload has been busy for a ChunkTimeout, with most receivers waiting, and has been busy since.
	isCongested bool
	// isResumed says that an earlier process began the upload. Its chunks are acknowledged at once, so no rate is measured.
	isResumed bool
	// The distinct acknowledged chunks became distinctCount when busyFor was progressedAfter.
	distinctCount   int
	progressedAfter time.Duration
	// The last long gap between acknowledgements ended when busyFor was gapEndedAfter. At least afterGapCount chunks were sent later.
	gapEndedAfter time.Duration
	afterGapCount int
}

func (pub *publisher) measureUpload(now time.Duration) {
	own, acknowledgedCount, receiverCount, waitingCount := pub.publication, 0, 0, 0
	since, isBusy := own.meter.busySince.Get()
	wasCongested := own.meter.isCongested
	if own.meter.isCongested = false; !isBusy || own.wasComplete || pub.isDecided {
		return
	}
	for _, p := range pub.fullPeers {
		acknowledged := p.sentOwn & *pub.getAvailable(p, pub.Self)
		// A peer also announces a chunk that it has from another source, while the lab's copy is still queued.
		if p.confirmsChunks {
			acknowledgedCount += min(acknowledged.Count(), p.linkConfirmedCount)
		} else {
			acknowledgedCount += acknowledged.Count()
		}
		receiverCount += min(p.sentOwn.Count(), 1)
		waitingCount += min((p.sentOwn &^ acknowledged).Count(), 1)
	}
	own.meter.busyFor, own.meter.busySince = own.meter.busyFor+now-since, machine.At(now)
	own.meter.isCongested = own.meter.busyFor >= pub.timing.ChunkTimeout() && (2*waitingCount > receiverCount || wasCongested && waitingCount > 0)
	if waitingCount == 0 {
		own.meter.busySince.Clear()
	}
	pub.recordAcknowledgementGap(receiverCount)
	// The first acknowledgements take a round trip, which says nothing about the rate.
	if !own.meter.isResumed && (own.meter.busyFor >= pub.timing.ChunkTimeout()/2 || own.acknowledged == pub.Geometry.GetAllChunks()) {
		bitCount := float64(max(acknowledgedCount, own.acknowledged.Count(), 1) * pub.Geometry.ChunkBytes * 8)
		pub.machine.measurements.UplinkMbit = max(bitCount/float64(own.meter.busyFor.Microseconds()+1), pub.getRateAfterGap(), minUplinkMbit)
	}
}

// recordAcknowledgementGap finds gaps of over a DeliveryTimeout. One is an outage, or else the time in which a slow uplink has sent
// one message to each of receiverCount receivers in parallel. In both cases their further messages are sent after it.
func (pub *publisher) recordAcknowledgementGap(receiverCount int) {
	meter, count := &pub.publication.meter, pub.publication.acknowledged.Count()
	if count <= meter.distinctCount {
		return
	}
	if meter.busyFor-meter.progressedAfter > pub.timing.DeliveryTimeout() {
		meter.gapEndedAfter, meter.afterGapCount = meter.busyFor, pub.Geometry.ChunkCount-meter.distinctCount-pub.countParallelChunks(receiverCount)
	}
	meter.distinctCount, meter.progressedAfter = count, meter.busyFor
}

// countParallelChunks returns the number of chunks in one message to each of receiverCount receivers.
func (pub *publisher) countParallelChunks(receiverCount int) int {
	return receiverCount * max(update.MaxSegmentBytes/pub.Geometry.ChunkBytes, 1)
}

// getRateAfterGap returns a lower bound of the uplink's rate since the last gap of a complete upload, up to previousMbit, or 0.
// See journal/bugs/bug-outage-measured-as-uplink.md.
func (pub *publisher) getRateAfterGap() float64 {
	own := pub.publication
	if own.meter.afterGapCount <= 0 || own.acknowledged != pub.Geometry.GetAllChunks() {
		return 0
	}
	elapsed := own.meter.busyFor - own.meter.gapEndedAfter + pub.timing.TransferPoll()
	return min(float64(own.meter.afterGapCount*pub.Geometry.ChunkBytes*8)/float64(elapsed.Microseconds()), own.previousMbit)
}

// finishUploadMeasurement lowers a light node's rate by the chunks that holders had to request again, for which the advice must leave
// time too. Each neighbour can add at most one payload.
func (pub *publisher) finishUploadMeasurement() {
	own, m, sentCount := pub.publication, pub.machine, 0
	for _, p := range pub.fullPeers {
		sentCount += p.sentOwn.Count()
	}
	if m.wasUploadIncomplete = !own.wasComplete; own.wasComplete && m.measurements.UplinkMbit > 0 && !pub.isFull() && sentCount > pub.Geometry.ChunkCount {
		m.measurements.UplinkMbit = max(m.measurements.UplinkMbit*float64(pub.Geometry.ChunkCount)/float64(sentCount), minUplinkMbit)
	}
}

// transferMeter measures the network's transfer on a full node, from the median header until most updates have enough
// endorsements for every stripe. So no single lab or holder determines it.
type transferMeter struct {
	// endorsedAt is when the number of such updates became endorsedCount.
	endorsedCount int
	endorsedAt    time.Duration
	isDone        bool
	// slowerHolderAt is when a holder last reported less progress than this node, before the closing.
	slowerHolderAt time.Duration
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
	a.transferMeter.busyTime = min(max(ownTime, a.transferMeter.slowerHolderAt-start), now-start)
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
	isLimitedByLabs := !isComplete && now < graceEnd-a.timing.Grace() && 3*(timelyCount-meter.endorsedCount) <= timelyCount &&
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
	} else if a.machine.ownTransferTime == 0 {
		sample = a.estimateOwnDownloadTime()
	}
	// The value decays from the node's own, so that no neighbour's report is passed on.
	previous := cmp.Or(a.machine.ownTransferTime, min(a.machine.restoredTransferTime, a.timing.MaxPublishLead()+a.timing.Grace()))
	a.machine.ownTransferTime = min(max(sample, previous*7/8, time.Millisecond), maxTransferTime)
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
// It gives a first value after a round whose transfer ended before the closing, as the cautious first advice makes it do.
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
