package dispersal

import (
	"fmt"
	"time"
)

// An uplink is slow for a full node below slowUplinkMbit and slowUplinkShare of its link rate.
const slowUplinkMbit, slowUplinkShare = 40, 0.2

// HasSlowUplink reports whether a full node's own upload was slow, and it has sent the other full nodes under a quarter of
// what they have delivered. That can hold for all but a failed one. An upload of a few round trips says nothing about the rate.
func (r *Round) HasSlowUplink() bool {
	sentCount, deliveredCount := 0, 0
	for _, p := range r.fullPeers {
		sentCount, deliveredCount = sentCount+p.sentCount, deliveredCount+p.deliveredCount
	}
	slowUploadTime := max(r.getUploadTime(min(slowUplinkMbit, slowUplinkShare*r.linkMbit)), r.timing.ChunkTimeout())
	return r.machine.uploadTime >= slowUploadTime && 4*sentCount < deliveredCount
}

// DescribeUploadProblem returns what the node has observed that may cost its update, or "".
func (r *Round) DescribeUploadProblem() string {
	m, own := r.machine, r.publisher.publication
	describeConnectivity := func() string {
		return fmt.Sprintf("the node reaches %d of its %d assigned full nodes and %d others",
			m.countConnected(m.base), len(m.base), m.countConnected(m.temporary))
	}
	switch {
	case own != nil && own.acknowledged|r.entries[r.Self].stored != r.Geometry.GetAllChunks():
		return "the stored update is damaged or missing, and no full node has the lost chunks; publish the same update again"
	case own != nil && own.attemptCount > 1 && own.acknowledged != r.Geometry.GetAllChunks():
		return fmt.Sprintf("full nodes have stored only %d of the update's %d chunks; %s", own.acknowledged.Count(), r.Geometry.ChunkCount, describeConnectivity())
	case m.uploadTime > r.timing.MaxPublishLead():
		return fmt.Sprintf("the last upload took %v, which exceeds the longest publish lead of %v",
			m.uploadTime.Round(time.Second/10), r.timing.MaxPublishLead())
	case own != nil && m.isIsolated():
		return describeConnectivity() + ", which must relay its update; check its outbound connections"
	}
	return ""
}
