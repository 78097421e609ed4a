package api

import (
	"context"
	"fmt"
	"net/http"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
)

func init() { registerRoute("POST /v1/departure", (*Server).postDeparture) }

// departureResult has the round for which full nodes have taken the notice.
type departureResult struct {
	Round uint64 `json:"round"`
}

func (s *Server) postDeparture(w http.ResponseWriter, r *http.Request) error {
	round, err := s.node.SendDeparture(r.Context())
	if err != nil {
		return err
	}
	return writeJSON(w, departureResult{round})
}

// SendDeparture is node.Node.SendDeparture.
func (c *Client) SendDeparture(ctx context.Context) (round uint64, err error) {
	var result departureResult
	err = c.SendJSON(ctx, http.MethodPost, "/v1/departure", nil, &result)
	return result.Round, err
}

// listActivityAlerts describes the labs that do not count in the step of the open round.
func listActivityAlerts(status Status, config *genesis.Config) (alerts []string) {
	if !config.AcceptsUpdates() {
		return nil
	}
	activity := status.activity
	if weight := activity.SumWeight(config, certificate.Joining); weight > 0 {
		subject := fmt.Sprintf("Labs with a weight of %d are joining", weight)
		if status.Activity == certificate.Joining {
			subject += ", including this one"
		}
		alerts = append(alerts, fmt.Sprintf("%s. Their updates enter the model once a round accepts a weight of %d in all. Until then the earlier labs train alone.",
			subject, model.GetMinWeight(config, activity.AdmitJoining(config))))
	}
	return append(alerts, describeAbsentLabs(activity, config)...)
}

// minAbsentRounds exceeds the rounds that a restart or a short outage costs a lab.
const minAbsentRounds = 5

// describeAbsentLabs returns an alert if the labs that still publish are too few for a full step.
func describeAbsentLabs(activity certificate.Activity, config *genesis.Config) []string {
	absentWeight := 0
	for _, lab := range activity.List() {
		if !lab.IsJoining && (lab.IsInactive || lab.MissingRounds >= minAbsentRounds) {
			absentWeight += config.Weight(lab.Participant)
		}
	}
	rosterWeight := config.TotalWeight() - activity.SumWeight(config, certificate.Joining)
	presentWeight := rosterWeight - absentWeight
	if presentWeight == 0 || presentWeight >= activity.Thresholds(config).FullStepWeight() {
		return nil
	}
	alert := fmt.Sprintf("Labs with a weight of %d of %d are absent, which `jinhollow roster show` lists. ", absentWeight, rosterWeight)
	inactivity := fmt.Sprintf("they are inactive: after `jinhollow roster leave`, or %d rounds as missing.", certificate.InactivityRounds)
	if 2*presentWeight >= config.Settings.ComputeMinActiveWeight(rosterWeight) {
		return []string{alert + "Full steps resume once " + inactivity}
	}
	// With this share, three quarters of the present weight take a step.
	share := float64(max(1500*presentWeight/rosterWeight, 1)) / 1000
	return []string{alert + fmt.Sprintf("For full steps without them, remove them by a vote. Or use `jinhollow roster propose --set min_active_weight=%v`, "+
		"which tolerates less faulty weight, and applies once %s", share, inactivity)}
}

// listActivityWarnings says if the labs that publish in round could no longer move the model under next.
func listActivityWarnings(round certificate.RoundContext, next *genesis.Config) []string {
	activity, config := round.Activity, round.Config
	table := make(certificate.Table, len(next.Members))
	for participant := range genesis.Participant(len(config.Members)) {
		lab := activity.Get(participant)
		// A lab that has just been added has missed no round yet, whether or not it runs.
		isUntested := lab.IsJoining && round.Round == config.FirstRound
		if min(config.Weight(participant), next.Weight(participant)) > 0 && !lab.IsInactive && lab.MissingRounds == 0 && !isUntested {
			table[participant].Kind = certificate.Accept
		}
	}
	nextActivity := activity.Advance(config, next).ApplyTable(next, table)
	if !next.AcceptsUpdates() || model.MovesModel(next, nextActivity, table) {
		return nil
	}
	count, weight := nextActivity.CountEntries(next, table, certificate.Accept)
	return []string{fmt.Sprintf("the model will not move until more labs publish: a step will need %d updates and a weight of %d, and %d labs with a weight of %d publish now",
		model.GetMinUpdateCount(next, nextActivity), model.GetMinWeight(next, nextActivity), count, weight)}
}
