package replica

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// GetNextTick returns when Ready is next due without another input. It derives that from the state alone, so a value that
// one machine passes to another needs no further step to be acted on.
func (r *Replica) GetNextTick() time.Duration {
	if r.hasOwnWork() {
		return r.now
	}
	next := machine.At(r.nextMaintenance)
	schedule := func(m machine.Scheduled) {
		next.Merge(r.now, m.HasReady())
		next.Merge(m.GetNextTick())
	}
	schedule(r.relay)
	schedule(r.catchUp)
	schedule(r.dispersal)
	schedule(r.aggregation)
	schedule(r.keyShares)
	if r.unsavedSigner == nil {
		schedule(r.signer)
	}
	for _, round := range [...]*round{r.round, r.draining} {
		if round != nil && round.gossip != nil {
			schedule(round.gossip)
		}
	}
	if r.round != nil && r.round.state == stateOpen {
		deadline, isSet := r.round.deadline.Get()
		next.Merge(deadline+r.round.postponement, isSet)
	}
	at, _ := next.Get()
	return at
}

// hasOwnWork reports whether the condition of one of the replica's own steps holds.
func (r *Replica) hasOwnWork() bool {
	return r.isBehindStorage(r.storage.GetHead()) || r.chooseRoster() != r.roster.Config ||
		r.isRoundFinished() || r.mustDropRounds() || r.canOpenRound() || r.canRaisePermission() ||
		r.unsavedSigner != nil && r.diskFailure == nil
}

func (r *Replica) isRoundFinished() bool {
	return r.round != nil && (r.getFinalizedRound() >= r.round.Round || r.head.CertifiedRound > r.round.Round)
}

func (r *Replica) mustDropRounds() bool {
	if r.diskFailure != nil {
		return r.round != nil || r.draining != nil
	}
	return r.round != nil && r.signer.GetPermission() < r.round.permission
}

func (r *Replica) canOpenRound() bool {
	hasBaseModel := r.model != nil && r.model.Round == r.head.CertifiedRound
	return r.round == nil && r.diskFailure == nil && r.layoutError == nil && hasBaseModel && r.roster.IsMember && r.head.Config.Settings.State != genesis.Ended
}

func (r *Replica) canRaisePermission() bool {
	return r.round != nil && !r.round.isReplaying && r.diskFailure == nil && r.head.CertifiedRound < r.round.Round &&
		r.signer.GetPermission() > r.round.permission
}
