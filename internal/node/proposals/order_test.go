package proposals

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func addApprovals(t *testing.T, pool *Pool, network testnetwork.Network, amendment string, signers ...genesis.Participant) certificate.Change {
	change := certificate.Change{ConfigDigest: network.Config.Digest, Amendment: amendment}
	for _, signer := range signers {
		signature := network.Keys[signer].Sign(change.Message(network.Config.NetworkID))
		change.Approvals.Signatures = append(change.Approvals.Signatures, certificate.Signature{Signer: signer, Signature: signature})
	}
	if err := pool.Add(change); err != nil {
		t.Fatal(err)
	}
	return change
}

func TestEndIsRefusedWhileAProposalHasLostItsQuorum(t *testing.T) {
	const end, amendment = "settings.state = 'ended'\n", "settings.ban_rounds = 7"
	network := testnetwork.New(4, 4)
	config := network.Config
	pool, _ := Load(memoryfs.New(), config)
	digest := addApprovals(t, pool, network, amendment, 0, 1, 2).Digest(config.NetworkID)
	addApprovals(t, pool, network, "settings.outer_rate = 0.5", 0, 1)
	for _, change := range []string{fmt.Sprintf("replace_key = [{participant = 2, public_key = %q}]", testnetwork.NewKey(30).Public()), "settings.link_mbit = 7.0"} {
		var err error
		if config, err = config.Preview(change); err != nil {
			t.Fatal(err)
		}
		pool.SetConfig(config)
	}
	checkText := func(text string) error {
		return pool.CheckAgreed(certificate.Change{ConfigDigest: config.Digest, Amendment: text})
	}
	if err := checkText(end); !strings.Contains(fmt.Sprint(err), digest.String()) {
		t.Errorf("error is %v, expected one that names proposal %s", err, digest)
	}
	for _, text := range []string{end + fmt.Sprintf("cancel = ['%s']", digest), "settings.state = 'paused'"} {
		if err := checkText(text); err != nil {
			t.Errorf("%q is refused: %v", text, err)
		}
	}
	addApprovals(t, pool, network, amendment, 3)
	if err := checkText(end); err != nil {
		t.Errorf("the end is refused although the proposal has its quorum again: %v", err)
	}
}

func TestCheckAgreedRefusesExactlyWhatEndangersAnApprovedChange(t *testing.T) {
	const end, rate = "settings.state = 'ended'", "settings.outer_rate = 0.9\n"
	rollback := fmt.Sprintf("rollback = {round = 0, model_hash = '%064d'}", 1)
	formatWeight := func(participant, weight int) string {
		return fmt.Sprintf("set_member = [{participant = %d, weight = %d}]\n", participant, weight)
	}
	formatKey := func(participant int) string {
		return fmt.Sprintf("replace_key = [{participant = %d, public_key = %q}]", participant, testnetwork.NewKey(30).Public())
	}
	formatAdd := func(index int) string {
		return fmt.Sprintf("add = [{name = 'new-%d', public_key = %q, full = true, address = 'host-%[1]d:1'}]", index, testnetwork.NewKey(index).Public())
	}
	for name, test := range map[string]struct {
		version int
		// Participants 0 to 2 have approved agreed.
		agreed   []string
		proposal string
		// expected is a part of the error, or empty.
		expected string
	}{
		"upgrade":                   {5, []string{rollback}, "settings.protocol_version = 6", "could end"},
		"end under version 5":       {5, []string{rollback}, end, "could end"},
		"end":                       {6, []string{rollback, "settings.state = 'paused'"}, end, ""},
		"two values of a setting":   {6, []string{rate + formatWeight(1, 2)}, "settings.outer_rate = 0.3\n" + formatWeight(2, 2), "another value"},
		"two values of a weight":    {6, []string{rate + formatWeight(1, 2)}, "settings.ban_rounds = 7\n" + formatWeight(1, 3), "another value"},
		"two recipes":               {6, []string{rate + "recipe = {round = 9, text = 'a'}"}, formatWeight(1, 2) + "recipe = {round = 9, text = 'b'}", "another value"},
		"repeated present value":    {6, []string{rate + "settings.state = 'running'"}, "settings.state = 'paused'", "another value"},
		"one value twice":           {6, []string{rate + formatWeight(1, 2)}, rate + formatWeight(2, 2), ""},
		"two additions":             {6, []string{formatAdd(20)}, formatAdd(21), ""},
		"no weight remains":         {6, []string{formatWeight(0, 0), formatWeight(1, 0), formatWeight(2, 0)}, formatWeight(3, 0), "together"},
		"end after approver's key":  {6, []string{formatKey(2), rollback}, end, "loses it"},
		"end after a larger quorum": {6, []string{formatAdd(20), rollback}, end, "loses it"},
		"end after another key":     {6, []string{formatKey(3), rollback}, end, ""},
		"end after only a key":      {6, []string{formatKey(2)}, end, ""},
	} {
		t.Run(name, func(t *testing.T) {
			network := testnetwork.New(4, 4, func(file *genesis.File) { file.Settings.ProtocolVersion = test.version })
			config := network.Config
			pool, _ := Load(memoryfs.New(), config)
			for _, amendment := range test.agreed {
				addApprovals(t, pool, network, amendment, 0, 1, 2)
			}
			if _, err := config.Preview(test.proposal); err != nil {
				t.Fatal(err)
			}
			err := pool.CheckAgreed(certificate.Change{ConfigDigest: config.Digest, Amendment: test.proposal})
			if (err == nil) != (test.expected == "") || !strings.Contains(fmt.Sprint(err), test.expected) {
				t.Errorf("error is %v, expected %q", err, test.expected)
			}
		})
	}
}

// See journal/bugs/bug-end-ignores-its-cancellation.md.
func TestOnlyAProposalWithoutAQuorumCanBeCancelled(t *testing.T) {
	network, rollback := testnetwork.New(4, 4), fmt.Sprintf("rollback = {round = 0, model_hash = '%064d'}", 1)
	config := network.Config
	pool, _ := Load(memoryfs.New(), config)
	for signer := range genesis.Participant(config.Quorum()) {
		digest := addApprovals(t, pool, network, rollback, signer).Digest(config.NetworkID)
		hasQuorum := int(signer)+1 == config.Quorum()
		for _, rest := range []string{"", "settings.state = 'paused'", "settings.state = 'ended'"} {
			err := pool.CheckAgreed(certificate.Change{ConfigDigest: config.Digest, Amendment: fmt.Sprintf("cancel = ['%s']\n%s", digest, rest)})
			if (err != nil) != hasQuorum || hasQuorum && !strings.Contains(err.Error(), "can no longer be cancelled") {
				t.Errorf("%d approvals, %q: the error is %v, expected a refusal: %t", signer+1, rest, err, hasQuorum)
			}
		}
	}
}
