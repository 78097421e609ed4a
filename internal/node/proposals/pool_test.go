package proposals

import (
	"errors"
	"fmt"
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
