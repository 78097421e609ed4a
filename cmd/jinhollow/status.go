package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/node"
)

func init() { registerCommand("status", "Show the state of a running node.", &statusCommand{}) }

type statusCommand struct {
	clientFlags
	outputFlags
}

func (c *statusCommand) Run(ctx context.Context) error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	// A paused node accepts the connection and never answers.
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	return c.printResult(status, formatStatus(status))
}

func formatStatus(status api.Status) string {
	var text strings.Builder
	addRow := func(label string, value any) {
		if value != "" {
			fmt.Fprintf(&text, "%-16s %v\n", label+":", value)
		}
	}
	addRow("network id", status.NetworkID)
	addRow("participant", describeParticipant(status))
	addRow("version", strings.TrimSpace(fmt.Sprintf("%s (protocol %d)", status.Version, status.ProtocolVersion)))
	if status.Membership == node.Member {
		addRow("weight", fmt.Sprintf("%d of %d", status.Weight, status.TotalWeight))
		if status.ActiveWeight < status.TotalWeight {
			addRow("activity", fmt.Sprintf("%s; the active labs have a weight of %d, and a step needs %d", cmp.Or(status.Activity, "no weight"), status.ActiveWeight, status.RequiredWeight))
		}
	}
	isEnded := status.Phase == string(node.PhaseEnded)
	if isEnded {
		addRow("last round", status.FinalizedRound)
	} else if status.Current {
		addRow("round", status.Round)
	} else {
		addRow("round", fmt.Sprintf("%d or later", status.Round))
	}
	addRow("phase", status.Phase)
	if status.Phase == string(node.PhaseOpen) {
		addRow("deadline in", fmt.Sprintf("%.1fs", status.SecondsToDeadline))
	}
	if !isEnded {
		addRow("published", status.Published)
	}
	addRow("recent rounds", formatRecentRounds(status.RecentRounds))
	addRow("finalized round", status.FinalizedRound)
	addRow("model hash", status.ModelHash)
	if rollback := status.LastRollback; rollback != nil {
		addRow("last rollback", fmt.Sprintf("in round %d, to round %d", rollback.AgreedRound, rollback.TargetRound))
	}
	if status.RecipeRound > 1 {
		addRow("recipe", fmt.Sprintf("%s, since round %d", status.RecipeHash, status.RecipeRound))
	}
	if next := status.NextRecipe; next != nil {
		addRow("next recipe", fmt.Sprintf("%s, from round %d", next.Hash, next.FirstRound))
	}
	if status.Proposals.PendingCount > 0 {
		addRow("proposals", fmt.Sprintf("%d pending", status.Proposals.PendingCount))
	}
	if status.Delegation != nil {
		addRow("delegate", describeDelegation(*status.Delegation))
	}
	if len(status.SilentNodes) > 0 {
		addRow("silent nodes", strings.Trim(fmt.Sprint(status.SilentNodes), "[]"))
	}
	addRow("neighbors", status.NeighborCount)
	for _, alert := range status.Alerts {
		fmt.Fprintf(&text, "\n! %s\n", strings.ReplaceAll(alert, "\n", "\n    "))
	}
	return text.String()
}

func describeParticipant(status api.Status) string {
	role := "light node"
	switch {
	case status.Participant == nil:
		return "none yet"
	case status.Membership == node.Removed:
		role = "removed"
	case status.Membership == node.Replaced:
		role = "key replaced"
	case status.Full:
		role = "full node"
	}
	return fmt.Sprintf("%d (%s)", *status.Participant, role)
}

func describeOutcome(round api.RecentRound) string {
	switch {
	case round.IsUnpaid():
		return "accepted but unpaid"
	case round.Reason == "" && round.Undone:
		return "accepted but undone"
	case round.Reason == "" && (round.UnmovedReason != "" || round.IsJoining):
		return "accepted but not applied"
	}
	return cmp.Or(round.Reason, "accepted")
}

// formatRecentRounds joins consecutive rounds with the same outcome, as in "3-9 accepted, 10 missing".
func formatRecentRounds(rounds []api.RecentRound) string {
	var ranges []string
	start := 0
	for index, round := range rounds {
		if next := index + 1; next < len(rounds) && rounds[next].Round == round.Round+1 && describeOutcome(rounds[next]) == describeOutcome(round) {
			continue
		}
		text := fmt.Sprintf("%d %s", round.Round, describeOutcome(round))
		if start < index {
			text = fmt.Sprintf("%d-%s", rounds[start].Round, text)
		}
		ranges, start = append(ranges, text), index+1
	}
	return strings.Join(ranges, ", ")
}
