package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// TakeSnapshot returns the state as of the last Ready.
func (r *Replica) TakeSnapshot() Snapshot {
	snapshot := Snapshot{HasModel: r.model != nil, BlobAdmission: r.blobAdmission, status: Status{
		Participant: r.roster.Self, Full: r.roster.IsFull, NeighborCount: len(r.links.neighbors),
		Round: r.getFinalizedRound() + 1, DecidedRound: r.head.GetDecidedRound(), ModelHash: r.head.Config.Model.InitialHash,
		Period: timing.GetPeriod(r.head.Config, r.head.PeriodState), Checkpoint: r.aggregation.GetCheckpointProgress(),
	}}
	round, status := r.round, &snapshot.status
	if r.model != nil {
		status.FinalizedRound, status.ModelHash, status.FragmentHashes = r.model.Round, r.model.Hash, r.model.Fragments
	} else {
		status.FragmentHashes = r.head.Config.InitialFragmentHashes()
	}
	status.Phase, status.StallReason = r.getPhase()
	snapshot.IsWaitingForQuorum = status.Phase == PhaseWaitingForQuorum
	r.describeSigning(&snapshot)
	r.describeFreshness(&snapshot)
	if round != nil {
		status.PublishLead = r.getPublishLead()
	}
	if round != nil && round.transfer != nil {
		status.UploadProblem = round.transfer.DescribeUploadProblem()
		snapshot.IsUpdateStored = r.isUpdateStored()
	}
	if round != nil && round.state == stateOpen {
		status.TimeToDeadline = round.Period()
		snapshot.deadline = round.deadline
	}
	return snapshot
}

// getPublishLead returns Status.PublishLead.
func (r *Replica) getPublishLead() time.Duration {
	lead := r.round.estimatedLead
	if r.round.transfer != nil {
		lead = r.round.transfer.GetPublishLead()
	}
	schedule := r.timing.GetSchedule(r.round.Config, r.round.PeriodState)
	lead = min(lead+timing.GetDiskLead(r.storage.GetFsyncTime()), schedule.MaxPublishLead()) + schedule.HeaderSpread()
	return lead + r.getClockLead(lead)
}

// getClockLead returns what a doubtful deadline adds to lead. Until samples arrive it is half of the time to train: a trainer
// may read the advice only once, and one that polls it must not publish at once.
func (r *Replica) getClockLead(lead time.Duration) time.Duration {
	clock := r.catchUp.GetClock()
	if clock == nil {
		return 0
	}
	uncertainty, isKnown := clock.GetUncertainty(r.now)
	if deadline, _ := r.round.deadline.Get(); !isKnown {
		return max(uncertainty, (deadline-r.round.openedAt-lead)/2)
	}
	return uncertainty
}

// awaitsClockAfterDiskFailure reports whether the deadline may be late by the whole duration of a disk failure, which getClockLead
// does not cover. The failure has delayed the certificate from which the deadline derives, and no sample has corrected that yet.
func (r *Replica) awaitsClockAfterDiskFailure() bool {
	clock := r.catchUp.GetClock()
	if recoveredAt, isSet := r.diskRecoveredAt.Get(); !isSet || clock == nil || r.now >= recoveredAt+r.timing.CallTimeout {
		return false
	}
	_, isKnown := clock.GetUncertainty(r.now)
	return !isKnown
}

func (r *Replica) describeSigning(snapshot *Snapshot) {
	status, refusal := &snapshot.status, r.signer.GetRefusal()
	status.Published = r.signer.GetOwnHeader() != nil || r.publishedRound == status.Round
	switch {
	case r.diskFailure != nil:
		status.NotSigningReason = status.StallReason
	case status.Phase == PhaseEnded:
	case refusal.Kind == signer.NotRefused:
		snapshot.IsAboutToSign = r.round == nil || r.round.transfer == nil || r.head.CertifiedRound >= r.round.Round
	default:
		status.NotSigningReason, snapshot.IsAboutToSign = refusal.Reason, refusal.Kind == signer.RefusedForNow
	}
	if refusal.Kind == signer.RefusedAsBanned {
		status.BannedThroughRound = r.head.Bans[r.roster.Self].LastRound
	}
}

// describeFreshness replaces a phase that presents the round as the network's, if that is not confirmed.
func (r *Replica) describeFreshness(snapshot *Snapshot) {
	status := &snapshot.status
	snapshot.expiryTime, snapshot.ConfirmationTime = r.catchUp.GetExpiryTime(), r.catchUp.GetConfirmationTime()
	snapshot.IsRemovalConfirmed, snapshot.confirmedAt = r.catchUp.IsRemovalConfirmed(), r.catchUp.GetLastAgreementTime()
	status.IsCurrent = r.model != nil && r.diskFailure == nil && status.Phase != PhaseCatchingUp && r.catchUp.IsCurrent(r.model.Round) &&
		!r.awaitsClockAfterDiskFailure()
	if !status.IsCurrent && status.Phase != PhaseStalled && status.Phase != PhaseCatchingUp {
		if status.Phase != PhaseWaitingForQuorum || !snapshot.IsAboutToSign {
			status.Phase = PhaseCatchingUp
		}
		status.StallReason = r.catchUp.ExplainState()
	}
	// A WAL follows the model certificate of the round before it.
	if r.head.CertifiedRound+1 < r.initialWALRound && r.diskFailure == nil {
		status.IsCurrent, status.Phase = false, PhaseCatchingUp
		status.StallReason = fmt.Sprintf("rounds %d to %d of the archive are unreadable or damaged; retrying the disk and asking the peers",
			r.head.CertifiedRound+1, r.initialWALRound-1)
	}
	if conflict := r.catchUp.GetConflict(); conflict != nil {
		if status.Conflict = conflict.String(); status.StallReason != "" {
			status.StallReason = status.Conflict + "; " + status.StallReason
		}
	}
}

func (r *Replica) getPhase() (phase Phase, stallReason string) {
	round, head := r.round, &r.head
	switch {
	case r.diskFailure != nil:
		return PhaseStalled, "a disk operation failed: " + r.diskFailure.Error()
	case !r.roster.IsMember:
		return PhaseCatchingUp, fmt.Sprintf("the key is not in the roster of round %d; waiting for a roster change", head.CertifiedRound+1)
	case r.model == nil:
		return PhaseCatchingUp, "loading a certified checkpoint"
	case round == nil && head.Config.Settings.State == genesis.Ended && r.model.Round == head.CertifiedRound:
		return PhaseEnded, ""
	case round == nil && r.layoutError != nil:
		return PhaseCatchingUp, "repairing the archive, whose earlier decision determines the holders: " + r.layoutError.Error()
	case round == nil:
		return PhaseCatchingUp, fmt.Sprintf("fetching the models of rounds %d to %d", r.model.Round+1, head.CertifiedRound)
	case r.isOverdue() && !r.mayAwaitUploads():
		return PhaseStalled, r.explainStall()
	case round.state == stateDecided:
		return PhaseAggregating, ""
	case round.Config.Settings.State == genesis.Paused:
		return PhasePaused, ""
	case round.state > stateOpen:
		return PhaseDeciding, ""
	case !round.deadline.IsSet():
		return PhaseWaitingForQuorum, r.explainStall()
	}
	return PhaseOpen, ""
}

// mayAwaitUploads reports whether a round that has closed early is still within OverdueDelay of its deadline, until which it waits for uploads.
func (r *Replica) mayAwaitUploads() bool {
	deadline, isSet := r.round.deadline.Get()
	return r.round.state == stateDeadline && r.isClosed() && isSet && r.now-deadline <= r.getSchedule().OverdueDelay()
}

func (r *Replica) explainStall() string {
	round := r.round
	total, quorum := len(round.Config.FullNodes), round.Config.Quorum()
	switch {
	case round.isLastAsMember && len(r.links.neighbors) == 0:
		return fmt.Sprintf("the change of round %d takes this key out of the roster, and no peer has supplied that round's model", round.Round)
	case len(r.links.neighbors) == 0:
		return "no full node is connected; check the network, the addresses in the roster, and that the lab was not removed"
	case r.head.CertifiedRound >= round.Round:
		return fmt.Sprintf("the model of round %d is certified, but no peer has supplied its aggregate", round.Round)
	case round.consensus == nil && round.state == stateOpen:
		return fmt.Sprintf("fewer than %d of %d full nodes are online", quorum, total)
	case round.consensus == nil:
		return fmt.Sprintf("no full node reports the certificates of round %d, which need %d of %d full nodes", round.Round, quorum, total)
	case round.state == stateOpen:
		return fmt.Sprintf("%d of %d full nodes are online, and the quorum is %d", round.onlineCount, total, quorum)
	case round.state == stateDecided:
		return r.aggregation.GetStatus().Explain(round.Config)
	}
	status := round.consensus.GetStatus()
	count, step := findBlockingStep(status, quorum)
	if count >= quorum {
		return fmt.Sprintf("a quorum is active, but the round is still in phase %s; the network or this machine is overloaded", status.Phase)
	}
	return fmt.Sprintf("%d of %d full nodes are known to have %s, and the quorum is %d", count, total, step, quorum)
}

// findBlockingStep returns the step of the vote that needs a quorum next, and the number of nodes that have taken it.
func findBlockingStep(status consensus.Status, quorum int) (count int, step string) {
	if status.IsAwaitingMarkers {
		return status.MarkerCount, "ended the present step of the grace period"
	}
	count, step = status.DeadlineCount, "passed the deadline"
	switch status.Phase {
	case consensus.PhaseVoting:
		for layer, witnessCount := range status.WitnessCounts {
			if count, step = witnessCount, fmt.Sprintf("emitted a witness of layer %d", layer); count < quorum {
				break
			}
		}
	case consensus.PhaseDecided:
		count, step = status.SignatureCount, "signed the table"
	}
	return count, step
}

// ListAwaitedNodes returns the full nodes without which the round in progress cannot take its next step. It returns
// nil before the deadline, and on a light node, which sees only certificates.
func (r *Replica) ListAwaitedNodes() []genesis.Participant {
	round := r.round
	if round == nil || round.consensus == nil || round.state == stateOpen || r.head.CertifiedRound >= round.Round {
		return nil
	}
	if round.state < stateDecided {
		return round.consensus.ListAwaitedNodes()
	}
	signers := r.aggregation.GetStatus().Signers
	return slices.DeleteFunc(slices.Clone(round.Config.FullNodes), func(id genesis.Participant) bool { return slices.Contains(signers, id) })
}

// Confirm asks a quorum whether the node's history is complete. The result is Snapshot.ConfirmationTime.
func (r *Replica) Confirm(now time.Duration) { r.catchUp.Confirm(now) }
