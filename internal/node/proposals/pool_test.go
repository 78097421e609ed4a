package proposals

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func buildChange(network testnetwork.Network, banRounds int, signers ...genesis.Participant) certificate.Change {
	change := certificate.Change{ConfigDigest: network.Config.Digest, Amendment: fmt.Sprintf("[settings]\nban_rounds = %d\n", banRounds)}
	for _, signer := range signers {
		signature := network.Keys[signer].Sign(change.Message(network.Config.NetworkID))
		change.Approvals.Signatures = append(change.Approvals.Signatures, certificate.Signature{Signer: signer, Signature: signature})
	}
	return change
}

func TestApprovalsMergeUpToAQuorum(t *testing.T) {
	network, disk := testnetwork.New(5, 4), memoryfs.New()
	pool, _ := Load(disk, network.Config)
	forged := buildChange(network, 1, 0, 2)
	forged.Approvals.Signatures[1].Signature[0] ^= 1
	for _, step := range []struct {
		change  certificate.Change
		isValid bool
	}{
		{buildChange(network, 1), false},
		{buildChange(network, 1, 0), true},
		{buildChange(network, 1, 0, 1), true},
		{buildChange(network, 1, 4), false}, // a light node
		{buildChange(network, 1, 2, 2), false},
		{forged, false},
	} {
		if err := pool.Add(step.change); (err == nil) != step.isValid {
			t.Errorf("adding approvals %v gives error %v", step.change.Approvals, err)
		}
	}
	if pool.List()[0].Verify(network.Config) == nil {
		t.Fatal("two approvals count as a quorum")
	}
	if err := errors.Join(pool.Add(buildChange(network, 1, 3)), pool.Save(disk)); err != nil {
		t.Fatal(err)
	}
	loaded, _ := Load(disk.CrashClone(nil), network.Config)
	if change := loaded.List()[0]; change.Verify(network.Config) != nil {
		t.Errorf("the approved change is %+v", change)
	}
}

func TestOneSignerCannotFillThePool(t *testing.T) {
	network := testnetwork.New(4, 4)
	pool, _ := Load(memoryfs.New(), network.Config)
	for index := range MaxPerSponsor {
		if err := pool.Add(buildChange(network, index, 0)); err != nil {
			t.Fatal(err)
		}
	}
	if err := pool.Add(buildChange(network, 100, 0)); !errors.Is(err, ErrLimit) {
		t.Errorf("error is %v, expected ErrLimit", err)
	}
	if err := errors.Join(pool.Add(buildChange(network, 100, 1)), pool.Add(buildChange(network, 100, 0))); err != nil {
		t.Errorf("another proposer is refused: %v", err)
	}
}

func TestLongProposalCountsOncePerShortAmendment(t *testing.T) {
	network := testnetwork.New(4, 4)
	pool, _ := Load(memoryfs.New(), network.Config)
	change := buildChange(network, 100)
	change.Amendment += "#" + strings.Repeat("x", (MaxPerSponsor-2)*genesis.ShortAmendmentBytes)
	change.Approvals.Signatures = []certificate.Signature{{Signer: 0, Signature: network.Keys[0].Sign(change.Message(network.Config.NetworkID))}}
	if err := errors.Join(pool.Add(change), pool.Add(buildChange(network, 1, 0))); err != nil {
		t.Fatal(err)
	}
	if err := pool.Add(buildChange(network, 2, 0)); !errors.Is(err, ErrLimit) {
		t.Errorf("error is %v, expected ErrLimit", err)
	}
}

func TestConcurrentAddsKeepTheLimitAndEachApprovalOnce(t *testing.T) {
	network := testnetwork.New(4, 4)
	pool, _ := Load(memoryfs.New(), network.Config)
	var adders sync.WaitGroup
	for index := range 16 * MaxPerSponsor {
		adders.Go(func() { _ = pool.Add(buildChange(network, index/4, 0)) }) // Most get ErrLimit.
	}
	adders.Wait()
	changes := pool.List()
	if len(changes) != MaxPerSponsor {
		t.Errorf("the pool has %d proposals, expected %d", len(changes), MaxPerSponsor)
	}
	for _, change := range changes {
		if err := change.VerifyProposal(network.Config); err != nil {
			t.Error(err)
		}
	}
}

func TestProposalSurvivesExactlyTheChangesThatItDoesNotConflictWith(t *testing.T) {
	network := testnetwork.New(7, 6)
	formatAdd := func(index int) string {
		return fmt.Sprintf("[[add]]\nname = 'new-%d'\npublic_key = %q\nfull = true\naddress = 'host-%[1]d:1'\n", index, testnetwork.NewKey(index).Public())
	}
	const pause, resume = "[settings]\nstate = 'paused'\n", "[settings]\nstate = 'running'\n"
	const weight, rollback = "[[set_member]]\nparticipant = 6\nweight = 3\n", "[rollback]\nround = 0\nmodel_hash = '%064d'\n"
	replaceKey := fmt.Sprintf("replace_key = [{participant = 4, public_key = %q}]", testnetwork.NewKey(30).Public())
	var manyChanges []string
	for index := range genesis.MaxSurvivedChanges + 1 {
		manyChanges = append(manyChanges, fmt.Sprintf("[settings]\nban_rounds = %d\n", index+1))
	}
	pauseDigest := certificate.Change{ConfigDigest: network.Config.Digest, Amendment: pause}.Digest(network.Config.NetworkID)
	for name, test := range map[string]struct {
		proposal string
		changes  []string
		// expected is "pending", "absent", or a part of the reason of the expiry.
		expected string
	}{
		"other subjects":         {pause, []string{weight, formatAdd(20), fmt.Sprintf(rollback, 1)}, "pending"},
		"two additions":          {formatAdd(20), []string{formatAdd(21)}, "pending"},
		"replay":                 {pause, []string{pause, resume}, "absent"},
		"replay of another text": {pause, []string{"description = 'x'\n" + pause, resume}, "round 2"},
		"replay of an addition":  {formatAdd(20), []string{formatAdd(20), "remove = [7]\n"}, "absent"},
		"same participant":       {"demote = [4]\n", []string{replaceKey}, "participant 4"},
		"same weight":            {weight, []string{strings.Replace(weight, "3", "2", 1)}, "weight of participant 6"},
		"name is free again":     {formatAdd(20), []string{strings.ReplaceAll(formatAdd(21), "new-21", "NEW-20"), "remove = [7]\n"}, "new-20"},
		"address is free again":  {formatAdd(20), []string{strings.ReplaceAll(formatAdd(21), "host-21", "host-20"), "demote = [7]\n"}, "host-20:1"},
		"effect is new again":    {pause + "outer_rate = 1.0\n", []string{pause, resume}, "round 2"},
		"all effects in steps":   {weight + pause, []string{weight, pause, resume}, "round 3"},
		"rate of a new key":      {replaceKey, []string{"set_member = [{participant = 4, capacity_mbit = 9, weight = 2}]"}, "pending"},
		"pause before the end":   {"[settings]\nstate = 'ended'\n", []string{pause}, "pending"},
		"pause and removal":      {"remove = [4]\n" + pause, []string{pause, resume}, "pending"},
		"two rollbacks":          {fmt.Sprintf(rollback, 1), []string{fmt.Sprintf(rollback, 2)}, "a rollback"},
		"two departures":         {"demote = [4]\n", []string{"remove = [5]\n"}, "departure of full nodes"},
		"invalid result":         {weight, []string{"remove = [6]\n"}, "participant 6 is not in the roster"},
		"end of the run":         {weight, []string{"[settings]\nstate = 'ended'\n"}, "ended all proposals"},
		"cancellation":           {pause, []string{fmt.Sprintf("cancel = [%q]\n", pauseDigest)}, "cancelled"},
		"many changes":           {pause, manyChanges, "pending"},
	} {
		t.Run(name, func(t *testing.T) {
			change, disk := certificate.Change{ConfigDigest: network.Config.Digest, Amendment: test.proposal}, memoryfs.New()
			change.Approvals = network.Certify(change.Message(network.Config.NetworkID))
			config := network.Config
			pool, _ := Load(disk, config)
			err := errors.Join(pool.Add(change), pool.Save(disk))
			for _, text := range test.changes {
				if err == nil {
					config, err = config.Amend([]byte(text), config.FirstRound+1)
				}
				if err != nil {
					t.Fatal(err)
				}
				pool.SetConfig(config)
			}
			if isValid := change.CheckAmendment(config) == nil; isValid != (test.expected == "pending") {
				t.Errorf("CheckAmendment gives %v, expected %q", change.CheckAmendment(config), test.expected)
			}
			loaded, _ := Load(disk, config)
			for _, pool := range []*Pool{pool, loaded} {
				actual := "absent"
				if expired := pool.ListExpired(); len(expired) > 0 {
					actual = expired[0].Reason
				} else if len(pool.List()) > 0 {
					actual = "pending"
				}
				if !strings.Contains(actual, test.expected) {
					t.Errorf("the proposal's state is %q, expected %q", actual, test.expected)
				}
			}
		})
	}
}

func TestProposalThatExpiredUnderVersion5StaysExpired(t *testing.T) {
	base := testnetwork.New(7, 6, func(file *genesis.File) { file.Settings.ProtocolVersion = 5 }).Config
	config, change := base, certificate.Change{ConfigDigest: base.Digest, Amendment: "settings.state = 'paused'"}
	for index := range genesis.MaxSurvivedChanges + 1 {
		if err := change.CheckAmendment(config); err != nil {
			t.Fatalf("after %d changes: %v", index, err)
		}
		config, _ = config.Preview(fmt.Sprintf("set_member = [{participant = 4, weight = %d}]", index+2))
	}
	demotion := certificate.Change{ConfigDigest: base.Digest, Amendment: "demote = [4]"}
	for expected, change := range map[string]certificate.Change{"that a proposal can survive": change, "participant 4": demotion} {
		if conflict := FindConflict(config, change); conflict == nil || !strings.Contains(conflict.Reason, expected) {
			t.Errorf("%q has the conflict %v, expected %q", change.Amendment, conflict, expected)
		}
	}
}

func TestPeersWithAnotherConfigIgnoreEachOthersApprovals(t *testing.T) {
	network := testnetwork.New(5, 4)
	next, err := network.Config.Amend([]byte("demote = [3]\n[[promote]]\nparticipant = 4\naddress = 'host:1'\n"), 2)
	if err != nil {
		t.Fatal(err)
	}
	behind, _ := Load(memoryfs.New(), network.Config)
	ahead, _ := Load(memoryfs.New(), next)
	exchange := func() error {
		return errors.Join(ahead.AddEncoded([][]byte{behind.Encode(behind.List()[0])}), behind.AddEncoded([][]byte{ahead.Encode(ahead.List()[0])}))
	}
	if err := errors.Join(behind.Add(buildChange(network, 1, 0, 3)), ahead.Add(buildChange(network, 1, 1, 4)), exchange()); err != nil {
		t.Fatal(err)
	}
	behind.TakeNewApprovals()
	if behind.SetConfig(next); len(behind.TakeNewApprovals()) != 1 {
		t.Error("the surviving proposal is not spread again")
	}
	if err := errors.Join(exchange(), behind.List()[0].Verify(next), ahead.List()[0].Verify(next)); err != nil {
		t.Error(err)
	}
}
