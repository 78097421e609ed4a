package dispersal

import (
	"cmp"
	"slices"
	"time"
)

const (
	// reliableLinkShare is the share of the nominal link rate on which the publish advice counts.
	reliableLinkShare = 0.75
	// unmeasuredLinkShare is the share of the slowest supported uplink, and of the declared capacities, on which it counts
	// until the node has measured its uplink.
	unmeasuredLinkShare = 1.0 / 6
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

// GetPublishLead returns how long before the deadline the trainer should have sent its update. That leaves time to
// upload half of it again, and for all updates to reach enough holders within the grace period.
func (r *Round) GetPublishLead() time.Duration {
	return min(r.advisor.computeLead(r.machine.measurements), r.timing.MaxPublishLead())
}

func (a *advisor) computeLead(measurements Measurements) time.Duration {
	transferTime := measurements.TransferTime
	if measurements.UplinkMbit == 0 {
		transferTime = cmp.Or(transferTime, a.estimateTransferTime(a.Layout.GetPrimaryLoad()/unmeasuredLinkShare))
	}
	uploadTime := getTransferTime(a.Geometry.ChunkCount*a.Geometry.ChunkBytes, cmp.Or(measurements.getReliableUplinkMbit(), a.getExpectedUplinkMbit(measurements)))
	// The delivery timeouts leave time to send chunks again only at about the slowest supported rate.
	excessTime := max(uploadTime-a.getSlowestUploadTime(a.Geometry.ChunkCount)*5/4, 0)
	uploadLead := uploadTime*3/2 + excessTime - a.timing.DeliveryTimeout()/2
	// A transfer that takes a quarter longer than the measured one ends in 3/4 of the grace period.
	measuredLead := transferTime*5/4 - a.timing.Grace()*3/4
	// The remaining quarter of the grace period does not cover the variation of a much longer transfer.
	measuredLead += max(measurements.TransferTime-a.timing.Grace()*5/4, 0) / 2
	return a.timing.PublishMargin() + max(uploadLead, measuredLead, a.transferLead, 0)
}

func (a *advisor) getExpectedUplinkMbit(measurements Measurements) float64 {
	return cmp.Or(measurements.UplinkMbit, unmeasuredLinkShare*a.getSlowestUplinkMbit())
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
