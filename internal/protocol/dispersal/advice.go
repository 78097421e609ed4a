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

// GetPublishLead returns how long before the deadline the trainer should have sent its update. That leaves time to
// upload half of it again, and for all updates to reach enough holders within the grace period.
func (r *Round) GetPublishLead() time.Duration {
	return min(r.computeLead(r.machine.measurements), r.timing.MaxPublishLead())
}

func (r *Round) computeLead(measurements Measurements) time.Duration {
	transferTime := measurements.TransferTime
	if measurements.UplinkMbit == 0 {
		transferTime = cmp.Or(transferTime, r.estimateTransferTime(r.Layout.GetPrimaryLoad()/unmeasuredLinkShare))
	}
	uploadTime := getTransferTime(r.Geometry.ChunkCount*r.Geometry.ChunkBytes, r.getExpectedUplinkMbit(measurements))
	// The delivery timeouts leave time to send chunks again only at about the slowest supported rate.
	excessTime := max(uploadTime-r.getSlowestUploadTime(r.Geometry.ChunkCount)*5/4, 0)
	uploadLead := uploadTime*3/2 + excessTime - r.timing.DeliveryTimeout()/2
	// A transfer that takes a quarter longer than the measured one ends in 3/4 of the grace period.
	measuredLead := transferTime*5/4 - r.timing.Grace()*3/4
	return r.timing.PublishMargin() + max(uploadLead, measuredLead, r.transferLead, 0)
}

func (r *Round) getExpectedUplinkMbit(measurements Measurements) float64 {
	return cmp.Or(measurements.UplinkMbit, unmeasuredLinkShare*r.getSlowestUplinkMbit())
}

// receiveTransferTime adopts the median of the transfer times that the node and its full neighbours have measured.
func (r *Round) receiveTransferTime(p *peer, milliseconds uint64) {
	if !p.isFull || milliseconds == 0 || p.transferTime != 0 {
		return
	}
	p.transferTime = time.Duration(min(milliseconds, uint64(maxTransferTime.Milliseconds()))) * time.Millisecond
	r.transferTimes = append(r.transferTimes, p.transferTime)
	if slices.Sort(r.transferTimes); len(r.transferTimes) >= minReportCount {
		r.machine.measurements.TransferTime = r.transferTimes[(len(r.transferTimes)-1)/2]
		r.saveMeasurements()
	}
}

// saveMeasurements has the measurements stored if that changes the advice after a restart by more than the margin.
func (r *Round) saveMeasurements() {
	m := r.machine
	if (r.computeLead(m.measurements) - r.computeLead(m.saved)).Abs() > r.timing.PublishMargin() {
		m.saved = m.measurements
		r.ready.Measurements = m.saved.Encode()
	}
}
