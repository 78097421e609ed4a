package dispersal

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

const (
	reliableLinkShare = timing.ReliableLinkShare
	// unmeasuredLinkShare is the share of the declared capacities on which the publish advice counts until the node has timed an upload.
	unmeasuredLinkShare = 1.0 / 6
	// Until then it also assumes the slowest supported uplink: slowestUplinkMbit, or slowestUplinkShare of the link rate if that is less.
	slowestUplinkMbit, slowestUplinkShare = 1, 1.0 / 30
	// minReportCount reports of the transfer time have a median that no single neighbour controls.
	minReportCount = 3
)

// advisor measures the transfer of the network, and derives from it when the lab should publish.
type advisor struct {
	*roundState

	transferLead time.Duration
	// transferTimes holds the reports of receiveTransferTime, and the own one.
	transferTimes []time.Duration
	transferMeter transferMeter
}

// uploadTimer measures the time for which first copies are requested and unacknowledged. At other times the receivers set the pace.
type uploadTimer struct {
	isEnabled bool
	// pause is the part of elapsed since the last confirmation.
	lastPoll, elapsed, pause, longestPause time.Duration
}

func (t *uploadTimer) advance(now time.Duration, isBusy bool, confirmedAt time.Duration) {
	if isBusy {
		t.elapsed, t.pause = t.elapsed+now-t.lastPoll, min(t.pause+now-t.lastPoll, now-confirmedAt)
		t.longestPause = max(t.longestPause, t.pause)
	}
	t.lastPoll = now
}

// recordUpload adds the duration of the own upload to the measurements. It leaves out the longest pause beyond a ChunkTimeout:
// an outage is one pause, whereas a slow uplink has many. An incomplete upload is extrapolated.
func (a *advisor) recordUpload(own *publication) {
	if !own.timer.isEnabled || own.timer.elapsed == 0 {
		return
	}
	duration, chunkCount, sentCount := own.timer.elapsed-max(own.timer.longestPause-a.timing.ChunkTimeout(), 0), a.Geometry.ChunkCount, 0
	for _, p := range a.fullPeers {
		sentCount += p.sentOwn.Count()
	}
	if own.state == uploadRunning {
		duration = duration * time.Duration(chunkCount) / time.Duration(max(own.acknowledged.Count(), 1))
	} else if !a.isFull() {
		// The lead must also leave time for the chunks that holders had to request again.
		duration = duration * time.Duration(max(sentCount, chunkCount)) / time.Duration(chunkCount)
	}
	a.machine.uploadTime = duration
	a.machine.measurements.addLead(a.getUploadLead(duration))
}

// getUploadLead returns the lead for an upload that takes duration, which may take half as long again. Faulty receivers that are
// half of the neighbours make it take 9/4 as long, which must not start a backoff (journal/withholding-receivers.md).
func (a *advisor) getUploadLead(duration time.Duration) time.Duration {
	duration = max(duration-a.timing.PublishMargin()/2, 0)
	return a.timing.PublishMargin() + max(duration*3/2, duration*9/4-a.timing.MaxHoldTime())
}

// GetPublishLead returns how long before the deadline the trainer should have sent its update. That leaves time for the longest
// of the last uploads, and for all updates to reach enough holders within the grace period (journal/publish-advice.md).
func (r *Round) GetPublishLead() time.Duration {
	return min(r.advisor.computeLead(r.machine.measurements), r.timing.MaxPublishLead())
}

func (a *advisor) computeLead(measurements Measurements) time.Duration {
	transferTime, uploadLead := measurements.TransferTime, slices.Max(measurements.Leads[:])
	if uploadLead == 0 {
		transferTime = cmp.Or(transferTime, a.estimateTransferTime(a.Layout.GetPrimaryLoad()/unmeasuredLinkShare))
		uploadLead = a.getUploadLead(a.getUploadTime(a.getSlowestUplinkMbit()))
	}
	// A transfer that takes a quarter longer than the measured one ends in 3/4 of the grace period.
	measuredLead := transferTime*5/4 - a.timing.Grace()*3/4
	// If the holders' uplinks are the limit, substitutes can make it take 7/4 as long, and the grace period must not end first. The reserve
	// covers a measurement that is too low.
	reserve := min(measurements.TransferTime, a.timing.Grace()) / 2
	measuredLead = max(measuredLead, measurements.TransferTime*7/4+reserve-a.timing.Grace())
	return max(uploadLead, a.timing.PublishMargin()+max(measuredLead, a.transferLead, 0))
}

func (r *roundState) getSlowestUplinkMbit() float64 {
	return min(slowestUplinkMbit, slowestUplinkShare*r.linkMbit)
}

func (r *roundState) getUploadTime(mbit float64) time.Duration {
	return getTransferTime(r.Geometry.ChunkCount*r.Geometry.ChunkBytes, mbit)
}

// computeTransferLead returns the lead with which the declared capacities suffice if f holders fail at the deadline.
func (a *advisor) computeTransferLead() time.Duration {
	if a.needsSparePieces() {
		return a.estimateTransferTime(a.getPrefetchLoad() / reliableLinkShare)
	}
	// The substitutes are found while the links still carry the primary pieces.
	transferTime := a.estimateTransferTime(a.Layout.GetBalancedLoad() / reliableLinkShare)
	lead := transferTime + a.timing.GossipTime + a.timing.HolderTimeout() + a.timing.Feedback() - a.timing.RecoveryWindow()
	return max(lead, a.computeOverlappedLead())
}

// computeOverlappedLead returns the lead with which the primary pieces of a drawn ring arrive as the wait for a withheld update ends. The model
// could not come sooner with a shorter one, and only after the closing do events and reserve stripes share the links.
func (a *advisor) computeOverlappedLead() time.Duration {
	if !a.Layout.IsDrawn() {
		return 0
	}
	presentShare := 1 - float64(a.Layout.GetMissingLabCount())/float64(a.labCount+1)
	transferTime := a.estimateTransferTime(a.Layout.GetPrimaryLoad()*presentShare) + a.timing.GossipTime
	return transferTime - a.timing.PublishMargin() - a.timing.HeaderSpread() - a.timing.Dissemination() - a.timing.StragglerTimeout()
}

// receiveTransferTime adopts the median of the transfer times that the node and its base neighbours have measured.
// It waits for most of them, because faulty ones can report first, or before any other has measured.
func (a *advisor) receiveTransferTime(p *peer, milliseconds uint64) {
	if milliseconds == 0 || p.transferTime != 0 || !slices.Contains(a.machine.base, p.id) {
		return
	}
	p.transferTime = time.Duration(min(milliseconds, uint64(maxTransferTime.Milliseconds()))) * time.Millisecond
	a.transferTimes = append(a.transferTimes, p.transferTime)
	if slices.Sort(a.transferTimes); len(a.transferTimes) >= max(minReportCount, min(len(a.machine.base)/2, 2*a.Config.FaultBound())+1) {
		a.machine.measurements.TransferTime = a.transferTimes[(len(a.transferTimes)-1)/2]
		a.saveMeasurements()
	}
}

// saveMeasurements has the measurements stored if that changes the advice after a restart by more than the margin.
func (a *advisor) saveMeasurements() {
	m := a.machine
	if (a.computeLead(m.measurements) - a.computeLead(m.saved)).Abs() > a.timing.PublishMargin() {
		m.saved = m.measurements
		a.ready.Measurements = m.saved.Encode()
	}
}
