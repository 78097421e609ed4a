package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/node"
)

// startupWait bounds the time for which a status request waits for a starting node to become current.
const startupWait = 3 * time.Second

func init() {
	registerRoute("GET /v1/status", (*Server).getStatus)
	registerRoute("GET /v1/network", (*Server).getNetwork)
}

func (s *Server) getStatus(w http.ResponseWriter, r *http.Request) error {
	if err := s.waitForStatus(r); err != nil {
		return err
	}
	status := s.buildStatus(r.Context())
	setCurrentHeader(w, status.Current)
	return writeJSON(w, status)
}

func (s *Server) waitForStatus(r *http.Request) error {
	query := r.URL.Query()
	round, err := parseInteger("round", cmp.Or(query.Get("round"), "0"), 63)
	if err != nil {
		return err
	}
	needsConfirmation, err := strconv.ParseBool(cmp.Or(query.Get("confirm"), "false"))
	if err != nil {
		return newBadRequest("confirm is %.40q, expected true or false", query.Get("confirm"))
	}
	if round > 0 {
		if err := s.waitForRound(r, round-1, s.node.WaitUntilCurrent); err != nil {
			return err
		}
	}
	if needsConfirmation {
		return s.node.ConfirmCurrent(r.Context())
	}
	// A script that starts with its node and ignores the field "current" must not get the round of an old disk.
	if !query.Has("wait") && s.node.IsStarting() {
		ctx, cancel := context.WithTimeout(r.Context(), startupWait)
		defer cancel()
		_ = s.node.WaitUntilCurrent(ctx, 0) // The status says if that has failed.
	}
	return nil
}

func (s *Server) buildStatus(ctx context.Context) Status {
	// A shutdown cancels ctx, but still sends the response.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), inspectionTimeout)
	defer cancel()
	nodeStatus := s.node.GetStatus()
	// The chain serves a decision before the event loop, which a slow disk can block, publishes its next snapshot.
	nodeStatus.DecidedRound = max(nodeStatus.DecidedRound, s.node.GetDecidedRound())
	status := s.convertStatus(nodeStatus)
	recentRounds, lastRollback := s.recentRounds.listRounds(ctx, s.node, nodeStatus)
	if status.RecentRounds = recentRounds; lastRollback != nil {
		status.LastRollback, status.LastRollbackUnknown, status.cancelledRollback = lastRollback.rollback, lastRollback.isUnknown, lastRollback.cancelled
	}
	status.DialErrors, status.lastRunningRound = s.node.ListDialFailures(), s.node.FindLastRunningRound(nodeStatus.DecidedRound)
	status.Membership, status.Participant = s.node.GetMembership()
	if status.Membership == node.Removed && s.node.MayBeCatchingUp(isRefusedByFullNodes(status.DialErrors, s.node.GetPeerConfig())) {
		status.Membership, status.Participant = node.Joining, nil // Trainers exit on node.Removed.
	}
	round := s.node.GetRoundContext()
	config := round.Config
	status.activity, status.RecipeStatus = round.Activity, newRecipeStatus(config, status.Round)
	status.ActiveWeight, status.RequiredWeight = round.Activity.SumWeight(config, certificate.Active), model.GetMinWeight(config, round.Activity)
	status.Version, status.ProtocolVersion, status.OtherVersions = s.Version, genesis.ProtocolVersion, s.node.ListOtherVersions()
	status.TotalWeight, status.Proposals = config.TotalWeight(), s.countProposals(status)
	status.peerConfig = s.node.GetPeerConfig()
	if status.Membership == node.Joining {
		status.WaitingFor = listUnreachableFullNodes(status)
	}
	if status.Membership != node.Member {
		status.Phase, status.StallReason = string(status.Membership), membershipReasons[status.Membership]
		status.Alerts = listAlerts(status, config)
		return status
	}
	status.Weight, status.KeyRefused = config.Weight(*status.Participant), s.keyRefusal.observeStatus(status, status.peerConfig, time.Now())
	status.Delegation, status.SilentNodes = s.node.GetDelegation(), s.node.ListSilentNodes(config)
	if status.Weight > 0 {
		status.Activity = round.Activity.Get(*status.Participant).State()
	}
	if status.Phase == string(node.PhaseStalled) && s.pools.explanations.waitForRate(ctx) == nil {
		status.WaitingFor, _ = s.node.ListAwaitedNodes(ctx)
	}
	// A node that does not sign lacks its own event too.
	status.WaitingFor = slices.DeleteFunc(status.WaitingFor, func(id genesis.Participant) bool { return id == *status.Participant })
	if status.StallReason != "" && len(status.WaitingFor) == 0 {
		status.WaitingFor = listUnreachableFullNodes(status)
	}
	status.Alerts = listAlerts(status, config)
	return status
}

// listUnreachableFullNodes omits those that refuse the key of a joining node, which is normal until the vote.
func listUnreachableFullNodes(status Status) (participants []genesis.Participant) {
	for _, failure := range status.DialErrors {
		if status.peerConfig.IsFull(failure.Participant) && (status.Membership != node.Joining || !isKeyRefusal(failure)) {
			participants = append(participants, failure.Participant)
		}
	}
	return participants
}

var membershipReasons = map[node.Membership]string{
	node.Joining:  "the key is not in the roster yet",
	node.Removed:  "a vote has removed the key from the roster",
	node.Replaced: "a vote has replaced the key; restart the node with the new key_file",
}

func (s *Server) countProposals(status Status) (counts ProposalCounts) {
	quorum := s.node.GetConfig().Quorum()
	isOwn := func(approval certificate.Signature) bool {
		return status.Participant != nil && approval.Signer == *status.Participant
	}
	for _, change := range s.node.GetProposals() {
		counts.PendingCount++
		if approvals := change.Approvals.Signatures; len(approvals) >= quorum {
			counts.AgreedCount++
		} else if status.Full && !slices.ContainsFunc(approvals, isOwn) {
			counts.UnansweredCount++
		}
	}
	for _, expired := range s.node.ListExpiredProposals() {
		if status.Round < expired.Round+expiryAlertRounds && slices.ContainsFunc(expired.Approvals.Signatures, isOwn) {
			counts.ExpiredCount++
		}
	}
	return counts
}

func (s *Server) convertStatus(status node.Status) Status {
	var download *CheckpointDownload
	if status.Checkpoint.TotalBytes > 0 {
		download = new(CheckpointDownload(status.Checkpoint))
	}
	return Status{
		Round:              status.Round,
		Phase:              string(status.Phase),
		Current:            status.IsCurrent,
		FinalizedRound:     status.FinalizedRound,
		ModelHash:          status.ModelHash.String(),
		Fragment:           s.node.GetGenesis().FragmentIndex(status.Round),
		FragmentHashes:     status.FragmentHashes,
		SecondsToDeadline:  status.TimeToDeadline.Seconds(),
		SecondsToPublish:   max(status.TimeToDeadline-status.PublishLead, 0).Seconds(),
		NetworkID:          s.node.GetGenesis().NetworkID.String(),
		Full:               status.Full,
		DecidedRound:       status.DecidedRound,
		Published:          status.Published,
		NeighborCount:      status.NeighborCount,
		NotSigningReason:   status.NotSigningReason,
		StallReason:        status.StallReason,
		BannedThroughRound: status.BannedThroughRound,
		UploadProblem:      status.UploadProblem,
		Conflict:           status.Conflict,

		SecondsSinceConfirmation: status.ConfirmationAge.Seconds(),
		RoundPeriodSeconds:       status.Period.Seconds(),
		CheckpointDownload:       download,
		period:                   status.Period,
	}
}

// GetConfirmedStatus returns a status that has every round that was finalized before the call, or CodeNotCurrent.
func (c *Client) GetConfirmedStatus(ctx context.Context) (status Status, err error) {
	err = c.GetJSON(ctx, "/v1/status?confirm=true", &status)
	return status, err
}

func (s *Server) getNetwork(w http.ResponseWriter, _ *http.Request) error {
	round := s.node.GetRoundContext()
	network := DescribeNetwork(round.Config)
	network.Activity, network.RecipeStatus = round.Activity, newRecipeStatus(round.Config, round.Round)
	network.Model.RecipeHash, network.Model.RecipeBytes = network.RecipeHash, round.Config.Recipe(round.Round).ByteCount
	network.RoundPeriodSeconds = s.node.GetStatus().Period.Seconds()
	network.Pauses = s.node.GetLedgerHistory().ListPauses(round.Round, round.Config)
	network.Addresses = map[genesis.Participant]string{}
	for participant := range genesis.Participant(len(network.Members)) {
		if address := s.node.GetAddress(participant); address != network.Members[participant].Address {
			network.Addresses[participant] = address
		}
	}
	return writeJSON(w, network)
}

// DescribeNetwork returns the JSON form of config.
func DescribeNetwork(config *genesis.Config) Network {
	network := Network{
		NetworkID:          config.NetworkID,
		ConfigDigest:       config.Digest,
		Name:               config.Name,
		RoundPeriodSeconds: config.Settings.Period().Seconds(),
		Settings:           config.Settings,
		Model:              config.Model,
		Members:            config.Members,
		RecipeStatus:       newRecipeStatus(config, config.FirstRound),
	}
	network.Settings.FragmentCount, network.Settings.ResultBits = config.Settings.GetFragmentCount(), config.Settings.GetResultBits()
	network.Settings.MinActiveWeight = config.Settings.GetMinActiveWeight()
	for _, fragment := range config.Fragments() {
		var rows []TensorRows
		for index, tensor := range fragment.Tensors {
			if slice := fragment.Slices[index]; tensor.HasValues() {
				rows = append(rows, TensorRows{tensor.Name, slice.FirstRow, slice.RowCount})
			}
		}
		network.Fragments = append(network.Fragments, rows)
	}
	return network
}
