package dispersal

import (
	"fmt"
	"time"
)

// The slowest supported uplink of a lab has slowestUplinkMbit, or slowestUplinkShare of the link rate if that is less.
const slowestUplinkMbit, slowestUplinkShare = 20, 0.2

func (r *roundState) getSlowestUplinkMbit() float64 {
	return min(slowestUplinkMbit, slowestUplinkShare*r.linkMbit)
}

func (r *roundState) getSlowestUploadTime(chunkCount int) time.Duration {
	return getTransferTime(chunkCount*r.Geometry.ChunkBytes, r.getSlowestUplinkMbit())
}

// HasSlowUplink reports whether a full node's own upload was slow, and it has sent the other full nodes under a quarter of
// what they have delivered. That can hold for all but a failed one. An upload of a few round trips says nothing about the rate.
func (r *Round) HasSlowUplink() bool {
	sentCount, deliveredCount := 0, 0
	for _, p := range r.fullPeers {
		sentCount, deliveredCount = sentCount+p.sentCount, deliveredCount+p.deliveredCount
	}
	mbit := r.machine.measurements.UplinkMbit
	isMeasured := mbit > 0 && getTransferTime(r.Geometry.ChunkCount*r.Geometry.ChunkBytes, mbit) >= r.timing.ChunkTimeout()
	return isMeasured && mbit < min(2*slowestUplinkMbit, slowestUplinkShare*r.linkMbit) && 4*sentCount < deliveredCount
}

func (a *advisor) computeTransferLead() time.Duration {
	transferTime := a.estimateTransferTime(a.Layout.GetFaultyLoad() / reliableLinkShare)
	return transferTime + a.timing.HolderTimeout() + a.timing.Feedback() - a.timing.Grace()
}

// DescribeUploadProblem returns why the node's update may be refused as unavailable, or "".
func (r *Round) DescribeUploadProblem() string {
	m, own := r.machine, r.publisher.publication
	connectivity := func() string {
		return fmt.Sprintf("the node reaches %d of its %d assigned full nodes and %d others",
			m.countConnected(m.base), len(m.base), m.countConnected(m.temporary))
	}
	uploadTime := getTransferTime(r.Geometry.ChunkCount*r.Geometry.ChunkBytes, max(m.measurements.UplinkMbit, minUplinkMbit))
	isIncomplete := own != nil && own.attemptCount > 1 && own.acknowledged != r.Geometry.GetAllChunks()
	// Without any acknowledgement, the cause may as well be the header.
	isUplinkSlow := m.measurements.UplinkMbit > 0 && (own == nil || own.acknowledged != 0) &&
		uploadTime > r.getSlowestUploadTime(r.Geometry.ChunkCount)+r.timing.ChunkTimeout()
	maxLead := r.timing.MaxPublishLead()
	switch {
	case own != nil && own.acknowledged|r.entries[r.Self].stored != r.Geometry.GetAllChunks():
		return "the stored update is damaged or missing, and no full node has the lost chunks; publish the same update again"
	case isUplinkSlow && (r.publisher.isUploading() || m.wasUploadIncomplete || uploadTime > maxLead):
		advice := "publish no later than seconds_to_publish advises"
		if uploadTime > maxLead {
			advice = fmt.Sprintf("that exceeds the longest publish lead of %v, so the lab needs a faster uplink", maxLead)
		}
		return fmt.Sprintf("the uplink delivers only %.3g Mbit/s, so an update takes %v; %s",
			m.measurements.UplinkMbit, uploadTime.Round(time.Second/10), advice)
	case isIncomplete:
		return fmt.Sprintf("full nodes have stored only %d of the update's %d chunks: its header is refused, or the uplink fails; %s",
			own.acknowledged.Count(), r.Geometry.ChunkCount, connectivity())
	case own != nil && m.isIsolated():
		return connectivity() + ", which must relay its update; check its outbound connections"
	}
	return ""
}
