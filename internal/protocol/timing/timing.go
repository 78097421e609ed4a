// Package timing owns every duration of the protocol, and the other tuning. Parameters holds the values, and each state
// machine has one file of Schedule methods that derive from them. Package tuning lists the inequalities on which they rely.
//
// Only the time between deadlines derives from the round period. Everything that follows a deadline derives
// from the grace period, which is bounded, or from the time that gossip needs. Values in comments are those
// of the default period of 2 minutes with 600 full nodes.
package timing

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

const (
	// FinalityBound is the promised time from a round's deadline, or the end of a network fault, to its certificate.
	FinalityBound = 60 * time.Second
	// VotingBound is the part of FinalityBound from the first cut of a correct node to the certificate.
	VotingBound = 12 * time.Second
	// MaxGrace is the grace period of every round period from 2 minutes on.
	MaxGrace = 45 * time.Second
	// minGraceDisseminations leaves a short period time for closing, keys, endorsements and one repair.
	minGraceDisseminations = 8
)

// Schedule computes the durations of one config.
type Schedule struct {
	*Parameters
	// Period is the time between deadlines.
	Period        time.Duration
	FullNodeCount int
	// ProcessingDelay is what a saturated CPU adds to ChunkTimeout, ProgressTimeout and StragglerTimeout. It follows SaturationDelay.
	ProcessingDelay time.Duration
	// StragglerSetting is genesis.Settings.StragglerTimeout.
	StragglerSetting genesis.Duration
	LinkTimes
}

// New returns the Schedule of config under Defaults and without overload, for code outside a replica.
func New(config *genesis.Config) Schedule {
	return Defaults.GetSchedule(config, certificate.PeriodState{})
}

// GetPeriod returns the period that a node gives a round. One that awaits the upgrade carries no update, so it needs no longer
// period, although the rule of protocol version 5 takes it for an overload.
func GetPeriod(config *genesis.Config, state certificate.PeriodState) time.Duration {
	if config.NeedsUpgrade() {
		return config.Settings.Period()
	}
	return state.Period(config)
}

// GetSchedule returns the Schedule of the rounds in which config and state are in force. p may be nil.
func (p *Parameters) GetSchedule(config *genesis.Config, state certificate.PeriodState) Schedule {
	return Schedule{
		Parameters: p.Resolve(), Period: GetPeriod(config, state), FullNodeCount: len(config.FullNodes), StragglerSetting: config.Settings.StragglerTimeout,
		LinkTimes: getLinkTimes(config),
	}
}

// addPerNode returns base plus increment for each full node.
func (s Schedule) addPerNode(base, increment time.Duration) time.Duration {
	return base + increment*time.Duration(s.FullNodeCount)
}

// Dissemination estimates the time in which gossip takes an item to every full node: 850 ms.
func (s Schedule) Dissemination() time.Duration {
	return s.addPerNode(s.BaseDissemination, time.Millisecond)
}

// Grace is the longest time from a round's deadline to its cut: 45 s. A short period's is up to twice as long if the substitutes
// for f holders need that, because otherwise every round would pay for their downloads in advance (journal/exempt-substitutes.md).
func (s Schedule) Grace() time.Duration {
	return min(max(s.Period*3/8, min((s.HolderTime+s.GossipTime)*5/4, s.Period*3/4), minGraceDisseminations*s.Dissemination()), MaxGrace)
}

// Scale returns the same share of Grace that nominal is of MaxGrace.
func (s Schedule) Scale(nominal time.Duration) time.Duration {
	return nominal / time.Microsecond * (s.Grace() / time.Microsecond) / (MaxGrace / time.Microsecond) * time.Microsecond
}

// OverdueDelay is the time from a round's deadline after which a node reports a stall: 65 s.
func (s Schedule) OverdueDelay() time.Duration { return s.Scale(FinalityBound) + 5*time.Second }
