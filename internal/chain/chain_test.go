package chain

import (
	"errors"
	"maps"
	"math/rand/v2"
	"sync/atomic"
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

func TestBatchStoresItsValidPrefixAndSurvivesAFailureAtAnyWrite(t *testing.T) {
	const roundCount, invalidRound = 140, 135 // The batch spans two segments.
	network := testnetwork.New(5, 4)
	source := mustOpen(t, memoryfs.New(), network)
	heads := []*Head{source.GetHead()}
	var decisions []certificate.Decision
	var models []certificate.Model
	for round := 1; round <= roundCount; round++ {
		table, amendment := make(certificate.Table, 5), ""
		if round == 130 {
			table[4].Kind, amendment = certificate.Equivocation, "[settings]\nban_rounds = 3\n"
		}
		decision, model := certifyRound(network, source.GetHead(), table, amendment)
		if err := errors.Join(source.AddTrustedDecision(decision), source.AddTrustedModel(model)); err != nil {
			t.Fatal(err)
		}
		heads, decisions, models = append(heads, source.GetHead()), append(decisions, decision), append(models, model)
	}
	models[invalidRound-1].Statement.ModelHash[1]++
	requireHead := func(actual *Head, minRound uint64) {
		t.Helper()
		if expected := heads[actual.CertifiedRound]; actual.CertifiedRound < minRound || actual.CertifiedRound >= invalidRound ||
			actual.PreviousDigest != expected.PreviousDigest || actual.Config.Digest != expected.Config.Digest || !maps.Equal(actual.Bans, expected.Bans) {
			t.Fatalf("the head is %+v, expected %+v and a round from %d to %d", actual, expected, minRound, invalidRound-1)
		}
	}
	base := memoryfs.New()
	c := mustOpen(t, base, network)
	if err := errors.Join(c.AddRounds(decisions[1:], models[1:]), c.AddRounds(decisions[:120], models[:120]), c.AddDecision(decisions[120])); err != nil {
		t.Fatal(err)
	}
	for failingIndex, err := 0, errors.ErrUnsupported; err != nil; failingIndex++ {
		disk := base.CrashClone(nil)
		failing := &failingSyncFS{FS: disk}
		c := mustOpen(t, failing, network)
		failing.remainingCount.Store(int64(failingIndex) + 1)
		err = c.AddRounds(decisions[110:], models[110:])
		if err == nil && (failingIndex < 4 || failingIndex > 12 || c.GetHead().CertifiedRound != invalidRound-1) {
			t.Errorf("the batch reaches round %d with %d fsyncs", c.GetHead().CertifiedRound, failingIndex)
		}
		restarted := mustOpen(t, disk.CrashClone(rand.New(rand.NewPCG(1, uint64(failingIndex)))), network)
		requireHead(restarted.GetHead(), c.GetHead().CertifiedRound)
		if err := restarted.AddRounds(decisions[110:], models[110:]); err != nil {
			t.Fatal(err)
		}
		requireHead(restarted.GetHead(), invalidRound-1)
	}
}

// failingSyncFS fails the fsync of a file that takes remainingCount to 0.
type failingSyncFS struct {
	store.FS
	remainingCount atomic.Int64
}

type failingSyncFile struct {
	store.File
	fileSystem *failingSyncFS
}

func (f *failingSyncFS) OpenFile(name string, flag int) (store.File, error) {
	file, err := f.FS.OpenFile(name, flag)
	return failingSyncFile{file, f}, err
}

func (f failingSyncFile) Sync() error {
	if f.fileSystem.remainingCount.Add(-1) == 0 {
		return syscall.EIO
	}
	return f.File.Sync()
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
