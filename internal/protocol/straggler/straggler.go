// Package straggler decides for which unresolved updates a closed round still waits. It has no clock and no I/O.
//
// A round waits for an update while it is arriving, and never asks why it has stopped. A node refuses an update that has stalled
// as unavailable, and abandons it only once a quorum has refused it. So no single honest node, and no side of a partition, ends
// the wait. An update that is abandoned or not awaited is still fetched, audited and accepted. See journal/waiting-for-updates.md.
package straggler

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// Supply is what a full node observes of one update.
type Supply uint8

const (
	// SupplyNone says that the update is not timely, or is resolved.
	SupplyNone Supply = iota
	// SupplyQueued says that the node's own link or audit is the limit.
	SupplyQueued
	// SupplyUnseen is SupplyQueued for an update of which no holder is known to have anything, although first copies precede the
	// backlog. Its timeout runs, but it stalls only after the backlog.
	SupplyUnseen
	// SupplyLacking says that the node has room for a chunk that no reliable holder offers.
	SupplyLacking
	// SupplyKeyless says that the node lacks the key, and that SupplyLacking does not apply. No backoff shortens the wait for a key.
	SupplyKeyless
	// SupplyComplete says that the node lacks nothing, and waits for the verdicts of others.
	SupplyComplete
	// SupplyDisputed is SupplyComplete with refusals from f+1 nodes or from this one, and so from an honest one.
	SupplyDisputed
)

// isIncomplete reports whether the node has yet to receive or audit something of the update.
func (s Supply) isIncomplete() bool {
	return s == SupplyQueued || s == SupplyUnseen || s == SupplyLacking || s == SupplyKeyless
}

// State is how far the wait for one update has come.
//
//	To         From               When
//	Stalled    Arriving, Resumed  it has been idle for its timeout
//	Resumed    Stalled            it makes progress, or its refusals resume
//	Abandoned  Stalled            a quorum has refused it, and no update is Arriving
//
// A Resumed update holds the round, but unlike an Arriving one it keeps no other from being refused and abandoned. Otherwise
// faulty labs could add one timeout each by resuming in turn.
type State uint8

// The states. Abandoned is final.
const (
	Arriving State = iota
	Stalled
	Resumed
	Abandoned
)

// Rule holds the parameters of one round.
type Rule struct {
	// Timeout is the setting straggler_timeout. LongTimeout replaces a shorter one for SupplyComplete, since substitutes start rank
	// by rank, and in a round that its last header has closed before the deadline.
	Timeout, LongTimeout time.Duration
	// MaxHoldTime is the time for which an update may hold a round with SupplyLacking without starting a backoff.
	MaxHoldTime time.Duration
	// BackoffTimeout replaces Timeout for SupplyLacking in a backoff, after the deadline. It also bounds the time of such a hold.
	BackoffTimeout time.Duration
	// Weights has the weight of each participant. Thresholds count weight, because the bound on faulty labs does.
	Weights []int
	Quorum  int
	// FragmentCount is the number of rounds in a cycle.
	FragmentCount int
	// IsSaturated says that the node's CPU lags. That delays keys and offers, so the time counts towards no MaxHoldTime.
	IsSaturated bool
}

type wait struct {
	state       State
	supply      Supply
	isInBackoff bool
	// restartTime is what AddRestart has added to BackoffTimeout, or 0.
	restartTime time.Duration
	// isRefused says that a quorum has refused the update. Other nodes may then have cut, and the vote waits for this one.
	isRefused bool
	// hasOwnRefusal says that ListRefusable has returned the update. refusalsIdleFor is the time since then for which refusalCount has not risen.
	hasOwnRefusal   bool
	refusalCount    int
	refusalsIdleFor time.Duration
	// hasProgressed says that the next Advance starts idleFor again.
	hasProgressed bool
	// idleFor is the time since the last progress, without that of SupplyQueued.
	idleFor time.Duration
	// heldFor is the time of SupplyLacking after the deadline and outside a stall, while the node had most of the weight. undecidedFor is that
	// of SupplyComplete and SupplyDisputed since another update was last resolved.
	heldFor, undecidedFor time.Duration
}

// Round holds the waits of one round. The caller may change Rule between calls.
type Round struct {
	Rule
	waits []wait // by participant
	// minorityFor is the time since most of the weight was idle. The fault is then more likely this node's or the network's.
	minorityFor time.Duration
}

// NewRound returns a Round in which the updates of all participants are Arriving.
func NewRound(rule Rule) *Round {
	return &Round{Rule: rule, waits: make([]wait, len(rule.Weights)), minorityFor: rule.Timeout}
}

// GetState returns the State of participant's update.
func (r *Round) GetState(participant genesis.Participant) State { return r.waits[participant].state }

// AddProgress says that the key, or more of participant's update, has arrived at some holder.
func (r *Round) AddProgress(participant genesis.Participant) {
	r.waits[participant].hasProgressed = true
}

// StopAwaiting says that participant is in a backoff.
func (r *Round) StopAwaiting(participant genesis.Participant) {
	r.waits[participant].isInBackoff = true
}

// hasTimedOut reports whether the time for which the round waits for an update has elapsed.
func (r *Round) hasTimedOut(w *wait, isPastDeadline bool) bool {
	switch {
	case w.isInBackoff && isPastDeadline && w.supply == SupplyLacking:
		return max(w.idleFor, w.heldFor-w.restartTime) >= r.BackoffTimeout
	case !w.isInBackoff && !w.isRefused && (!isPastDeadline || w.supply == SupplyComplete):
		return w.idleFor >= max(r.Timeout, r.LongTimeout)
	}
	return w.idleFor >= r.Timeout
}

// Advance takes the Supply of every participant's update in the last interval of a closed round.
func (r *Round) Advance(interval time.Duration, isPastDeadline bool, supplies []Supply) {
	totalWeight, incompleteWeight, idleWeight, idleTimeout := 0, 0, 0, r.Timeout
	if !isPastDeadline {
		// With a shorter one, the updates whose audit waits for a keyless one would keep that from ever stalling.
		idleTimeout = max(r.Timeout, r.LongTimeout)
	}
	isResolving := false
	for index, supply := range supplies {
		isResolving = isResolving || supply == SupplyNone && r.waits[index].supply != SupplyNone
	}
	for index, supply := range supplies {
		w := &r.waits[index]
		totalWeight += r.Weights[index]
		if w.hasOwnRefusal {
			w.refusalsIdleFor += interval
		}
		// Slower nodes give their verdicts update by update, and this one's turn is yet to come.
		if isResolving {
			w.hasProgressed, w.undecidedFor = w.hasProgressed || supply == SupplyComplete, 0
		}
		// In a backoff only the node's own download counts as progress, because faulty nodes can feign that of others.
		hasProgressed := w.hasProgressed && (!w.isInBackoff || supply.isIncomplete())
		// A node that has waited for verdicts gets a whole timeout to relay or serve what others lack.
		if hasProgressed || w.supply == SupplyComplete && supply != SupplyComplete {
			// Progress does not shorten the setup time of AddRestart.
			w.idleFor = min(w.idleFor+interval, 0)
		} else if supply != SupplyQueued && supply != SupplyNone {
			w.idleFor += interval
		}
		if w.supply, w.hasProgressed = supply, false; supply.isIncomplete() {
			incompleteWeight += r.Weights[index]
		}
		if supply != SupplyNone && w.idleFor >= idleTimeout && !w.isInBackoff {
			idleWeight += r.Weights[index]
		}
	}
	if r.minorityFor += interval; 2*idleWeight > totalWeight {
		r.minorityFor = 0
	}
	for index := range r.waits {
		w := &r.waits[index]
		if isPastDeadline && (!r.IsSaturated || w.isInBackoff) && 2*incompleteWeight <= totalWeight {
			switch w.supply {
			case SupplyLacking:
				// A stalled update holds no round, unless this node is cut off.
				if w.state != Stalled {
					w.heldFor += interval
				}
			case SupplyComplete, SupplyDisputed:
				w.undecidedFor += interval
			}
		}
		switch isStalled := r.minorityFor >= r.Timeout && r.hasTimedOut(w, isPastDeadline); {
		case w.state == Abandoned || w.supply == SupplyNone || w.supply == SupplyUnseen && isStalled:
		case isStalled:
			w.state = Stalled
		case w.state == Stalled:
			w.state = Resumed
		}
	}
}

// ListRefusable returns the updates that have stalled, or none while the node is still receiving another.
// So the refusals share an event with the node's last verdicts.
func (r *Round) ListRefusable() (refusable []genesis.Participant) {
	for index, w := range r.waits {
		if w.state == Arriving && w.supply.isIncomplete() {
			return nil
		}
		if w.state == Stalled && w.supply != SupplyNone {
			refusable = append(refusable, genesis.Participant(index))
		}
	}
	for _, participant := range refusable {
		r.waits[participant].hasOwnRefusal = true
	}
	return refusable
}

// setRefusalCount restarts the timeout if refusals resume after a pause without a quorum. They may come from the other side of a
// partition that has just healed, where each side lacked what the other has.
func (r *Round) setRefusalCount(w *wait, count int) {
	if count > w.refusalCount {
		if w.state == Stalled && !w.isRefused && w.refusalsIdleFor >= r.Timeout {
			w.state, w.idleFor = Resumed, 0
		}
		w.refusalsIdleFor = 0
	}
	w.refusalCount, w.isRefused = count, count >= r.Quorum
}

// Abandon ends the wait for those of unresolved that have stalled and that a quorum has refused, and returns them.
func (r *Round) Abandon(unresolved []genesis.Participant, countRefusals func(genesis.Participant) int) (abandoned []genesis.Participant) {
	for _, participant := range unresolved {
		r.setRefusalCount(&r.waits[participant], countRefusals(participant))
	}
	for _, participant := range unresolved {
		switch w := r.waits[participant]; {
		case w.state == Arriving:
			return nil
		case w.state == Stalled && w.isRefused:
			abandoned = append(abandoned, participant)
		}
	}
	for _, participant := range abandoned {
		r.waits[participant].state = Abandoned
	}
	return abandoned
}
