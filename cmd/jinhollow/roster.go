package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/pelletier/go-toml/v2"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/signing"
)

func init() {
	registerCommand("roster", "Show the roster; propose and approve changes of roster and settings.", &rosterCommand{})
}

type rosterCommand struct {
	Show      rosterShowCommand      `cmd:"" help:"Print the roster in force."`
	Propose   rosterProposeCommand   `cmd:"" help:"Propose a change, with this full node's approval."`
	Weights   rosterWeightsCommand   `cmd:"" help:"Derive weights from the steps that the labs report, and optionally propose them."`
	Proposals rosterProposalsCommand `cmd:"" help:"List the pending proposals."`
	Approve   rosterApproveCommand   `cmd:"" help:"Approve a pending proposal. An approval cannot be withdrawn."`
	Delegate  rosterDelegateCommand  `cmd:"" help:"Approve the routine proposals that another full node approves, or revoke that."`
	Leave     rosterLeaveCommand     `cmd:"" help:"Make this lab inactive until its next accepted update. It stays in the roster. Stop its trainer first."`
}

type rosterShowCommand struct {
	clientFlags
	outputFlags
}

// warnIfNotCurrent leaves a failed request to the caller's next one.
func warnIfNotCurrent(ctx context.Context, client *api.Client) {
	if status, err := client.GetStatus(ctx); err == nil && !status.Current {
		fmt.Fprintf(os.Stderr, "the node is not current: this is the state of round %d, and later rounds may have changed it\n", status.Round)
	}
}

func (c *rosterShowCommand) Run(ctx context.Context) error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	warnIfNotCurrent(ctx, client)
	network, err := client.GetNetwork(ctx)
	if err != nil {
		return err
	}
	members := slices.Clone(network.Members)
	for index := range members {
		members[index].Address = cmp.Or(network.Addresses[genesis.Participant(index)], members[index].Address)
	}
	digest := network.ConfigDigest
	if network.Settings.State == genesis.Ended {
		if digest, err = getLastRoundConfigDigest(ctx, client); err != nil {
			return err
		}
	}
	return c.printResult(network, fmt.Sprintf("state: %s\nconfig digest: %s\n\n%s", network.Settings.State, digest, formatMembers(members, network.Activity)))
}

// getLastRoundConfigDigest returns the digest for verify --config-digest of an ended run, whose last config has no round.
func getLastRoundConfigDigest(ctx context.Context, client *api.Client) (signing.Hash, error) {
	status, err := client.GetStatus(ctx)
	if err != nil || status.DecidedRound == 0 {
		return signing.Hash{}, err
	}
	document, err := client.GetRound(ctx, status.DecidedRound, 0)
	return document.ConfigDigest, err
}

func formatMembers(members []genesis.Member, activity certificate.Activity) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "participant\tname\trole\taddress\tpublic key\tweight\tcapacity\tactivity")
	for participant, member := range members {
		role := "light"
		if member.Removed {
			role = "removed"
		} else if member.Full {
			role = "full"
		}
		capacity := ""
		if member.CapacityMbit != 0 {
			capacity = fmt.Sprintf("%v Mbit/s", member.CapacityMbit)
		}
		fmt.Fprintf(table, "%d\t%q\t%s\t%s\t%s\t%d\t%s\t%s\n", participant, member.Name, role, member.Address, member.PublicKey, member.GetWeight(), capacity,
			describeActivity(activity.Get(genesis.Participant(participant))))
	}
	table.Flush()
	return text.String()
}

// describeActivity returns "" for an active lab that was not missing.
func describeActivity(lab certificate.LabActivity) string {
	switch {
	case lab.State() != certificate.Active:
		return string(lab.State())
	case lab.MissingRounds > 0:
		return fmt.Sprintf("missing for %d rounds", lab.MissingRounds)
	}
	return ""
}

type rosterProposeCommand struct {
	Add          []string                        `placeholder:"ENTRY" sep:"none" help:"Add the lab of this public entry file, or those of this directory. Repeatable."`
	Remove       []genesis.Participant           `placeholder:"PARTICIPANT" help:"Remove a lab."`
	Demote       []genesis.Participant           `placeholder:"PARTICIPANT" help:"Make a full node a light node."`
	Promote      map[genesis.Participant]string  `placeholder:"PARTICIPANT=HOST:PORT" help:"Make a light node a full node at this address."`
	ReplaceKey   map[genesis.Participant]string  `placeholder:"PARTICIPANT=ENTRY" help:"Give a lab the key of this public entry file."`
	Weight       map[genesis.Participant]int     `placeholder:"PARTICIPANT=WEIGHT" help:"Change a lab's weight. Repeatable."`
	CapacityMbit map[genesis.Participant]float64 `placeholder:"PARTICIPANT=RATE" help:"Change a full node's download rate in Mbit/s. Repeatable."`
	Unban        []genesis.Participant           `placeholder:"PARTICIPANT" help:"Lift a lab's ban."`
	Set          map[string]string               `placeholder:"KEY=VALUE" help:"Change a setting, such as round_period=3m, or state=paused, running or ended. Repeatable."`
	Recipe       string                          `placeholder:"FILE" help:"Replace the recipe by this text file, or by that of this Hugging Face directory."`
	RecipeRound  uint64                          `placeholder:"ROUND" help:"The first round of --recipe (default: the round after the vote)."`
	Cancel       []signing.Hash                  `placeholder:"DIGEST" help:"End a proposal that has no quorum yet."`
	Description  string                          `placeholder:"TEXT" help:"Tell the approvers why."`
	clientFlags
	outputFlags
}

func (c *rosterProposeCommand) Run(ctx context.Context) error {
	amendment, err := c.buildAmendment()
	if err != nil {
		return err
	}
	client, err := c.newClient()
	if err != nil {
		return err
	}
	network, err := client.GetNetwork(ctx)
	if err != nil {
		return err
	}
	if err := checkWeightsDeclared(network.Members, amendment.Add); err != nil {
		return err
	}
	if err := checkPending(ctx, client, c.Cancel); err != nil {
		return err
	}
	// This release does not train under such a protocol version, so any change includes the upgrade.
	if network.Settings.ProtocolVersion < genesis.ProtocolVersion {
		amendment.Settings["protocol_version"] = genesis.ProtocolVersion
	}
	text, err := encodeAmendment(amendment)
	if err != nil {
		return err
	}
	proposal, err := client.Propose(ctx, string(text))
	if err != nil {
		return err
	}
	return c.printResult(proposal, formatProposal(proposal))
}

// checkPending refuses a mistyped digest, whose cancellation would pass without any effect. A proposal that has expired for lack of
// a sponsor still has valid approvals, so it can be cancelled too.
func checkPending(ctx context.Context, client *api.Client, digests []signing.Hash) error {
	for _, digest := range digests {
		pending, pendingError := client.ListProposals(ctx)
		expired, expiredError := client.ListExpiredProposals(ctx)
		if err := cmp.Or(pendingError, expiredError); err != nil {
			return err
		}
		if !slices.ContainsFunc(slices.Concat(pending, expired), func(proposal api.Proposal) bool { return proposal.Digest == digest }) {
			return inputErrorf("--cancel: no pending proposal has digest %s", digest)
		}
	}
	return nil
}

func (c *rosterProposeCommand) buildAmendment() (genesis.Amendment, error) {
	amendment := genesis.Amendment{
		Description: c.Description, Cancel: c.Cancel, Remove: c.Remove, Demote: c.Demote, Unban: c.Unban, Settings: parseSettingValues(c.Set),
	}
	var err error
	if amendment.Add, err = loadEntries(c.Add); err != nil {
		return amendment, err
	}
	if amendment.Recipe, err = buildRecipeChange(c.Recipe, c.RecipeRound); err != nil {
		return amendment, err
	}
	for _, participant := range slices.Sorted(maps.Keys(c.Weight)) {
		amendment.SetMember = append(amendment.SetMember, genesis.MemberEdit{Participant: participant, Resources: genesis.Resources{Weight: new(c.Weight[participant])}})
	}
	for _, participant := range slices.Sorted(maps.Keys(c.CapacityMbit)) {
		if rate := c.CapacityMbit[participant]; !(rate > 0) {
			return amendment, inputErrorf("--capacity-mbit gives participant %d the rate %v, expected a positive one", participant, rate)
		}
		amendment.SetMember = append(amendment.SetMember, genesis.MemberEdit{Participant: participant, Resources: genesis.Resources{CapacityMbit: c.CapacityMbit[participant]}})
	}
	for _, participant := range slices.Sorted(maps.Keys(c.Promote)) {
		amendment.Promote = append(amendment.Promote, genesis.Promotion{Participant: participant, Address: c.Promote[participant]})
	}
	for _, participant := range slices.Sorted(maps.Keys(c.ReplaceKey)) {
		member, err := loadEntry(c.ReplaceKey[participant])
		if err != nil {
			return amendment, err
		}
		amendment.ReplaceKey = append(amendment.ReplaceKey, genesis.KeyReplacement{Participant: participant, PublicKey: member.PublicKey})
	}
	return amendment, nil
}

// encodeAmendment writes set_member and add as inline tables if the text would exceed genesis.ShortAmendmentBytes. Without
// its spaces, set_member fits with every member of a roster.
func encodeAmendment(amendment genesis.Amendment) ([]byte, error) {
	text, err := amendment.Encode()
	if err != nil || len(text) <= genesis.ShortAmendmentBytes {
		return text, err
	}
	edits, editsError := toml.Marshal(struct {
		SetMember []genesis.MemberEdit `toml:"set_member,inline,omitempty"`
	}{amendment.SetMember})
	additions, additionsError := toml.Marshal(struct {
		Add []genesis.Member `toml:"add,inline,multiline,omitempty"`
	}{amendment.Add})
	amendment.SetMember, amendment.Add = nil, nil
	text, err = amendment.Encode()
	return slices.Concat(bytes.ReplaceAll(edits, []byte(" "), nil), additions, text), errors.Join(editsError, additionsError, err)
}

type rosterProposalsCommand struct {
	Expired bool `help:"List the proposals that another change has ended instead, and why."`
	clientFlags
	outputFlags
}

func (c *rosterProposalsCommand) Run(ctx context.Context) error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	warnIfNotCurrent(ctx, client)
	expired, err := client.ListExpiredProposals(ctx)
	if err != nil {
		return err
	}
	if c.Expired {
		return c.printResult(expired, formatProposals(expired, "expired"))
	}
	pending, err := client.ListProposals(ctx)
	if err != nil {
		return err
	}
	text := formatProposals(pending, "pending")
	if len(expired) > 0 {
		text += fmt.Sprintf("%d expired; --expired lists them\n", len(expired))
	}
	return c.printResult(pending, text)
}

func formatProposals(proposals []api.Proposal, state string) string {
	var text strings.Builder
	for _, proposal := range proposals {
		fmt.Fprintln(&text, formatProposal(proposal))
	}
	fmt.Fprintf(&text, "%d %s\n", len(proposals), state)
	return text.String()
}

type rosterApproveCommand struct {
	Digest signing.Hash `arg:"" help:"The digest that roster proposals prints."`
	clientFlags
	outputFlags
}

func (c *rosterApproveCommand) Run(ctx context.Context) error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	proposal, err := client.Approve(ctx, c.Digest)
	if err != nil {
		return err
	}
	return c.printResult(proposal, formatProposal(proposal))
}

// formatProposal escapes the amendment's non-printing characters, with which its
// author could hide a line from the operator who approves it.
func formatProposal(proposal api.Proposal) string {
	var text strings.Builder
	fmt.Fprintf(&text, "proposal %s\napproved by %v: %d of the %d required\n", proposal.Digest, proposal.Approvers, len(proposal.Approvers), proposal.Quorum)
	for line := range strings.SplitSeq(strings.TrimSpace(proposal.Amendment), "\n") {
		quoted := fmt.Sprintf("%q", line)
		fmt.Fprintf(&text, "  | %s\n", quoted[1:len(quoted)-1])
	}
	if proposal.ExpiryReason != "" {
		fmt.Fprintf(&text, "expired: %q\n", proposal.ExpiryReason)
	}
	for _, warning := range proposal.Warnings {
		fmt.Fprintln(&text, "warning:", warning)
	}
	return text.String()
}
