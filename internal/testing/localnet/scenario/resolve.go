package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// LastPossibleRound is above every round of a run.
const LastPossibleRound = math.MaxInt32

// IncludesRound reports whether round is part of the run.
func (s *Scenario) IncludesRound(round uint64) bool {
	return round >= 1 && (s.Rounds == 0 || round <= s.Rounds)
}

// CountFounders returns the number of labs in the genesis file. Changes add the others.
func (s *Scenario) CountFounders() int {
	count := s.Labs
	for _, change := range s.Changes {
		count -= len(change.Add.ListBelow(s.Labs))
	}
	return count
}

// IsEverFull reports whether node is a full node at the start or after a change.
func (s *Scenario) IsEverFull(node int) bool {
	return node < s.FullNodes || slices.ContainsFunc(s.Changes, func(c Change) bool {
		return c.Promote != nil && c.Promote.Contains(node)
	})
}

// HasExternalTrainer reports whether a program outside the run publishes the updates of node.
func (s *Scenario) HasExternalTrainer(node int) bool {
	return s.Model.Trainer == TrainerExternal || s.Model.ExternalLabs != nil && s.Model.ExternalLabs.Contains(node)
}

// NodeSettings is the result of all link and host entries for one node.
type NodeSettings struct {
	UploadMbit   float64
	DownloadMbit float64
	RoundTrip    time.Duration
	LossPercent  float64
	Inbound      bool
	BBR          bool
	FsyncDelay   time.Duration
	ClockOffset  time.Duration
	Neighbors    []int
	Drains       bool
	// UplinkOwner is the node whose uplink this one uses.
	UplinkOwner int

	CPUSpeed         float64
	FalseRefusalRate float64
	genesis.Resources
}

// GetNodeSettings resolves the link and host entries of node.
func (s *Scenario) GetNodeSettings(node int) NodeSettings {
	settings := NodeSettings{Inbound: true, BBR: true, UplinkOwner: node}
	for index, link := range s.Links {
		if link.Nodes.Contains(node) {
			s.applyRates(&settings, index, node)
			overrideValue(&settings.RoundTrip, (*time.Duration)(link.RoundTrip))
			overrideValue(&settings.LossPercent, link.LossPercent)
			overrideValue(&settings.BBR, link.BBR)
			overrideValue(&settings.Inbound, link.Inbound)
			if link.SharedUplink {
				settings.UplinkOwner = link.Nodes.ListBelow(node + 1)[0]
			}
		}
	}
	for _, host := range s.Hosts {
		if host.Nodes.Contains(node) {
			overrideValue(&settings.FsyncDelay, (*time.Duration)(host.FsyncDelay))
			overrideValue(&settings.ClockOffset, (*time.Duration)(host.ClockOffset))
			settings.Weight, settings.CapacityMbit = cmp.Or(host.Weight, settings.Weight), cmp.Or(host.CapacityMbit, settings.CapacityMbit)
			overrideValue(&settings.CPUSpeed, host.CPUSpeed)
			overrideValue(&settings.FalseRefusalRate, host.FalseRefusalRate)
			overrideValue(&settings.Drains, host.Drains)
			if host.Neighbors != nil {
				settings.Neighbors = host.Neighbors.ListBelow(s.Labs)
			}
		}
	}
	return settings
}

// getMedianLinkMbit returns the median download rate of the full nodes, or 0 if that has no cap.
func (s *Scenario) getMedianLinkMbit() float64 {
	rates := []float64{0}
	for node := range min(s.FullNodes, genesis.MaxMembers) {
		rates = append(rates, s.GetNodeSettings(node).DownloadMbit)
	}
	slices.Sort(rates)
	return max(rates[len(rates)/2], 0)
}

// NeedsLinkEmulation reports whether connections need more than plain sockets.
// Restarts do, because a restarted node is isolated while its disk is checked.
func (s *Scenario) NeedsLinkEmulation() bool {
	return len(s.Links) > 0 || len(s.Faults) > 0 || slices.ContainsFunc(s.Adversaries, func(a Adversary) bool { return a.IsFullNodeKind() })
}

// PublishTime says when a lab publishes in one round.
type PublishTime struct {
	Skip bool
	// Delay counts from the opening of the round or, if BeforeDeadline is not 0,
	// from that long before the deadline.
	Delay          time.Duration
	BeforeDeadline time.Duration
	// IsAdvised replaces BeforeDeadline by the lead that the lab's node advises.
	IsAdvised bool
}

// GetPublishTime resolves the publish entries of node in round. The result
// depends only on the scenario and its seed.
func (s *Scenario) GetPublishTime(node int, round uint64) PublishTime {
	var result PublishTime
	var median time.Duration
	var sigma float64
	maximum := 24 * time.Hour
	for _, entry := range s.Publishes {
		if entry.Nodes.Contains(node) && entry.Rounds.ContainsRound(round) {
			overrideValue(&median, (*time.Duration)(entry.Median))
			overrideValue(&sigma, entry.Sigma)
			overrideValue(&maximum, (*time.Duration)(entry.Max))
			overrideValue(&result.Skip, entry.Skip)
			overrideValue(&result.IsAdvised, entry.Advised)
			overrideValue(&result.BeforeDeadline, (*time.Duration)(entry.BeforeDeadline))
		}
	}
	if result.BeforeDeadline != 0 {
		result.BeforeDeadline += timing.Schedule{Parameters: &timing.Defaults, Period: s.Genesis.Period(), FullNodeCount: s.FullNodes}.HeaderSpread()
	}
	random := rand.New(rand.NewPCG(s.Seed, round<<32|uint64(node)))
	result.Delay = time.Duration(min(float64(median)*math.Exp(sigma*random.NormFloat64()), float64(maximum)))
	return result
}

func (s *Scenario) resolvePaths(scenarioPath string) {
	for _, path := range []*string{&s.Model.InitialModel, &s.Model.Recipe} {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(scenarioPath), *path)
		}
	}
}

// GetMaxRoundTrip returns the largest round-trip time of any link entry.
func (s *Scenario) GetMaxRoundTrip() time.Duration {
	var maximum time.Duration
	for _, link := range s.Links {
		if link.RoundTrip != nil {
			maximum = max(maximum, time.Duration(*link.RoundTrip))
		}
	}
	return maximum
}

// GetLateDelay returns how long after its deadline the adversary late publishes. All nodes' deadlines pass within
// this margin, and the grace period is still running.
func (s *Scenario) GetLateDelay() time.Duration {
	return s.Genesis.Period()/8 + s.GetMaxRoundTrip()
}
