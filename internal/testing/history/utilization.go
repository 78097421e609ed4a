package history

import "time"

// Sample is a node's use of resources in the Duration before its entry's time.
type Sample struct {
	Duration time.Duration `json:"duration"`
	// CPUTime and RunQueueTime are sums over the threads. FsyncTime counts concurrent fsyncs once.
	CPUTime      time.Duration `json:"cpu"`
	RunQueueTime time.Duration `json:"run_queue"`
	FsyncTime    time.Duration `json:"fsync,omitempty"`
	// BytesReceived and BytesSent count the data plane.
	BytesReceived uint64 `json:"in,omitempty"`
	BytesSent     uint64 `json:"out,omitempty"`
}

// Subtract returns the difference of two samples that hold totals. A total over threads falls when one exits.
func (s Sample) Subtract(earlier Sample) Sample {
	return Sample{
		s.Duration - earlier.Duration, max(0, s.CPUTime-earlier.CPUTime), max(0, s.RunQueueTime-earlier.RunQueueTime),
		s.FsyncTime - earlier.FsyncTime, s.BytesReceived - earlier.BytesReceived, s.BytesSent - earlier.BytesSent,
	}
}

// Utilization is the mean use of resources by some nodes during a phase. docs/internals/scenarios.md defines the fields.
type Utilization struct {
	Seconds  float64 `json:"seconds"`
	Cores    float64 `json:"cores"`
	RunQueue float64 `json:"run_queue"`
	Download float64 `json:"download"`
	Upload   float64 `json:"upload"`
	Fsync    float64 `json:"fsync"`
	Waiting  float64 `json:"waiting"`
}

// phase is the time from a node's previous step to one step.
type phase struct {
	node       int
	start, end Time
}

// measureUtilization returns nil if the phases are empty or their nodes have no samples.
func (h *History) measureUtilization(phases []phase) *Utilization {
	var totalSeconds, sampleCount float64
	for _, p := range phases {
		totalSeconds += p.end.secondsSince(p.start)
		sampleCount += float64(len(h.nodes[p.node].samples))
	}
	if totalSeconds == 0 || sampleCount == 0 {
		return nil
	}
	mean := &Utilization{Seconds: totalSeconds / float64(len(phases)), Waiting: 1}
	for _, p := range phases {
		link := h.scenario.GetNodeSettings(p.node)
		for _, entry := range h.nodes[p.node].samples {
			sample := entry.Sample
			weight := min(p.end, entry.Time).secondsSince(max(p.start, entry.Time.add(-sample.Duration))) / totalSeconds
			if weight <= 0 {
				continue
			}
			addShare := func(target *float64, busyTime time.Duration) float64 {
				share := busyTime.Seconds() / sample.Duration.Seconds()
				*target += weight * share
				return share
			}
			addShare(&mean.RunQueue, sample.RunQueueTime)
			mean.Waiting -= weight * min(1, max(
				addShare(&mean.Cores, sample.CPUTime), addShare(&mean.Fsync, sample.FsyncTime),
				addShare(&mean.Download, getTransferTime(8*float64(sample.BytesReceived), link.DownloadMbit)),
				addShare(&mean.Upload, getTransferTime(8*float64(sample.BytesSent), link.UploadMbit)),
			))
		}
	}
	return mean
}
