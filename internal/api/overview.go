package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/store"
)

// maxOverviewEvidence is the number of the newest evidence documents that an overview lists.
const maxOverviewEvidence = 200

func init() {
	registerRoute("GET /page/overview", (*Server).getOverview)
}

// overview is all that the status page shows. It is private to the page, so it is not under /v1.
type overview struct {
	Status        Status                      `json:"status"`
	NetworkName   string                      `json:"network_name"`
	Period        float64                     `json:"round_period_seconds"`
	Members       []memberSummary             `json:"members"`
	Timelines     []timelineEntry             `json:"timelines"`
	History       []historyEntry              `json:"history"`
	Neighbors     []node.Neighbor             `json:"neighbors"`
	Traffic       trafficSummary              `json:"traffic"`
	Evidence      []evidenceEntry             `json:"evidence"`
	Round         uint64                      `json:"round"`
	Decisions     []certificate.DecisionEntry `json:"decisions"`               // of Round; null until it is decided
	IsPaused      bool                        `json:"is_paused"`               // in Round
	VotingOnly    []genesis.Participant       `json:"voting_only"`             // the members with weight 0 in Round
	Contributions []model.Contribution        `json:"contributions,omitempty"` // of Round, while the node keeps its aggregate
	// Unpaid and Joining list the labs whose accepted update earned no credit in Round, or did not enter its aggregate.
	Unpaid  []genesis.Participant `json:"unpaid,omitempty"`
	Joining []genesis.Participant `json:"joining,omitempty"`
	// Notes holds the ledger's notes of Round.
	Notes map[genesis.Participant]string `json:"notes,omitempty"`
	// Effect is a sentence if the updates of Round are not in the latest model.
	Effect string          `json:"effect,omitempty"`
	Graph  *node.RoundView `json:"graph"`
	Run    runOverview     `json:"run"`
}

type memberSummary struct {
	Name    string `json:"name"`
	Full    bool   `json:"full,omitempty"`
	Removed bool   `json:"removed,omitempty"`
	// Activity is a key of ACTIVITIES in page/run.js.
	Activity string `json:"activity"`
}

// timelineEntry gives the steps that the node observed, in seconds since the round opened.
type timelineEntry struct {
	Round uint64             `json:"round"`
	Steps map[string]float64 `json:"steps"`
	Age   float64            `json:"age_seconds"`
}

type trafficSummary struct {
	PayloadReceived uint64 `json:"payload_received"`
	PayloadSent     uint64 `json:"payload_sent"`
	ControlReceived uint64 `json:"control_received"`
	ControlSent     uint64 `json:"control_sent"`
}

type evidenceEntry struct {
	Participant genesis.Participant `json:"participant"`
	Round       uint64              `json:"round"`
	IsFork      bool                `json:"is_fork"`
}

// getOverview takes the query parameter round, which defaults to the last decided one, and lab, which defaults to the own.
func (s *Server) getOverview(w http.ResponseWriter, r *http.Request) error {
	current := s.node.GetRoundContext()
	config := current.Config
	result := overview{
		Status: s.buildStatus(r.Context()), NetworkName: config.Name, Period: s.node.GetStatus().Period.Seconds(),
		History: s.collectHistory(), Neighbors: s.node.ListNeighbors(), Traffic: trafficSummary(s.traffic.observe(s.node.GetTraffic())),
	}
	for participant, member := range config.Members {
		result.Members = append(result.Members, memberSummary{member.Name, member.Full, member.Removed, describeActivity(member, genesis.Participant(participant), current)})
	}
	for _, timeline := range s.node.GetTimelines() {
		result.Timelines = append(result.Timelines, summarizeTimeline(timeline))
	}
	evidence, err := s.node.ListEvidence()
	if err != nil {
		return err
	}
	for _, document := range evidence[max(0, len(evidence)-maxOverviewEvidence):] {
		result.Evidence = append(result.Evidence, evidenceEntry{document.Participant, document.Round, len(document.Events) > 0})
	}

	self := cmp.Or(result.Status.Participant, new(genesis.Participant))
	lab, err := parseInteger("lab", cmp.Or(r.URL.Query().Get("lab"), fmt.Sprint(*self)), 16)
	if err != nil {
		return err
	}
	result.Run = s.summarizeRun(result.Status.FinalizedRound, genesis.Participant(lab))

	result.Round = max(result.Status.DecidedRound, 1)
	if text := r.URL.Query().Get("round"); text != "" {
		if result.Round, err = parseInteger("round", text, 63); err != nil {
			return err
		}
	}
	if record, err := s.node.GetRound(result.Round); err == nil {
		config = record.Config
		result.Decisions, result.IsPaused = listDecisions(record), ledger.IsPausedRound(config, record.Decision.Table)
		result.Contributions, _ = s.node.ListContributions(result.Round)
		result.Effect = s.describeEffect(record)
		result.addLedgerEntries(record)
	} else if !errors.Is(err, node.ErrNotFound) && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrLost) {
		return err
	}
	for participant, member := range config.Members {
		if member.GetWeight() == 0 {
			result.VotingOnly = append(result.VotingOnly, genesis.Participant(participant))
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), inspectionTimeout)
	defer cancel()
	if result.Graph, err = s.node.GetRoundView(ctx, result.Round); err != nil && ctx.Err() == nil {
		return err
	}
	setCurrentHeader(w, result.Status.Current)
	return writeJSON(w, result)
}

func describeActivity(member genesis.Member, participant genesis.Participant, round certificate.RoundContext) string {
	switch {
	case member.Removed:
		return "removed"
	case round.Bans.IsBanned(participant, round.Round):
		return "banned"
	case member.GetWeight() == 0:
		return "voter"
	}
	return string(round.Activity.Get(participant).State())
}

func (o *overview) addLedgerEntries(record node.RoundRecord) {
	o.Notes = map[genesis.Participant]string{}
	for _, entry := range listLedgerEntries(record) {
		if entry.Note != "" {
			o.Notes[entry.Participant] = entry.Note
		}
		if entry.Reason == "" && entry.Credit == 0 {
			o.Unpaid = append(o.Unpaid, entry.Participant)
		} else if entry.Reason == "" && record.Decision.Statement.Activity.Get(entry.Participant).IsJoining {
			o.Joining = append(o.Joining, entry.Participant)
		}
	}
}

func listDecisions(record node.RoundRecord) []certificate.DecisionEntry {
	return certificate.NewRoundDocument(record.Config, nil, record.Decision, nil).Decisions
}

func summarizeTimeline(timeline node.Timeline) timelineEntry {
	entry := timelineEntry{Round: timeline.Round, Steps: map[string]float64{}, Age: time.Since(timeline.Open).Seconds()}
	for step, stepTime := range listSteps(timeline) {
		entry.Steps[step] = stepTime.Sub(timeline.Open).Seconds()
	}
	return entry
}

// roundTimes holds the durations of a finalized round, as far as the node has observed them.
type roundTimes struct {
	// SyncSeconds is nil on a light node, which does not see when other labs publish.
	SyncSeconds           *float64 `json:"sync_seconds,omitempty"`
	PublishToModelSeconds *float64 `json:"publish_to_model_seconds,omitempty"`
}

func computeRoundTimes(timeline node.Timeline, isFull bool) (times roundTimes) {
	if timeline.Model.IsZero() {
		return times
	}
	if isFull && !timeline.SyncStart.IsZero() {
		times.SyncSeconds = new(timeline.Model.Sub(timeline.SyncStart).Seconds())
	}
	if !timeline.Publish.IsZero() {
		times.PublishToModelSeconds = new(timeline.Model.Sub(timeline.Publish).Seconds())
	}
	return times
}

// listSteps returns the times of the steps that the node observed, by name.
func listSteps(timeline node.Timeline) map[string]time.Time {
	steps := map[string]time.Time{
		"publish": timeline.Publish, "deadline": timeline.Deadline, "cut": timeline.Cut, "decision": timeline.Decision, "model": timeline.Model,
	}
	maps.DeleteFunc(steps, func(_ string, stepTime time.Time) bool { return stepTime.IsZero() })
	return steps
}
