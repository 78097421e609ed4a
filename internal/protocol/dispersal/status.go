package dispersal

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// The slowest supported uplink of a lab has slowestUplinkMbit, or slowestUplinkShare of the link rate if that is less.
	slowestUplinkMbit, slowestUplinkShare = 20, 0.2
	// reliableLinkShare is the share of the nominal link rate on which the publish advice counts.
	reliableLinkShare = 0.75
)

func (r *Round) getSlowestUploadTime(chunkCount int) time.Duration {
	return getTransferTime(chunkCount*r.Geometry.ChunkBytes, min(slowestUplinkMbit, slowestUplinkShare*r.linkMbit))
}

// GetPublishLead returns how long before the deadline the trainer should have sent its update. That leaves time to
// upload half of it again, and for all updates to reach enough holders within the grace period if f holders are faulty.
func (r *Round) GetPublishLead() time.Duration {
	uploadTime := r.getSlowestUploadTime(r.Geometry.ChunkCount)
	if r.isFull() {
		uploadTime = 0
	}
	uploadLead := cmp.Or(r.machine.uploadTime, uploadTime)*3/2 - r.timing.DeliveryTimeout()/2
	return min(r.timing.PublishMargin()+max(uploadLead, r.transferLead, 0), r.timing.MaxPublishLead())
}

func (r *Round) computeTransferLead() time.Duration {
	transferTime := r.estimateTransferTime(r.Layout.FaultyLoad() / reliableLinkShare)
	return transferTime + r.timing.HolderTimeout() + r.timing.Feedback() - r.timing.Grace()
}

// DescribeUploadProblem returns why the node's update may be refused as unavailable, or "".
func (r *Round) DescribeUploadProblem() string {
	m, own := r.machine, r.publication
	connectivity := func() string {
		return fmt.Sprintf("the node reaches %d of its %d assigned full nodes and %d others",
			m.countConnected(m.base), len(m.base), m.countConnected(m.temporary))
	}
	switch {
	case own == nil:
		return ""
	case own.attemptCount > 1 && own.acknowledged != r.Geometry.AllChunks():
		return fmt.Sprintf("full nodes have stored only %d of the update's %d chunks: its header is refused, or the uplink fails; %s",
			own.acknowledged.Count(), r.Geometry.ChunkCount, connectivity())
	case m.isIsolated():
		return connectivity() + ", which must relay its update; check its outbound connections"
	}
	return ""
}
