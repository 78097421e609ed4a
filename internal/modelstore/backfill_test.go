package modelstore

import (
	"errors"
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// openBackfillStore returns a full node's Store in which each download ends with the result of download.
func openBackfillStore(t *testing.T, download func(s *Store, id fileID) error, edits ...func(*genesis.File)) *Store {
	network, disk := testnetwork.New(4, 4, edits...), memoryfs.New()
	history := must(chain.Open(disk, network.Config))
	t.Cleanup(func() { history.Close() })
	s, _, err := Open(Options{FS: disk, Chain: history, Key: network.Keys[0].Public(), Logger: slog.Default()})
	t.Cleanup(must(s, err).Close)
	s.options.Post = func(func(time.Duration, aggregation.JobHandler)) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, pending := range s.retrievals {
			for id := range pending.errors {
				pending.errors[id] = download(s, id)
			}
			close(pending.done)
		}
		clear(s.retrievals)
	}
	return s
}

func TestBackfillChargesEveryDownloadThatAPeerServed(t *testing.T) {
	for outcome, expected := range map[error]bool{syscall.ENOSPC: true, ErrUnavailable: false} {
		s := openBackfillStore(t, func(*Store, fileID) error { return outcome })
		b := &backfill{startTime: time.Now(), retries: map[fileID]fetch.Backoff{}}
		s.backfillNextFile(b)
		if isCharged := b.budget.GetBalance(0, backfillLimit) < backfillLimit.Burst; isCharged != expected {
			t.Errorf("after the outcome %v isCharged is %t", outcome, isCharged)
		}
	}
}

func TestBackfillReplacesCheckpointsWithinTheBudget(t *testing.T) {
	// In round 72 the order of retention is 32, 48, 56, 60, 16. The budget is two checkpoints of 400 MB.
	const lastRound = 72
	for _, test := range []struct {
		modelRounds                   uint64
		stored, unavailable, expected []uint64
	}{
		{0, []uint64{16, 56}, nil, []uint64{32, 48}},
		{0, []uint64{16, 56}, []uint64{32}, []uint64{48, 56}},
		{0, []uint64{32, 48}, nil, []uint64{32, 48}},
		{0, nil, []uint64{32, 48, 60}, []uint64{16, 56}},
		{24, []uint64{48, 52, 56, 60}, nil, []uint64{16, 32, 48, 52, 56, 60}},
	} {
		var downloadedRounds []uint64
		s := openBackfillStore(t, func(s *Store, id fileID) error {
			if slices.Contains(test.unavailable, id.round) {
				return ErrUnavailable
			}
			downloadedRounds = append(downloadedRounds, id.round)
			return s.files.Write(id.kind, id.round)
		}, func(file *genesis.File) { file.Model.Tensors[0].Shape = []int{5000, 10_000} })
		s.options.Retention = Retention{ModelRounds: test.modelRounds, CheckpointGigabytes: new(uint32(1))}
		certifyEmptyRounds(t, s.options.Chain, lastRound)
		recentRounds := []uint64{64, 65, 66, 67, 68, 69, 70, 71, 72}
		for _, round := range slices.Concat([]uint64{0}, test.stored, recentRounds) {
			must(0, s.files.Write(Checkpoint, round))
		}
		b := &backfill{startTime: time.Now(), round: lastRound, retries: map[fileID]fetch.Backoff{}}
		for attempt := 0; attempt < 20 && s.backfillNextFile(b) == 0; attempt++ {
			b.budget = resource.Bucket{}
		}
		actual, expected := must(s.files.List(Checkpoint)), slices.Concat([]uint64{0}, test.expected, recentRounds)
		if !slices.Equal(actual, expected) || slices.ContainsFunc(downloadedRounds, func(round uint64) bool { return !slices.Contains(expected, round) }) {
			t.Errorf("%+v: the node downloads %v and stores %v", test, downloadedRounds, actual)
		}
	}
}

func TestBackfillOmitsACheckpointThatARollbackSupersedes(t *testing.T) {
	const lastRound, rollbackRound = 20, 9
	s := openBackfillStore(t, func(s *Store, id fileID) error {
		t.Errorf("the node downloads %v, expected no download", id)
		return s.files.Write(id.kind, id.round)
	})
	s.options.Retention = Retention{ModelRounds: 10, CheckpointGigabytes: new(uint32(0))}
	certifyEmptyRounds(t, s.options.Chain, lastRound)
	for _, round := range []uint64{0, 8, rollbackRound, 12, 13, 14, 15, 16, 17, 18, 19, lastRound} {
		must(0, s.files.Write(Checkpoint, round))
	}
	must(0, s.pruneFiles(lastRound))
	s.backfillNextFile(&backfill{startTime: time.Now(), round: lastRound, retries: map[fileID]fetch.Backoff{}})
}

func certifyEmptyRounds(t *testing.T, history *chain.Chain, lastRound uint64) {
	for round := uint64(1); round <= lastRound; round++ {
		head := history.GetHead()
		decision := head.GetRoundContext().NewDecision(make(certificate.Table, len(head.Config.Members)), "", signing.Hash{})
		statement := certificate.ModelStatement{
			NetworkID: head.Config.NetworkID, Round: round, DecisionDigest: decision.Statement.Digest(), ModelHash: signing.Hash{byte(round)},
		}
		if err := errors.Join(history.AddTrustedDecision(decision), history.AddTrustedModel(certificate.Model{Statement: statement})); err != nil {
			t.Fatal(err)
		}
	}
}
