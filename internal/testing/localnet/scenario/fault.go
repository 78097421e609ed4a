package scenario

import (
	"cmp"
	"slices"
)

// Values of Fault.Kind.
const (
	FaultKill      = "kill"
	FaultStop      = "stop"
	FaultPause     = "pause"
	FaultPartition = "partition"
	FaultPowerLoss = "power_loss"
	FaultDiskFull  = "disk_full"
)

// Values of Fault.Trigger.
const (
	TriggerOpen          = "open"
	TriggerPublish       = "publish"
	TriggerFirstDecision = "first_decision"
	TriggerFirstModel    = "first_model"
)

// Values of Fault.Disk.
const (
	DiskKept  = "kept"
	DiskOld   = "old"
	DiskEmpty = "empty"
)

// Fault hits Nodes at Offset after Trigger occurs in Round.
type Fault struct {
	Kind    string   `toml:"kind"`
	Nodes   Set      `toml:"nodes"`
	Round   uint64   `toml:"round"`
	Trigger string   `toml:"trigger"`
	Offset  Duration `toml:"offset"`
	// Duration is nil if the fault lasts until the end of the run.
	Duration *Duration `toml:"duration"`
	Disk     string    `toml:"disk"`
	// AgeRounds selects the old disk: its state when round Round-AgeRounds opened.
	AgeRounds *uint64 `toml:"age_rounds"`
	OneWay    bool    `toml:"one_way"`
	// RepeatRounds, if not 0, repeats the fault at this interval.
	RepeatRounds uint64 `toml:"repeat_rounds"`
	// Count, if not 0, limits each occurrence to the next Count of Nodes, in rotation.
	Count int `toml:"count"`
	// MaxRecovery, if not 0, fails the run unless the nodes are current this soon after the fault.
	MaxRecovery Duration `toml:"max_recovery"`
}

func (f *Fault) applyDefaults() {
	if f.Duration == nil && (f.Kind == FaultPowerLoss || f.Disk != "" || f.RepeatRounds != 0) {
		f.Duration = new(Duration)
	}
	f.Round = cmp.Or(f.Round, 1)
	f.Trigger = cmp.Or(f.Trigger, TriggerOpen)
	f.Disk = cmp.Or(f.Disk, DiskKept)
	if f.AgeRounds == nil {
		f.AgeRounds = new(min(1, f.Round-1))
	}
}

// EndsProcess reports whether the fault terminates the node's process.
func (f *Fault) EndsProcess() bool {
	return f.Kind == FaultKill || f.Kind == FaultStop || f.Kind == FaultPowerLoss
}

// ListTargets returns the nodes that the fault hits in round, in ascending
// order, or nil if it does not occur in that round.
func (f *Fault) ListTargets(round uint64, labCount int) []int {
	if round < f.Round || (round > f.Round && (f.RepeatRounds == 0 || (round-f.Round)%f.RepeatRounds != 0)) {
		return nil
	}
	nodes := f.Nodes.ListBelow(labCount)
	if f.Count == 0 || f.Count >= len(nodes) {
		return nodes
	}
	occurrence := int((round - f.Round) / max(f.RepeatRounds, 1))
	targets := make([]int, f.Count)
	for index := range targets {
		targets[index] = nodes[(occurrence*f.Count+index)%len(nodes)]
	}
	slices.Sort(targets)
	return targets
}

// HasFault reports whether a fault of kind names node.
func (s *Scenario) HasFault(node int, kind string) bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Kind == kind && f.Nodes.Contains(node) })
}
