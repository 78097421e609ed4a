package chain

import (
	"errors"
	"maps"
	"syscall"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func certifyRound(network testnetwork.Network, head *Head, table certificate.Table, amendment string) (certificate.Decision, certificate.Model) {
	network.Config = head.Config
	round := head.CertifiedRound + 1
	decision := head.GetRoundContext().NewDecision(table, amendment, signing.Hash{})
	decision.Certificate = network.Certify(decision.Statement.Message())
	statement := certificate.ModelStatement{NetworkID: head.Config.NetworkID, Round: round, DecisionDigest: decision.Statement.Digest(), ModelHash: signing.Hash{byte(round)}}
	return decision, certificate.Model{Statement: statement, Certificate: network.Certify(statement.Message())}
}

func mustOpen(t *testing.T, disk store.FS, network testnetwork.Network) *Chain {
	t.Helper()
	c, err := Open(disk, network.Config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func TestHeadSurvivesPowerLoss(t *testing.T) {
	network, disk := testnetwork.New(5, 4), memoryfs.New()
	c := mustOpen(t, disk, network)
	requireSameAfterCrash := func() {
		t.Helper()
		for _, dropsCache := range []bool{false, true} {
			clone := disk.CrashClone(nil)
			if dropsCache {
				clone.RemoveAll(bansFileName)
			}
			actual, expected := mustOpen(t, clone, network).GetHead(), c.GetHead()
			if actual.GetDecidedRound() != expected.GetDecidedRound() || actual.PreviousDigest != expected.PreviousDigest || actual.ModelHash != expected.ModelHash ||
				actual.Config.Digest != expected.Config.Digest || !maps.Equal(actual.Bans, expected.Bans) {
				t.Fatalf("the head is %+v after a crash, expected %+v", actual, expected)
			}
		}
	}
	for round, amendment := range []string{"", "[settings]\nban_rounds = 3\n", "", ""} {
		table := make(certificate.Table, 5)
		if round < 3 {
			table[round].Kind = certificate.Equivocation
		}
		decision, model := certifyRound(network, c.GetHead(), table, amendment)
		if err := c.AddDecision(decision); err != nil {
			t.Fatal(err)
		}
		requireSameAfterCrash()
		if err := c.AddModel(model); err != nil {
			t.Fatal(err)
		}
		requireSameAfterCrash()
	}
	head := c.GetHead()
	if head.CertifiedRound != 4 || head.GetConfig(2) != network.Config || head.GetConfig(3).Settings.BanRounds != 3 || head.Bans[2].LastRound != 6 {
		t.Errorf("the head is %+v", head)
	}
}

func TestOnlyTheNextValidDurableCertificateMovesTheHead(t *testing.T) {
	network, disk := testnetwork.New(4, 4), memoryfs.New()
	c := mustOpen(t, disk, network)
	first := c.GetHead()
	table := make(certificate.Table, 4)
	decision, model := certifyRound(network, first, table, "")
	belowQuorum := decision
	belowQuorum.Certificate.Signatures = decision.Certificate.Signatures[:2]
	otherBranch, _ := certifyRound(network, &Head{Config: network.Config, PreviousDigest: signing.Hash{1}}, table, "")
	for _, invalid := range []certificate.Decision{belowQuorum, otherBranch} {
		if err := c.AddDecision(invalid); !errors.Is(err, ErrInvalid) {
			t.Errorf("error is %v, expected ErrInvalid", err)
		}
	}
	later, _ := certifyRound(network, &Head{Config: network.Config, CertifiedRound: 7}, table, "")
	if err := errors.Join(c.AddDecision(later), c.AddModel(model)); err != nil {
		t.Error(err)
	}
	disk.SetWriteError(syscall.ENOSPC)
	if err := c.AddDecision(decision); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("error is %v, expected ENOSPC", err)
	}
	if c.GetHead() != first {
		t.Fatal("the head has moved")
	}
	disk.SetWriteError(nil)
	if err := errors.Join(c.Reopen(), c.AddDecision(decision), c.AddModel(model)); err != nil || c.GetHead().CertifiedRound != 1 {
		t.Fatalf("the certified round is %d (error: %v)", c.GetHead().CertifiedRound, err)
	}
	<-first.Superseded()
}
