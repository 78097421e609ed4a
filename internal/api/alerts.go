package api

import (
	"fmt"
	"strings"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// maxNamedPeers bounds the peers that one alert names. Status.WaitingFor and Status.DialErrors are complete.
const maxNamedPeers = 10

// minReputation is the reputation below which a lab is alerted.
const minReputation = 0.5

// listAlerts returns what needs an operator's attention, most urgent first.
func listAlerts(status Status, config *genesis.Config) []string {
	const waitingFormat = "Waiting for these full nodes:%s"
	alerts := []string{}
	addAlert := func(format string, arguments ...any) { alerts = append(alerts, fmt.Sprintf(format, arguments...)) }
	if status.Conflict != "" {
		addAlert("The network has conflicting histories: %s.", status.Conflict)
	}
	if len(status.OtherVersions) > 0 {
		addAlert("This node runs protocol version %d. Of two labs, the one with the lower version must upgrade its node:%s",
			status.ProtocolVersion, describeVersions(status))
	}
	switch {
	case status.Membership == node.Replaced:
		addAlert("A vote has replaced this key. Set key_file to the new key, and restart the node.")
		return alerts
	case status.Membership == node.Removed:
		addAlert("A vote has removed this key from the roster. The node receives no further rounds.")
		return alerts
	case status.Membership == node.Joining && len(status.WaitingFor) == 0:
		addAlert("This key is not in the roster yet. The labs add it with `jinhollow roster propose --add`.")
		return alerts
	case status.Membership == node.Joining:
		addAlert("This key is not in the roster yet, as far as this node knows. If the labs have added it, the node must reach a full node to learn that. " +
			"If all that it knows have moved or left, set [peer_addresses] or bootstrap_file in node.toml.")
		addAlert(waitingFormat, describeAwaitedNodes(status, status.peerConfig))
		return alerts
	case status.KeyRefused:
		addAlert("The network refuses this node's key, which a vote may have removed or replaced. " +
			"If the labs have replaced the full nodes and then added the key again, set bootstrap_file in node.toml.")
		return alerts
	case status.Phase == string(node.PhaseCatchingUp):
		addAlert("This node is catching up: %s.", status.StallReason)
	case status.StallReason != "":
		addAlert("Round %d is not advancing: %s.", status.Round, status.StallReason)
	}
	if download := status.CheckpointDownload; download != nil {
		addAlert("It has %d%% of the checkpoint of round %d: %.1f of %.1f MB.",
			100*download.ReceivedBytes/download.TotalBytes, download.Round, float64(download.ReceivedBytes)/1e6, float64(download.TotalBytes)/1e6)
	}
	if len(status.WaitingFor) > 0 {
		addAlert(waitingFormat, describeAwaitedNodes(status, status.peerConfig))
	}
	alerts = append(alerts, listQuorumAlerts(status, config)...)
	if status.BannedThroughRound != 0 {
		addAlert("This lab is banned through round %d, because its key signed two conflicting messages.", status.BannedThroughRound)
	} else if status.NotSigningReason != "" && status.NotSigningReason != status.StallReason {
		addAlert("This node is not signing: %s.", status.NotSigningReason)
	}
	if status.UploadProblem != "" {
		addAlert("This lab's update may be refused as unavailable: %s.", status.UploadProblem)
	}
	const resumeCommand = "`jinhollow roster propose --set state=running`"
	if config.NeedsUpgrade() && config.Settings.State == genesis.Running && !status.Current {
		addAlert("The network has not paused for the upgrade, as far as this node knows. If the other labs still train, this lab takes no part until they upgrade. " +
			"The previous release starts only on a copy of the data directory from before the upgrade.")
	} else if config.NeedsUpgrade() && config.Settings.State != genesis.Ended {
		addAlert("The network accepts no updates until it votes for protocol version %d, with %s.", genesis.ProtocolVersion, resumeCommand)
	} else if config.Settings.State == genesis.Paused {
		addAlert("The labs have paused the run, so it accepts no updates. They resume it with %s.", resumeCommand)
	}
	if count := status.Proposals.UnansweredCount; count > 0 {
		addAlert("Proposals that wait for this full node's vote: %d. `jinhollow roster proposals` lists them.", count)
	}
	if count := status.Proposals.ExpiredCount; count > 0 {
		addAlert("Proposals with this full node's approval that another change has ended: %d. `jinhollow roster proposals --expired` says why.", count)
	}
	if status.Proposals.AgreedCount > 0 && status.SecondsToDeadline < 1 {
		addAlert("A proposal has a quorum. It takes effect when a round ends.")
	} else if status.Proposals.AgreedCount > 0 {
		addAlert("A proposal has a quorum. It takes effect when a round ends; the next deadline is in %s.",
			time.Duration(status.SecondsToDeadline)*time.Second)
	}
	if rollback := status.cancelledRollback; rollback != nil {
		addAlert("The rollback to round %d has not taken effect, because the full nodes skipped round %d, which agreed on it. It needs another vote.",
			rollback.TargetRound, rollback.AgreedRound)
	}
	if period := status.period; period > config.Settings.Period() {
		addAlert("The period is %v instead of %v, because the full nodes' links have lost timely updates. "+
			"It returns when the transfer fits again. `jinhollow roster propose --set round_period=%v` keeps it.", period, config.Settings.Period(), period)
	}
	return append(append(alerts, listOutcomeAlerts(status)...), listActivityAlerts(status, config)...)
}

func describeVersions(status Status) string {
	var text strings.Builder
	for _, peer := range status.OtherVersions[:min(len(status.OtherVersions), maxNamedPeers)] {
		fmt.Fprintf(&text, "\nA peer at %s runs protocol version %d", peer.Host, peer.ProtocolVersion)
	}
	return text.String()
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
				text.WriteString(describeDialFailure(failure))
			}
		}
	}
	return text.String()
}

func describeDialFailure(failure transport.DialFailure) string {
	if isKeyRefusal(failure) {
		return fmt.Sprintf(" is running at %s and refuses this node's key, which a vote may have removed or replaced", failure.Address)
	}
	return fmt.Sprintf(" is unreachable at %s: %s", failure.Address, failure.Error)
}

func listOutcomeAlerts(status Status) (alerts []string) {
	rounds := status.RecentRounds
	// The alert lasts until the labs have trained a round on the restored model.
	if rollback := status.LastRollback; rollback != nil && status.lastRunningRound <= rollback.AgreedRound {
		return []string{fmt.Sprintf("Round %d rolled the model back to round %d.", rollback.AgreedRound, rollback.TargetRound)}
	}
	// The lab has no outcome in a round in which its weight is 0.
	if len(rounds) == 0 || rounds[len(rounds)-1].Round < status.lastRunningRound {
		return nil
	}
	last, excludedCount := rounds[len(rounds)-1], 0
	for _, round := range rounds {
		if round.Reason != "" {
			excludedCount++
		}
	}
	if status.Activity == certificate.Inactive && last.Reason == certificate.Missing.String() {
		alerts = append(alerts, "This lab is inactive until its next accepted update.")
	} else if last.Reason != "" {
		alerts = append(alerts, fmt.Sprintf(
			"This lab was excluded as %s in round %d, and did not count in %d of the last %d rounds. `jinhollow explain %d %d` says why.",
			last.Reason, last.Round, excludedCount, len(rounds), last.Round, last.Lab))
	}
	if settled := findLastSettled(rounds); settled != nil && settled.IsUnpaid() {
		alerts = append(alerts, fmt.Sprintf("Round %d accepted this lab's update without credit. %s `jinhollow explain %[1]d %[3]d` says more.", settled.Round, settled.Note, settled.Lab))
	} else if settled != nil && settled.Reason == "" && !settled.IsJoining && *settled.Reputation < minReputation {
		alerts = append(alerts, fmt.Sprintf("This lab's update counted with %d%% of its weight in round %d. `jinhollow explain %[2]d %[3]d` says why.",
			int(100**settled.Reputation), settled.Round, settled.Lab))
	}
	if last.RejectedCount > last.AcceptedCount && last.UnmovedReason != "" || last.Reason == certificate.Rejected.String() && last.RejectedCount > 1 {
		alerts = append(alerts, fmt.Sprintf("Round %d rejected %d of the %d updates that were published in time.",
			last.Round, last.RejectedCount, last.RejectedCount+last.AcceptedCount))
	}
	for _, round := range rounds {
		if round.ClipWarning != "" {
			alerts = append(alerts, round.ClipWarning)
		}
	}
	if last.UnmovedReason != "" {
		alerts = append(alerts, fmt.Sprintf("Round %d did not move the model: %s.", last.Round, last.UnmovedReason))
	}
	return alerts
}
