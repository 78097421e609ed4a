package api

import (
	"fmt"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
)

// listQuorumAlerts says what to do while the quorum is about to be lost, or is lost.
func listQuorumAlerts(status Status, config *genesis.Config) []string {
	fullCount := len(config.FullNodes)
	if status.StallReason != "" && len(status.WaitingFor) > 0 {
		if status.FinalizedRound == 0 || fullCount-len(status.WaitingFor) >= config.Quorum() {
			return nil
		}
		return []string{"Without them no round ends and no vote passes. If they are gone for good, " +
			"`jinhollow genesis successor` founds a run with the last certified model and the other labs."}
	}
	runningCount := fullCount - len(status.SilentNodes)
	if runningCount > config.Quorum() || config.Settings.State == genesis.Ended {
		return nil
	}
	numbers := strings.ReplaceAll(strings.Trim(fmt.Sprint(status.SilentNodes), "[]"), " ", ",")
	remedy := "`jinhollow roster propose --demote " + numbers + "`"
	if runningCount < genesis.MinFullNodes {
		remedy += " together with `--promote PARTICIPANT=HOST:PORT` of a running light node, or with `--add` of a running new full node,"
	}
	nextCount := max(runningCount, genesis.MinFullNodes)
	return []string{fmt.Sprintf("One more failure would take the quorum, and then no vote could pass: %d of the %d full nodes are silent. "+
		"Restart them, or vote now, which needs all %d others: %s gives a roster that tolerates %d more.",
		len(status.SilentNodes), fullCount, runningCount, remedy, (nextCount-1)/3)}
}
