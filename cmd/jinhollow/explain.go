package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
)

func init() { registerCommand("explain", "Say why an update did or did not count.", &explainCommand{}) }

type explainCommand struct {
	Round       *uint64              `arg:"" optional:"" help:"A decided round, or the open one (default: the last decided round in which this lab could publish)."`
	Participant *genesis.Participant `arg:"" optional:"" help:"The lab's index in the roster (default: this lab)."`
	clientFlags
	outputFlags
}

func (c *explainCommand) Run(ctx context.Context) error {
	if c.Round != nil && *c.Round == 0 {
		return inputErrorf("round is 0, which is the initial model and has no decisions")
	}
	client, err := c.newClient()
	if err != nil {
		return err
	}
	if c.Round == nil || c.Participant == nil {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		if status.Participant == nil {
			return errors.New("the node's key is not in the roster yet; name a round and a participant")
		}
		if c.Round == nil && !status.Current {
			return fmt.Errorf("the node is in phase %s and may lack the last round; name a round", status.Phase)
		}
		defaultRound := max(status.DecidedRound, 1)
		// RecentRounds omits the rounds of a pause, and those in which the lab was removed or had weight 0.
		if count := len(status.RecentRounds); count > 0 {
			defaultRound = status.RecentRounds[count-1].Round
		}
		c.Round, c.Participant = cmp.Or(c.Round, &defaultRound), status.Participant
		if *c.Round <= status.DecidedRound {
			if *c.Participant, err = findParticipantInRound(ctx, client, *c.Participant, *c.Round); err != nil {
				return err
			}
		}
	}
	report, err := client.GetExplanation(ctx, *c.Round, *c.Participant)
	if err != nil {
		return err
	}
	warnIfNotCurrent(ctx, client)
	return c.printResult(report, report.Summary+"\n")
}

// findParticipantInRound returns the number that the key of participant had in a decided round, or else participant. A lab
// that was removed and added again has had several.
func findParticipantInRound(ctx context.Context, client *api.Client, participant genesis.Participant, round uint64) (genesis.Participant, error) {
	network, err := client.GetNetwork(ctx)
	if err != nil || int(participant) >= len(network.Members) {
		return participant, err
	}
	key := network.Members[participant].PublicKey
	if !slices.ContainsFunc(network.Members[:participant], func(member genesis.Member) bool { return member.PublicKey == key }) {
		return participant, nil
	}
	page, err := client.GetLedgerPage(ctx, round, round)
	for _, entry := range page.Entries {
		if entry.PublicKey == key {
			return entry.Participant, err
		}
	}
	return participant, err
}
