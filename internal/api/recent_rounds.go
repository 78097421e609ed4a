package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/node"
)

const (
	maxRecentRounds = 10
	// incompleteListTTL is the time for which a list with a read error is cached.
	incompleteListTTL  = time.Second
	unknownOutcomeText = "whose outcome is unknown"
)

// RecentRound is the decision on the node's own update in one round.
type RecentRound struct {
	// The key "round" occurs once in a Status, for scripts that search its text.
	Round   uint64 `json:"number"`
	Outcome string `json:"outcome"`
	Reason  string `json:"reason,omitempty"`
	// AcceptedCount counts the updates of all labs. With fewer than RequiredCount the model does not move.
	AcceptedCount int `json:"accepted_count"`
	RequiredCount int `json:"required_count"`
	// RejectedCount counts the updates of all labs that were published in time, and rejected.
	RejectedCount int `json:"rejected_count"`
	// ModelMoved is also false if a rollback or a skipped aggregate has discarded the updates, and until the model is certified.
	ModelMoved bool `json:"model_moved"`
	// UnmovedReason says why ModelMoved is false. It is empty while the round may still move the model.
	UnmovedReason string `json:"unmoved_reason,omitempty"`
	// Undone is true if a rollback has removed the round from the model.
	Undone bool `json:"undone,omitempty"`
	// ClipFactor is the share of the update's norm that the aggregate kept. Only the last finalized round has it.
	ClipFactor float64 `json:"clip_factor,omitempty"`
	// ClipWarning says why ClipFactor is below minClipFactor, if it is.
	ClipWarning string `json:"clip_warning,omitempty"`
	// Credit, Reputation and Note are those of the ledger. The first two are nil until the model is certified.
	Credit     *uint64  `json:"credit,omitempty"`
	Reputation *float64 `json:"reputation,omitempty"`
	Note       string   `json:"note,omitempty"`
	// IsJoining says that the lab did not count in the round's aggregate.
	IsJoining bool `json:"joining,omitempty"`
	// Lab is the lab's participant number in Round. A lab that was removed and added again has had two.
	Lab genesis.Participant `json:"lab"`
}

// IsUnpaid reports whether the round has accepted the update without credit.
func (r RecentRound) IsUnpaid() bool { return r.Reason == "" && r.Credit != nil && *r.Credit == 0 }

// findLastSettled returns the last of rounds whose credit is final, or nil.
func findLastSettled(rounds []RecentRound) *RecentRound {
	for _, round := range slices.Backward(rounds) {
		if round.Credit != nil {
			return &round
		}
	}
	return nil
}

// listLedgerEntries returns nil until the credit of the round is final.
func listLedgerEntries(record node.RoundRecord) []ledger.Entry {
	if !ledger.IsCreditFinal(record.Config, record.Model != nil) {
		return nil
	}
	return ledger.ListEntries(record.Config, certificate.NewRoundDocument(record.Config, nil, record.Decision, record.Model))
}

// recentRoundCache reads the archive only when the node has advanced, and on its own goroutine, so that a status
// request is cheap and answers while the disk is stalled.
type recentRoundCache struct {
	loads  singleflight.Group
	latest atomic.Pointer[recentRoundList]
}

type recentRoundList struct {
	// configRound is the FirstRound of the config in force. A rollback changes it before the node holds the model.
	decidedRound, finalizedRound, configRound uint64
	rounds                                    []RecentRound
	lastRollback                              rollbackStatus
	// expiresAt is zero unless a read has failed.
	expiresAt time.Time
}

type rollbackStatus struct {
	// rollback is nil if there is none. With isUnknown a later one may exist.
	rollback  *ledger.Rollback
	isUnknown bool
	// cancelled is the result of findCancelledRollback.
	cancelled *ledger.Rollback
}

// listRounds returns the rounds in ascending order, and the last rollback, which is nil if there certainly is none.
// If ctx ends first, it returns what still holds of an earlier list.
func (c *recentRoundCache) listRounds(ctx context.Context, n *node.Node, status node.Status) ([]RecentRound, *rollbackStatus) {
	configRound := n.GetConfig().FirstRound
	isCurrent := func(list *recentRoundList) bool {
		return list != nil && list.decidedRound >= status.DecidedRound && list.finalizedRound >= status.FinalizedRound && list.configRound >= configRound &&
			(list.expiresAt.IsZero() || time.Now().Before(list.expiresAt))
	}
	for !isCurrent(c.latest.Load()) && ctx.Err() == nil {
		loaded := c.loads.DoChan("", func() (any, error) {
			list := &recentRoundList{decidedRound: status.DecidedRound, finalizedRound: status.FinalizedRound, configRound: configRound, rounds: []RecentRound{}}
			rollbacks, err := n.ListRollbacks()
			isComplete := false
			if list.lastRollback.isUnknown = err != nil; err == nil {
				if list.rounds, isComplete = loadRecentRounds(n, status, rollbacks); len(rollbacks) > 0 {
					list.lastRollback.rollback = &rollbacks[len(rollbacks)-1]
				}
			}
			if list.lastRollback.cancelled, err = findCancelledRollback(n); !isComplete || err != nil {
				list.expiresAt = time.Now().Add(incompleteListTTL)
			}
			c.latest.Store(list)
			return nil, nil
		})
		select {
		case <-loaded:
		case <-ctx.Done():
		}
	}
	list := c.latest.Load()
	if list == nil {
		return []RecentRound{}, &rollbackStatus{isUnknown: true}
	}
	isOutdated := func(round RecentRound) bool {
		return round.Round <= status.FinalizedRound && !round.ModelMoved && round.UnmovedReason == ""
	}
	lastRollback := &rollbackStatus{list.lastRollback.rollback, list.lastRollback.isUnknown || !isCurrent(list), list.lastRollback.cancelled}
	if *lastRollback == (rollbackStatus{}) {
		lastRollback = nil
	}
	return slices.DeleteFunc(slices.Clone(list.rounds), isOutdated), lastRollback
}

// findCancelledRollback returns the last agreed rollback if the full nodes skipped its round, and the labs have trained fewer than
// maxRecentRounds rounds since.
func findCancelledRollback(n *node.Node) (*ledger.Rollback, error) {
	history, config := n.GetLedgerHistory(), n.GetConfig()
	for end, runningCount := max(n.GetStatus().Round, config.FirstRound), uint64(0); config.FirstRound > 1; end, config = config.FirstRound, history.GetConfig(config.FirstRound-1) {
		if config.Settings.State == genesis.Running {
			runningCount += end - config.FirstRound
		}
		if runningCount >= maxRecentRounds {
			break
		}
		if config.Rollback != nil {
			if outcome, err := history.GetRollbackOutcome(config.FirstRound-1, config.Rollback); outcome != ledger.RollbackSkipped {
				return nil, err
			}
			return &ledger.Rollback{AgreedRound: config.FirstRound - 1, TargetRound: config.Rollback.Round}, nil
		}
	}
	return nil, nil
}

// loadRecentRounds omits a round in which the lab could not publish, and one that the archive has to fetch again.
// isComplete is false if a later call with the same status may return more.
func loadRecentRounds(n *node.Node, status node.Status, rollbacks ledger.Rollbacks) (rounds []RecentRound, isComplete bool) {
	rounds, isComplete = []RecentRound{}, true
	for round, readCount := status.DecidedRound, 0; round > 0 && len(rounds) < maxRecentRounds && readCount < 4*maxRecentRounds; round-- {
		record, err := n.GetRound(round)
		if readCount++; err != nil || record.Model == nil && round <= status.FinalizedRound {
			isComplete = false
			continue
		}
		participant := n.FindParticipant(record.Config)
		if participant == nil || !record.Config.IsActive(*participant) || record.Config.Weight(*participant) == 0 || record.Config.Settings.State != genesis.Running {
			round = max(record.Config.FirstRound, 1)
			continue
		}
		table, activity := record.Decision.Table, record.Decision.Statement.Activity
		if ledger.IsPausedRound(record.Config, table) {
			continue
		}
		entry, reason := certificate.NewDecisionEntry(*participant, table[*participant]), explainUnmovedModel(n, record)
		isComplete = isComplete && !strings.Contains(reason, unknownOutcomeText)
		rounds = append(rounds, RecentRound{
			Lab: *participant, IsJoining: activity.Get(*participant).IsJoining, Round: round, Outcome: entry.Outcome, Reason: entry.Reason,
			AcceptedCount: len(table.Accepted()), RequiredCount: model.GetMinUpdateCount(record.Config, activity),
			RejectedCount: table.Count(certificate.Rejected),
			ModelMoved:    reason == "" && record.Model != nil, UnmovedReason: reason, Undone: rollbacks.FindUndoing(round) != nil,
		})
		for _, paid := range listLedgerEntries(record) {
			if last := &rounds[len(rounds)-1]; paid.Participant == *participant {
				last.Credit, last.Reputation, last.Note = new(paid.Credit), new(paid.Reputation), paid.Note
			}
		}
		if round == status.FinalizedRound {
			contributions, _ := n.ListContributions(round) // A node that has loaded a checkpoint lacks the aggregate.
			for _, contribution := range contributions {
				if contribution.Participant == *participant {
					rounds[len(rounds)-1].ClipFactor = contribution.ClipFactor
					rounds[len(rounds)-1].ClipWarning = explainClipping(round, contribution, contributions)
				}
			}
		}
	}
	slices.Reverse(rounds)
	return rounds, isComplete
}

// explainUnmovedModel returns why the updates of a round did not move the model, or "" if they did or still may.
func explainUnmovedModel(n *node.Node, record node.RoundRecord) string {
	config, table, activity := record.Config, record.Decision.Table, record.Decision.Statement.Activity
	acceptedCount, acceptedWeight := activity.CountEntries(config, table, certificate.Accept)
	movesModel, requiredCount, requiredWeight := model.MovesModel(config, activity, table), model.GetMinUpdateCount(config, activity), model.GetMinWeight(config, activity)
	switch next := record.Decision.NextConfig(config); {
	case next != config && next.Rollback != nil:
		return describeRollback(n.GetLedgerHistory(), record.Decision.Statement.Round, next.Rollback)
	case config.Settings.State == genesis.Paused:
		return "the run was paused"
	case ledger.IsPausedRound(config, table):
		return "no lab published, as while the network waits for its vote on a new protocol version"
	case !movesModel && acceptedCount < requiredCount:
		return fmt.Sprintf("it accepted %d of the %d updates required", acceptedCount, requiredCount)
	case !movesModel && acceptedWeight >= requiredWeight:
		return fmt.Sprintf("its %d accepted updates are too few", acceptedCount)
	case !movesModel:
		return fmt.Sprintf("its %d accepted updates have a weight of %d, and %d is required", acceptedCount, acceptedWeight, requiredWeight)
	case record.Model != nil && record.Model.Statement.AggregateRoot.IsZero():
		return "the full nodes skipped its aggregate"
	}
	return ""
}

func describeRollback(history ledger.History, round uint64, rollback *genesis.Rollback) string {
	switch outcome, err := history.GetRollbackOutcome(round, rollback); {
	case err != nil:
		return fmt.Sprintf("it agreed on a rollback to round %d, %s: %v", rollback.Round, unknownOutcomeText, err)
	case outcome == ledger.RollbackPending:
		return fmt.Sprintf("it agreed on a rollback to round %d, which is not certified yet", rollback.Round)
	case outcome == ledger.RollbackSkipped:
		return fmt.Sprintf("the full nodes skipped its rollback to round %d", rollback.Round)
	case outcome == ledger.RollbackWithoutEffect:
		return fmt.Sprintf("its rollback to round %d left the model unchanged", rollback.Round)
	}
	return fmt.Sprintf("it rolled the model back to round %d", rollback.Round)
}

// describeEffect returns a sentence about a round whose updates are not in the latest model, or "".
func (s *Server) describeEffect(record node.RoundRecord) string {
	round := record.Decision.Statement.Round
	if reason := explainUnmovedModel(s.node, record); reason != "" {
		return fmt.Sprintf("The updates of round %d did not move the model: %s.", round, reason)
	}
	rollbacks, err := s.node.ListRollbacks()
	if err != nil {
		return fmt.Sprintf("Whether a rollback has undone round %d is unknown: %v.", round, err)
	}
	if rollback := rollbacks.FindUndoing(round); rollback != nil {
		return fmt.Sprintf("Round %d is undone: round %d rolled the model back to round %d.", round, rollback.AgreedRound, rollback.TargetRound)
	}
	return ""
}
