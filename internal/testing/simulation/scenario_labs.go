package simulation

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/adversary"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// training is a lab's work on the update of a round.
type training struct {
	round uint64
	// endTime applies if the publish time counts from the opening.
	endTime    time.Duration
	hasStarted bool
}

// driveLab is the trainer of a scenario's node, with its lab adversaries.
func (r *scenarioRun) driveLab(n *node, event replica.Event) {
	switch round := event.Round; {
	case event.Kind == replica.EventOpen && r.scenario.IncludesRound(round):
		// The trainer outlives a restart of its node, which opens the round again.
		if own := &r.trainings[n.id]; own.round != round {
			*own = training{round: round, endTime: n.Now() + r.scenario.GetPublishTime(int(n.id), round).Delay}
			r.addEntry(history.Entry{Kind: history.KindWaiting, Node: int(n.id)})
		}
		r.startTraining(n, round)
	case event.Kind == replica.EventDecision && slices.Contains(event.Decision.Table.Accepted(), n.id):
		if n.attacks.StartAttack(round, scenario.AdversaryEquivocateAfterAccept) != nil {
			header := n.signWithoutNode(round, false)
			r.recordEvent(n, replica.Event{Kind: replica.EventPublish, Round: round, Header: &header})
			n.host.After(0, func() { n.SendHeader(header) })
		}
	}
}

// startTraining waits for a current node, as the real trainers do.
func (r *scenarioRun) startTraining(n *node, round uint64) {
	own := &r.trainings[n.id]
	if own.round != round {
		return
	}
	if !own.hasStarted && r.scenario.IsHonest(int(n.id), round) && !n.getStatus().IsCurrent {
		n.host.After(publishRetryInterval, func() { r.startTraining(n, round) })
		return
	}
	own.hasStarted = true
	n.host.RunSerially(func() {
		r.addEntry(history.Entry{Kind: history.KindTraining, Node: int(n.id)})
		r.addEntry(history.Entry{Kind: history.KindTrained, Node: int(n.id), Round: round})
	})
	r.schedulePublish(n, round)
}

func (r *scenarioRun) schedulePublish(n *node, round uint64) {
	s, schedule := r.scenario, r.scenario.GetPublishTime(int(n.id), round)
	publishAfterDelay := func() { n.host.After(schedule.Delay, func() { r.publishUpdate(n, round) }) }
	switch {
	case schedule.Skip:
	case n.attacks.StartAttack(round, scenario.AdversaryLate) != nil:
		n.runBeforeDeadline(func() time.Duration { return 0 }, func() {
			n.host.After(s.GetLateDelay(), func() { r.publishUpdate(n, round) })
		})
	case schedule.IsAdvised:
		reportAdvice := sync.OnceFunc(func() {
			n.host.RunSerially(func() { r.addEntry(history.Entry{Kind: history.KindAdvice, Node: int(n.id), Round: round}) })
		})
		n.runBeforeDeadline(func() time.Duration {
			status := n.getStatus()
			if history.HasAdvice(status, round) {
				reportAdvice()
			}
			return status.PublishLead
		}, publishAfterDelay)
	case schedule.BeforeDeadline != 0:
		n.runBeforeDeadline(func() time.Duration { return schedule.BeforeDeadline }, publishAfterDelay)
	default:
		n.host.After(max(r.trainings[n.id].endTime-n.Now(), 0), func() { r.publishUpdate(n, round) })
	}
}

func (r *scenarioRun) publishUpdate(n *node, round uint64) {
	if r.scenario.HasAdversary(int(n.id), round, adversary.SelfSigningKinds...) {
		r.publishWithoutNode(n, round)
		return
	}
	n.publish(round, r.chooseQuality(n, round), func(err error) {
		if errors.Is(err, replica.ErrLate) {
			n.host.RunSerially(func() {
				r.addEntry(history.Entry{Kind: history.KindRefusal, Node: int(n.id), Round: round, Error: api.CodeLate})
			})
		}
	})
}

// chooseQuality has every attack on an update's values refused. Real nodes accept most of them, which is the easier case for the protocol.
func (r *scenarioRun) chooseQuality(n *node, round uint64) quality {
	for _, kind := range scenario.LabAdversaryKinds {
		isDeliveryAttack := slices.Contains(adversary.TransferKinds, kind) || kind == scenario.AdversaryEquivocateAfterAccept || kind == scenario.AdversaryLate
		if isDeliveryAttack || n.attacks.StartAttack(round, kind) == nil {
			continue
		}
		switch kind {
		case "borderline":
			return qualityBorderline
		case scenario.AdversaryMalformed:
			return qualityMalformedPiece
		case scenario.AdversaryStaleBase, "copy", "replay":
			return qualityMalformed
		}
		return qualityPoisoned
	}
	return qualityGood
}

// publishWithoutNode is adversary.Lab.Publish, without bytes.
func (r *scenarioRun) publishWithoutNode(n *node, round uint64) {
	if !n.replica.HasOpenPayloads(round) {
		// After a start, the payloads open later than the round.
		if n.storage.head.GetDecidedRound() < round {
			n.host.After(publishRetryInterval, func() { r.publishWithoutNode(n, round) })
		}
		return
	}
	groups := [][]genesis.Participant{nil}
	if equivocator := n.attacks.StartAttack(round, scenario.AdversaryEquivocate); equivocator != nil {
		groups = adversary.SplitFullNodes(n.storage.GetConfig(round), n.id, round, equivocator.Shares)
	}
	variants := new(adversary.Variants)
	n.attacks.FindVariant = variants.FindVariant
	for _, peers := range groups {
		header := n.signWithoutNode(round, false)
		own := r.findPayload(getPayloadID(header))
		own.quality = r.chooseQuality(n, round)
		n.chunks.storeOwn(own.ID, func() {
			n.host.RunSerially(func() { r.recordEvent(n, replica.Event{Kind: replica.EventPublish, Round: round, Header: &header}) })
			variants.Release(n, header, own.Key, peers)
		})
	}
}

// SendHeader implements adversary.Releaser.
func (n *node) SendHeader(header certificate.Header, fullNodes ...genesis.Participant) {
	n.attacks.Headers.Add(header, fullNodes...)
}

// ReleasePayload implements adversary.Releaser.
func (n *node) ReleasePayload(round uint64, key dispersal.Key) {
	n.replica.ReleasePayload(n.Now(), round, key)
}
