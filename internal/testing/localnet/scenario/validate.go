package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

const maxDuration = Duration(24 * time.Hour)

// Validate returns an error that names every invalid key.
func (s *Scenario) Validate() error {
	if err := checkRange("labs", &s.Labs, genesis.MinFullNodes, genesis.MaxMembers); err != nil {
		return err
	}
	problems := []error{
		checkRange("full_nodes", &s.FullNodes, genesis.MinFullNodes, s.CountFounders()),
		checkRange("rounds", &s.Rounds, 0, LastPossibleRound),
		s.Genesis.Validate(),
		checkRange("model.parameters", &s.Model.Parameters, 1, genesis.MaxParameters),
		checkChoice("model.trainer", s.Model.Trainer, TrainerBuiltin, TrainerSynthetic, TrainerExternal),
		s.Model.ExternalLabs.checkBelow("model.external_labs", s.Labs),
		checkRange("data.dirichlet_alpha", &s.Data.DirichletAlpha, 0, 1e9),
		checkRange("data.size_sigma", &s.Data.SizeSigma, 0, 10),
		checkRange("gossip.forced_event_rate", &s.Gossip.ForcedEventRate, 0, 1000),
	}
	if s.Model.Trainer == TrainerBuiltin && s.Model.InitialModel+s.Model.Recipe != "" {
		problems = append(problems, errors.New(`model.file and model.recipe need model.trainer = "external" or "synthetic"`))
	}
	addProblems := func(table string, index int, entryProblems ...error) {
		for _, err := range entryProblems {
			if err != nil {
				problems = append(problems, fmt.Errorf("[[%s]] entry %d: %w", table, index+1, err))
			}
		}
	}
	for index, entry := range s.Publishes {
		addProblems("publish", index, entry.Nodes.checkBelow("nodes", s.Labs),
			checkRange("median", entry.Median, 0, maxDuration), checkRange("max", entry.Max, 0, maxDuration),
			checkRange("sigma", entry.Sigma, 0, 10), checkRange("before_deadline", entry.BeforeDeadline, 0, maxDuration))
	}
	for index, entry := range s.Links {
		addProblems("link", index, entry.Nodes.checkBelow("nodes", s.Labs),
			checkRange("upload_mbit", entry.UploadMbit, 0, 1e6), checkRange("download_mbit", entry.DownloadMbit, 0, 1e6),
			checkRange("sigma", &entry.Sigma, 0, 3), checkRange("upload_ratio", &entry.UploadRatio, 0, 100),
			checkRange("loss_percent", entry.LossPercent, 0, 10),
			checkRange("round_trip", entry.RoundTrip, 0, Duration(time.Minute)))
	}
	for index, entry := range s.Hosts {
		addProblems("host", index, entry.Nodes.checkBelow("nodes", s.Labs), entry.Neighbors.checkBelow("neighbors", s.FullNodes),
			checkRange("false_refusal_rate", entry.FalseRefusalRate, 0, 1), checkRange("cpu_speed", entry.CPUSpeed, 0.001, 1000),
			checkRange("fsync_delay", entry.FsyncDelay, 0, maxDuration), entry.Resources.Validate())
	}
	for index := range s.Adversaries {
		addProblems("adversary", index, s.validateAdversary(&s.Adversaries[index])...)
	}
	for index := range s.Faults {
		addProblems("fault", index, s.validateFault(&s.Faults[index])...)
	}
	nextParticipant := s.CountFounders()
	for index, entry := range s.Changes {
		addProblems("change", index, checkRange("round", &entry.Round, 1, LastPossibleRound),
			entry.Add.checkBelow("add", s.Labs), entry.Remove.checkBelow("remove", s.Labs),
			entry.Promote.checkBelow("promote", s.Labs), entry.Demote.checkBelow("demote", s.Labs),
			new(s.Genesis).Override(entry.Settings))
		for _, node := range entry.Add.ListBelow(s.Labs) {
			if node != nextParticipant {
				addProblems("change", index, fmt.Errorf("add names node %d, expected the next unused index, %d", node, nextParticipant))
			}
			nextParticipant++
		}
	}
	for index, entry := range s.Expectations {
		addProblems("expect", index, entry.Nodes.checkBelow("nodes", s.Labs),
			checkChoice("outcome", entry.Outcome, "accept", "exclude", "missing", "rejected", "equivocation", "banned", "late", "unpaid"))
	}
	return errors.Join(problems...)
}

func (s *Scenario) validateAdversary(a *Adversary) []error {
	problems := []error{
		checkChoice("kind", a.Kind, slices.Concat(LabAdversaryKinds, FullNodeAdversaryKinds)...),
		a.Nodes.checkBelow("nodes", s.Labs),
		a.Victims.checkBelow("victims", s.Labs),
		checkRange("factor", &a.Factor, -1e12, 1e12),
		checkRange("noise", &a.Noise, 0, 1e12),
		checkRange("surround", a.Surround, 0, s.CountFounders()-1),
		checkRange("branches", &a.Branches, 0, 1<<20),
	}
	for _, share := range a.Shares {
		problems = append(problems, checkRange("shares", &share, 0, 1))
	}
	if a.Kind == "equivocate" && (len(a.Shares) < 2 || len(a.Shares) > 8) {
		problems = append(problems, fmt.Errorf("shares has %d values, expected 2 to 8", len(a.Shares)))
	}
	if a.IsFullNodeKind() && a.Surround == nil && slices.ContainsFunc(a.Nodes.ListBelow(s.Labs), func(node int) bool { return !s.IsEverFull(node) }) {
		problems = append(problems, fmt.Errorf("kind %q needs full nodes, but nodes is %q and the full nodes are 0-%d", a.Kind, a.Nodes, s.FullNodes-1))
	}
	return problems
}

func (s *Scenario) validateFault(f *Fault) []error {
	problems := []error{
		checkChoice("kind", f.Kind, FaultKill, FaultStop, FaultPause, FaultPartition, FaultPowerLoss, FaultDiskFull),
		checkChoice("trigger", f.Trigger, TriggerOpen, TriggerPublish, TriggerFirstDecision, TriggerFirstModel),
		checkChoice("disk", f.Disk, DiskKept, DiskOld, DiskEmpty),
		f.Nodes.checkBelow("nodes", s.Labs),
		checkRange("offset", &f.Offset, 0, maxDuration),
		checkRange("duration", f.Duration, 0, maxDuration),
		checkRange("max_recovery", &f.MaxRecovery, 0, maxDuration),
		checkRange("age_rounds", f.AgeRounds, 0, f.Round-1),
		checkRange("count", &f.Count, 0, s.Labs),
	}
	if f.Disk != DiskKept && !f.EndsProcess() {
		problems = append(problems, fmt.Errorf("disk is %q, but kind %q does not restart the node", f.Disk, f.Kind))
	}
	if f.OneWay && f.Kind != FaultPartition {
		problems = append(problems, fmt.Errorf("one_way is set, but kind is %q", f.Kind))
	}
	return problems
}

// checkRange accepts a nil value.
func checkRange[T ~int | ~int64 | ~uint64 | ~float64](key string, value *T, minimum, maximum T) error {
	if value == nil || (*value >= minimum && *value <= maximum) {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", key, *value, minimum, maximum)
}

func checkChoice(key, value string, choices ...string) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, expected one of %s", key, value, strings.Join(choices, ", "))
}
