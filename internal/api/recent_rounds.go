package api

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/node"
)

const maxRecentRounds = 10

// RecentRound is the decision on the node's own update in one round.
type RecentRound struct {
	// The key "round" occurs once in a Status, for scripts that search its text.
	Round   uint64 `json:"number"`
	Outcome string `json:"outcome"`
	Reason  string `json:"reason,omitempty"`
	// AcceptedCount counts the updates of all labs. With fewer than RequiredCount the model does not move.
	AcceptedCount int `json:"accepted_count"`
	RequiredCount int `json:"required_count"`
	// ModelMoved is also false if a rollback or a skipped aggregate has discarded the updates.
	ModelMoved bool `json:"model_moved"`
}

// recentRoundCache reads the archive only when the node has advanced, and on its own goroutine, so that a status
// request is cheap and answers while the disk is stalled.
type recentRoundCache struct {
	loads  singleflight.Group
	latest atomic.Pointer[recentRoundList]
}

type recentRoundList struct {
	decidedRound, finalizedRound uint64
	rounds                       []RecentRound
}

// listRounds returns the rounds in ascending order. If ctx ends first, it returns an earlier list.
func (c *recentRoundCache) listRounds(ctx context.Context, n *node.Node, status node.Status) []RecentRound {
	isCurrent := func(list *recentRoundList) bool {
		return list != nil && list.decidedRound >= status.DecidedRound && list.finalizedRound >= status.FinalizedRound
	}
	for !isCurrent(c.latest.Load()) && ctx.Err() == nil {
		loaded := c.loads.DoChan("", func() (any, error) {
			c.latest.Store(&recentRoundList{status.DecidedRound, status.FinalizedRound, loadRecentRounds(n, status.DecidedRound)})
			return nil, nil
		})
		select {
		case <-loaded:
		case <-ctx.Done():
		}
	}
	if list := c.latest.Load(); list != nil {
		return list.rounds
	}
	return []RecentRound{}
}

// loadRecentRounds omits a round in which the lab could not publish, and one that the archive has to fetch again.
func loadRecentRounds(n *node.Node, lastRound uint64) []RecentRound {
	rounds := []RecentRound{}
	_, participant := n.GetMembership()
	for round := lastRound - min(lastRound, maxRecentRounds) + 1; round <= lastRound && participant != nil; round++ {
		record, err := n.GetRound(round)
		if err != nil || !record.Config.IsActive(*participant) || record.Config.Settings.State != genesis.Running {
			continue
		}
		table := record.Decision.Table
		entry := certificate.NewDecisionEntry(*participant, table[*participant])
		isDiscarded := record.Model != nil && record.Model.Statement.AggregateRoot.IsZero()
		rounds = append(rounds, RecentRound{
			Round: round, Outcome: entry.Outcome, Reason: entry.Reason,
			AcceptedCount: len(table.Accepted()), RequiredCount: model.GetMinUpdateCount(record.Config),
			ModelMoved: model.MovesModel(record.Config, table) && !isDiscarded,
		})
	}
	return rounds
}
