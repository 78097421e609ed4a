package node

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
)

const maxTimelines = 256

// recorder holds what the event loop remembers of the replica's events.
type recorder struct {
	timelines           []Timeline
	areTimelinesChanged bool
	roundViews          []*RoundView
	// publishedPieces belong to the next EventPublish.
	publishedPieces [][]byte
}

func (l *loop) recordEvents(events []replica.Event) {
	n := l.node
	for _, step := range events {
		if step.Kind == replica.EventDrained {
			n.storeExplanations(step.Round, step.Consensus)
			n.recordSilence(step.Consensus.GetGraph())
			continue
		}
		event := Event{
			Kind: step.Kind, Round: step.Round, Time: time.Now(), TimeLeft: step.TimeLeft,
			Header: step.Header, Decision: step.Decision, ModelHash: step.ModelHash,
		}
		if step.Kind == EventPublish {
			event.Pieces = machine.Take(&l.publishedPieces)
		}
		if step.Consensus != nil {
			event.EventCount = len(step.Consensus.GetGraph().GetEvents())
			l.roundViews = appendBounded(l.roundViews, buildRoundView(step.Consensus), maxRoundViews)
		}
		if n.options.Observer != nil {
			n.options.Observer(event)
		}
		if step.Kind <= EventModel {
			l.updateTimeline(event, step.LastHeaderAt)
		}
	}
}

func appendBounded[T any](list []T, value T, maxLength int) []T {
	return append(list[max(len(list)+1-maxLength, 0):], value)
}

// updateTimeline ignores the rounds that the node has not opened.
func (l *loop) updateTimeline(event Event, lastHeaderAt machine.Deadline) {
	index := slices.IndexFunc(l.timelines, func(timeline Timeline) bool { return timeline.Round == event.Round })
	if index < 0 && event.Kind != EventOpen {
		return
	}
	if index < 0 {
		l.timelines = appendBounded(l.timelines, Timeline{Round: event.Round}, maxTimelines)
		index = len(l.timelines) - 1
	}
	timeline := &l.timelines[index]
	*[...]*time.Time{
		EventOpen: &timeline.Open, EventPublish: &timeline.Publish, EventDeadline: &timeline.Deadline,
		EventCut: &timeline.Cut, EventDecision: &timeline.Decision, EventModel: &timeline.Model,
	}[event.Kind] = event.Time
	if l.areTimelinesChanged = true; event.Kind != EventDecision {
		return
	}
	n, config, table := l.node, l.storage.GetConfig(event.Round), event.Decision.Table
	timeline.EventCount, timeline.SyncStart = event.EventCount, timeline.Publish
	if hasMissingLab(config, table) {
		timeline.SyncStart = timeline.Deadline
	} else if at, isSet := lastHeaderAt.Get(); isSet && n.startTime.Add(at).After(timeline.Publish) {
		timeline.SyncStart = n.startTime.Add(at)
	}
	// A node that resumes a round after a restart, or adopts it while catching up, has not seen the sync begin.
	if !config.AcceptsUpdates() || timeline.Publish.IsZero() && (index == 0 || timeline.Cut.IsZero() && timeline.Deadline.IsZero()) {
		timeline.SyncStart = time.Time{}
	}
	if activity := event.Decision.Statement.Activity; config.AcceptsUpdates() && !model.MovesModel(config, activity, table) {
		acceptedCount, acceptedWeight := activity.CountEntries(config, table, certificate.Accept)
		n.logger.Warn("too few updates are accepted to move the model",
			"round", event.Round, "accepted", acceptedCount, "required", model.GetMinUpdateCount(config, activity),
			"accepted_weight", acceptedWeight, "required_weight", model.GetMinWeight(config, activity))
	}
}

func hasMissingLab(config *genesis.Config, table certificate.Table) bool {
	for participant, value := range table {
		if value.Kind == certificate.Missing && config.Weight(genesis.Participant(participant)) > 0 {
			return true
		}
	}
	return false
}
