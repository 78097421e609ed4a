package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

const (
	maxTimelines = 256
	// minOverdueTime is added to a round's own allowances before the node reports a stall.
	minOverdueTime = 5 * time.Second
)

// snapshot is the event loop's state as other goroutines read it.
type snapshot struct {
	snapshotValues
	timelines  []Timeline
	superseded chan struct{}
}

type snapshotValues struct {
	status   Status
	hasModel bool
	// deadline is valid if isTimerRunning.
	deadline       time.Duration
	isTimerRunning bool
	// isAboutToSign is true while only catch-up or the signer's registration keeps the node from signing.
	isAboutToSign bool
	// expiryTime is when status.IsCurrent ceases to hold if the event loop does not run.
	expiryTime       time.Duration
	confirmationTime machine.Deadline
}

// publishSnapshot replaces the snapshot if it has changed.
func (n *Node) publishSnapshot() {
	values := n.buildSnapshotValues()
	previous := n.snapshot.Load()
	if previous != nil && previous.snapshotValues == values && !n.areTimelinesChanged {
		return
	}
	next := &snapshot{snapshotValues: values, superseded: make(chan struct{})}
	if previous != nil {
		next.timelines = previous.timelines
	}
	if n.areTimelinesChanged {
		next.timelines, n.areTimelinesChanged = slices.Clone(n.timelines), false
	}
	n.snapshot.Store(next)
	if previous != nil {
		close(previous.superseded)
		if reason := values.status.NotSigningReason; reason != previous.status.NotSigningReason && !values.isAboutToSign && reason != "" {
			n.logger.Warn("not signing", "round", values.status.Round, "reason", reason)
		}
		if values.status.Phase == PhaseStalled && previous.status.Phase != PhaseStalled {
			n.logger.Warn("round stalled", "round", values.status.Round, "reason", values.status.StallReason)
		}
	}
}

func (n *Node) buildSnapshotValues() snapshotValues {
	r := n.round
	values := snapshotValues{hasModel: n.hasModel, status: Status{
		Participant: n.identity.participant, Full: n.identity.isFull,
		Round: n.finalizedRound + 1, DecidedRound: n.head.DecidedRound(),
		FinalizedRound: n.finalizedRound, ModelHash: n.finalizedHash,
		NeighborCount: len(n.peers),
	}}
	status := &values.status
	status.Phase, status.StallReason = n.getPhase()
	n.describeSigning(&values)
	n.describeCurrency(&values)
	if r != nil && r.transfer != nil {
		status.PublishLead, status.UploadProblem = r.transfer.GetPublishLead(), r.transfer.DescribeUploadProblem()
	}
	if r != nil && !r.timer.HasPassed() {
		if values.deadline, values.isTimerRunning = r.timer.EstimateDeadline(); !values.isTimerRunning {
			status.TimeToDeadline = r.config.Settings.Period()
		}
	}
	return values
}

func (n *Node) describeSigning(values *snapshotValues) {
	r, status, refusal := n.round, &values.status, n.signer.GetRefusal()
	status.Published = n.signer.GetOwnHeader() != nil
	switch {
	case n.diskFailure != nil:
		status.NotSigningReason = status.StallReason
	case status.Phase == PhaseEnded:
	case refusal.Kind == signer.NotRefused:
		values.isAboutToSign = r == nil || !r.isSigning || n.head.CertifiedRound >= r.number
	default:
		status.NotSigningReason, values.isAboutToSign = refusal.Reason, refusal.Kind == signer.RefusedForNow
	}
	if refusal.Kind == signer.RefusedAsBanned {
		status.BannedThroughRound = n.head.Bans[n.identity.participant].LastRound
	}
}

// describeCurrency replaces a phase that presents the round as the network's, if that is not confirmed.
func (n *Node) describeCurrency(values *snapshotValues) {
	status := &values.status
	values.expiryTime, values.confirmationTime = n.catchUp.GetExpiryTime(), n.catchUp.GetConfirmationTime()
	status.IsCurrent = n.hasModel && n.diskFailure == nil && n.catchUp.IsCurrent(n.finalizedRound)
	if !status.IsCurrent && status.Phase != PhaseStalled && status.Phase != PhaseCatchingUp {
		if status.Phase != PhaseWaitingForQuorum || !values.isAboutToSign {
			status.Phase = PhaseCatchingUp
		}
		status.StallReason = n.catchUp.ExplainState()
	}
	if conflict := n.catchUp.GetConflict(); conflict != nil {
		status.Conflict = conflict.String()
		if status.StallReason != "" {
			status.StallReason = status.Conflict + "; " + status.StallReason
		}
	}
}

// getIdlePhase returns the phase of a network that accepts no updates.
func getIdlePhase(config *genesis.Config) Phase {
	if config.Settings.State == genesis.Ended {
		return PhaseEnded
	}
	return PhasePaused
}

func (n *Node) getPhase() (Phase, string) {
	r, head := n.round, n.head
	switch {
	case n.diskFailure != nil:
		return PhaseStalled, "a disk operation failed: " + n.diskFailure.Error()
	case !n.identity.isMember:
		return PhaseCatchingUp, fmt.Sprintf("the key is not in the roster of round %d; waiting for a roster change", head.CertifiedRound+1)
	case !n.hasModel:
		return PhaseCatchingUp, "loading a certified checkpoint"
	case r == nil && head.Config.Settings.State == genesis.Ended && n.finalizedRound == head.CertifiedRound:
		return PhaseEnded, ""
	case r == nil:
		return PhaseCatchingUp, fmt.Sprintf("fetching the models of rounds %d to %d", n.finalizedRound+1, head.CertifiedRound)
	case n.isOverdue(r, n.now()):
		return PhaseStalled, n.explainStall(r)
	case r.decision != nil:
		return PhaseAggregating, ""
	case r.config.Settings.State == genesis.Paused:
		return PhasePaused, ""
	case r.timer.HasPassed():
		return PhaseDeciding, ""
	}
	if _, isRunning := r.timer.EstimateDeadline(); !isRunning {
		return PhaseWaitingForQuorum, n.explainStall(r)
	}
	return PhaseOpen, ""
}

// isOverdue reports whether r has lasted longer than its grace period and its vote should take.
func (n *Node) isOverdue(r *round, now time.Duration) bool {
	passTime, hasPassed := r.timer.GetPassTime()
	return hasPassed && now-max(passTime, n.catchUp.GetGrowthTime()) > timing.New(r.config).OverdueDelay()
}

func (n *Node) explainStall(r *round) string {
	total, quorum := len(r.config.FullNodes), r.config.Quorum()
	switch {
	case r.isLastAsMember:
		return fmt.Sprintf("the change of round %d takes this key out of the roster", r.number)
	case len(n.peers) == 0:
		return "no full node is connected; check the network, the addresses in the roster, and that the lab was not removed"
	case n.head.CertifiedRound >= r.number:
		return fmt.Sprintf("the model of round %d is certified, but no peer has supplied its aggregate", r.number)
	case r.protocol == nil && !r.timer.HasPassed():
		return fmt.Sprintf("fewer than %d of %d full nodes are online", quorum, total)
	case r.protocol == nil:
		return fmt.Sprintf("no full node reports the certificates of round %d, which need %d of %d full nodes", r.number, quorum, total)
	case !r.timer.HasPassed():
		return fmt.Sprintf("%d of %d full nodes are online, and the quorum is %d", r.onlineCount, total, quorum)
	case r.decision != nil:
		return n.aggregation.Status().Explain(r.config)
	}
	status := r.protocol.Consensus().Status()
	count, step := status.DeadlineCount, "passed the deadline"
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
	if count >= quorum {
		return fmt.Sprintf("a quorum is active, but the round is still in phase %s; the network or this machine is overloaded", status.Phase)
	}
	return fmt.Sprintf("%d of %d full nodes are known to have %s, and the quorum is %d", count, total, step, quorum)
}

// emit reports a step to the observer and records it in the round's timeline.
func (n *Node) emit(event Event) {
	event.Time = time.Now()
	if n.options.Observer != nil {
		n.options.Observer(event)
	}
	index := slices.IndexFunc(n.timelines, func(timeline Timeline) bool { return timeline.Round == event.Round })
	if index < 0 && event.Kind != EventOpen {
		return
	}
	if index < 0 {
		n.timelines = append(n.timelines[max(len(n.timelines)+1-maxTimelines, 0):], Timeline{Round: event.Round})
		index = len(n.timelines) - 1
	}
	timeline := &n.timelines[index]
	*[...]*time.Time{
		EventOpen: &timeline.Open, EventPublish: &timeline.Publish, EventDeadline: &timeline.Deadline,
		EventCut: &timeline.Cut, EventDecision: &timeline.Decision, EventModel: &timeline.Model,
	}[event.Kind] = event.Time
	timeline.EventCount = max(timeline.EventCount, event.EventCount)
	n.areTimelinesChanged = true
}

// Status returns the current state. It does not block.
func (n *Node) Status() Status {
	current := n.snapshot.Load()
	status := current.status
	if status.IsCurrent && !n.isCurrent(current) {
		status.IsCurrent = false
		status.Phase, status.StallReason = PhaseCatchingUp, "the process was suspended or is overloaded"
	}
	if current.isTimerRunning {
		status.TimeToDeadline = max(current.deadline-n.now(), 0)
	}
	return status
}

// Timelines returns the timelines of the most recent rounds, oldest first.
func (n *Node) Timelines() []Timeline { return slices.Clone(n.snapshot.Load().timelines) }

func (n *Node) waitForSnapshot(ctx context.Context, isDone func(*snapshot) bool) (*snapshot, error) {
	for {
		current := n.snapshot.Load()
		if isDone(current) {
			return current, nil
		}
		select {
		case <-current.superseded:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-n.ctx.Done():
			return nil, ErrClosed
		}
	}
}
