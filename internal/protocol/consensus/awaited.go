package consensus

import (
	"math"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
)

// ListAwaitedNodes returns the full nodes that are not known to have taken the first step that lacks a quorum: the
// deadline event, a marker of the grace period, a layer's witness, or the signature of the table.
func (r *Round) ListAwaitedNodes() (awaited []genesis.Participant) {
	if r.grace.isAwaitingMarkers() {
		for creator, step := range r.grace.endedSteps {
			if step < r.grace.graceStep {
				awaited = append(awaited, r.config.FullNodes[creator])
			}
		}
		return awaited
	}
	for step := 1; ; step++ {
		awaited = nil
		signerCount := 0
		for creator, participant := range r.config.FullNodes {
			switch count := countSteps(r.graph.GetTip(genesis.Creator(creator))); {
			case count < step:
				awaited = append(awaited, participant)
			case count == math.MaxInt:
				signerCount++
			}
		}
		if signerCount >= r.config.Quorum() {
			return nil
		}
		if len(r.config.FullNodes)-len(awaited) < r.config.Quorum() {
			return awaited
		}
	}
}

// HasCut reports whether the node follows creator's cut.
func (r *Round) HasCut(creator genesis.Creator) bool { return r.followed[creator].GetLayerCount() > 0 }

// GetLag returns the lag of Load.
func (r *Round) GetLag() time.Duration { return r.Load.GetLag(r.now) }

// HasForks reports whether any creator is known to have forked in this round.
func (r *Round) HasForks() bool { return r.graph.GetForkerCount() > 0 }

func countSteps(tip *dag.Event) int {
	switch {
	case tip == nil:
		return 0
	case tip.HasSignedDecision():
		return math.MaxInt
	case tip.GetDeadlineEvent() == nil && tip.GetLayerCount() == 0:
		return 0
	}
	return 1 + tip.GetLayerCount()
}
