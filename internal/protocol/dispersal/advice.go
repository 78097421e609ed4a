package dispersal

import (
	"slices"
	"time"
)

const (
	// reliableLinkShare is the share of the nominal link rate on which the publish advice counts.
	reliableLinkShare = 0.75
	// minReportCount reports of the transfer time have a median that no single neighbour controls.
	minReportCount = 3
)

// GetPublishLead returns how long before the deadline the trainer should have sent its update. That leaves time to
// upload half of it again, and for all updates to reach enough holders within the grace period.
func (r *Round) GetPublishLead() time.Duration {
	return min(r.computeLead(r.machine.measurements), r.timing.MaxPublishLead())
}

func (r *Round) computeLead(measurements Measurements) time.Duration {
	return r.timing.PublishMargin() + max(r.computeUploadLead(measurements), r.computeMeasuredLead(measurements), r.transferLead, 0)
}

func (r *Round) computeUploadLead(measurements Measurements) time.Duration {
	uploadTime := r.getSlowestUploadTime(r.Geometry.ChunkCount)
	if measurements.UplinkMbit > 0 {
		uploadTime = getTransferTime(r.Geometry.ChunkCount*r.Geometry.ChunkBytes, measurements.UplinkMbit)
	}
	return uploadTime*3/2 - r.timing.DeliveryTimeout()/2
}

// computeMeasuredLead lets a transfer that takes a quarter longer than the measured one end in 3/4 of the grace period.
func (r *Round) computeMeasuredLead(measurements Measurements) time.Duration {
	return measurements.TransferTime*5/4 - r.timing.Grace()*3/4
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
