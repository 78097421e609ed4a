package api

import (
	"fmt"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
)

// maxNamedPeers bounds the peers that one alert names. Status.WaitingFor and Status.DialErrors are complete.
const maxNamedPeers = 10

// listAlerts returns what needs an operator's attention, most urgent first.
func listAlerts(status Status, config *genesis.Config) []string {
	alerts := []string{}
	addAlert := func(format string, arguments ...any) { alerts = append(alerts, fmt.Sprintf(format, arguments...)) }
	if status.Conflict != "" {
		addAlert("The network has conflicting histories: %s.", status.Conflict)
	}
	switch {
	case status.Membership == node.Removed:
		addAlert("A vote has removed this key from the roster. The node receives no further rounds.")
		return alerts
	case status.Membership == node.Joining:
		addAlert("This key is not in the roster yet. The labs add it with `jinhollow roster propose --add`.")
		return alerts
	case status.Phase == string(node.PhaseCatchingUp):
		addAlert("This node is catching up: %s.", status.StallReason)
	case status.StallReason != "":
		addAlert("Round %d is not advancing: %s.", status.Round, status.StallReason)
	}
	if len(status.WaitingFor) > 0 {
		addAlert("Waiting for these full nodes:%s", describeAwaitedNodes(status, config))
	}
	if status.BannedThroughRound != 0 {
		addAlert("This lab is banned through round %d, because its key signed two conflicting messages.", status.BannedThroughRound)
	} else if status.NotSigningReason != "" && status.NotSigningReason != status.StallReason {
		addAlert("This node is not signing: %s.", status.NotSigningReason)
	}
	if status.UploadProblem != "" {
		addAlert("This lab's update may be refused as unavailable: %s.", status.UploadProblem)
	}
	const resumeCommand = "`jinhollow roster propose --set state=running`"
	if config.NeedsUpgrade() && config.Settings.State != genesis.Ended {
		addAlert("The network accepts no updates until it votes for protocol version 2, with %s.", resumeCommand)
	} else if config.Settings.State == genesis.Paused {
		addAlert("The labs have paused the run, so it accepts no updates. They resume it with %s.", resumeCommand)
	}
	return append(alerts, listOutcomeAlerts(status)...)
}

func describeAwaitedNodes(status Status, config *genesis.Config) string {
	var text strings.Builder
	for index, participant := range status.WaitingFor {
		if index == maxNamedPeers {
			fmt.Fprintf(&text, "\nand %d more, which `jinhollow status --json` lists", len(status.WaitingFor)-index)
			break
		}
		fmt.Fprintf(&text, "\n#%d %q", participant, config.Members[participant].Name)
		for _, failure := range status.DialErrors {
			if failure.Participant == participant {
				fmt.Fprintf(&text, " is unreachable at %s: %s", failure.Address, failure.Error)
			}
		}
	}
	return text.String()
}

func listOutcomeAlerts(status Status) (alerts []string) {
	rounds := status.RecentRounds
	if len(rounds) == 0 {
		return nil
	}
	last, excludedCount := rounds[len(rounds)-1], 0
	for _, round := range rounds {
		if round.Reason != "" {
			excludedCount++
		}
	}
	if last.Reason != "" {
		alerts = append(alerts, fmt.Sprintf(
			"This lab was excluded as %s in round %d, and did not count in %d of the last %d rounds. `jinhollow explain %d %d` says why.",
			last.Reason, last.Round, excludedCount, len(rounds), last.Round, *status.Participant))
	}
	if !last.ModelMoved {
		cause := "a rollback or a skipped aggregate discarded its updates"
		if last.AcceptedCount < last.RequiredCount {
			cause = fmt.Sprintf("it accepted %d of the %d updates required", last.AcceptedCount, last.RequiredCount)
		}
		alerts = append(alerts, fmt.Sprintf("Round %d did not move the model: %s.", last.Round, cause))
	}
	return alerts
}
