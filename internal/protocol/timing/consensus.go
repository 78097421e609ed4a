package timing

import (
	"math/bits"
	"time"
)

const (
	// GraceStepCount is the number of steps of the grace period. One outage can take the quorum from one of them.
	GraceStepCount = 3
	// maxInputDelay is below the 250 ms after the deadline within which an update may still count.
	maxInputDelay = 200 * time.Millisecond
	// layerCredit is the time by which one deadline event or witness of every creator shortens a stall.
	layerCredit = 8 * time.Second
	// minLeaderCount is the number of ranks that have a turn of their own in wave 0.
	minLeaderCount = 3
)

// GetInputDelay bounds the time for which an event loop with an average lag may have queued an input: up to 200 ms.
func GetInputDelay(lag time.Duration) time.Duration {
	return min(lag*(maxInputDelay/preemptionInterval), maxInputDelay)
}

// GetPauseRecovery is the time that a node needs to read what was sent to it during a pause: 200 ms. After a pause of
// over CallTimeout its peers may have closed their connections, and it is 3 s.
func (p *Parameters) GetPauseRecovery(pause time.Duration) time.Duration {
	if pause > p.CallTimeout {
		return p.FallbackTimeout
	}
	return maxInputDelay
}

// MaxStall is the longest stall that raises the rates of fetching and admission, 512 times: 4.5 s.
func (p *Parameters) MaxStall() time.Duration { return 9 * p.StallStep }

// FollowStallStep is the stall duration that doubles the limit on forkers' events among a new own event's ancestors: 1.5 s.
func (p *Parameters) FollowStallStep() time.Duration { return 3 * p.StallStep }

// HeaderSpread is the time that a header needs to reach the full nodes' deadline events on loaded hosts: 1.25 s. The
// advice to trainers includes it, and the grace period starts that long before the deadline (journal/closing.md).
func (s Schedule) HeaderSpread() time.Duration {
	return min(s.Dissemination()+400*time.Millisecond, s.Period/16)
}

// DeadlinePostponement is what a lag adds to a full node's deadline: up to 9 s. It starts with the overload and not at StallLag, because
// the labs' publishes cause the lag, whose average is still rising at the deadline (journal/bugs/bug-headers-late-on-saturated-hosts.md).
func (s Schedule) DeadlinePostponement(lag time.Duration) time.Duration {
	return min(150*max(lag-preemptionInterval, 0), s.Grace()/2, MaxGrace/5)
}

// MinGraceStep is the least time from when a quorum has ended a step of the grace period to the end of the next: 13.3 s.
// It applies after a network fault, and leaves that fault's recovery a part of FinalityBound.
func (s Schedule) MinGraceStep() time.Duration { return s.Scale(40*time.Second) / GraceStepCount }

// PendingHeaderWait is the time from the closing for which a cut waits for a header that can still become timely: 5 s.
func (s Schedule) PendingHeaderWait() time.Duration { return min(s.Grace()/3, 5*time.Second) }

// VerdictBatch is the time for which a node collects verdicts for one event: 1 s.
func (s Schedule) VerdictBatch() time.Duration { return s.Dissemination() + 3*s.BatchDelay }

// EventGap is the least time between a node's events with verdicts, and between those with headers: 283 ms.
func (s Schedule) EventGap() time.Duration {
	return min(s.Dissemination()/3, s.addPerNode(0, 1200*time.Microsecond))
}

// MaxFollowDelay bounds the time for which a node does not follow an event of a burst: 1.55 s. Gossip exposes a fork in it.
func (s Schedule) MaxFollowDelay() time.Duration { return 2*s.AnnounceInterval() + s.Dissemination() }

// Feedback bounds the time from a verdict until every full node has it: 1.85 s.
func (s Schedule) Feedback() time.Duration { return s.VerdictBatch() + s.Dissemination() }

// TurnDelay staggers the nodes that could carry the same item, so that most of them see it in another's event
// before their own turn. Each turn has twice as many ranks as the one before.
func (s Schedule) TurnDelay(rank int) time.Duration {
	return s.Dissemination() * time.Duration(bits.Len(uint(rank))) / 2
}

// ProgressCredit is the time by which one deadline event or witness shortens a stall.
func (s Schedule) ProgressCredit() time.Duration { return layerCredit / time.Duration(s.FullNodeCount) }

// WaveTimeout is the time for which a witness of a wave waits for another's. It grows with the wave.
func (s Schedule) WaveTimeout(wave int) time.Duration {
	return s.Dissemination() * time.Duration(2+wave) / 2
}

// EstimateDelay is the time for which an estimate waits for those of leaderCount better-ranked creators.
// Only the first few get a turn, so the delay does not grow with the number of leaders that stop.
func (s Schedule) EstimateDelay(wave, leaderCount int) time.Duration {
	return time.Duration(min(leaderCount, minLeaderCount+wave)) * s.WaveTimeout(wave)
}
