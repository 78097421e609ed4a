package modelstore

import (
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestBackfillChargesEveryDownloadThatAPeerServed(t *testing.T) {
	knownbug.ExpectFailure(t, "no space left on device isCharged is false", func(t *testing.T) {
		for outcome, expected := range map[error]bool{syscall.ENOSPC: true, ErrUnavailable: false} {
			network, disk := testnetwork.New(4, 4), memoryfs.New()
			s, _, err := Open(Options{FS: disk, Chain: must(chain.Open(disk, network.Config)), Key: network.Keys[0].Public(), Logger: slog.Default()})
			defer must(s, err).Close()
			s.options.Post = func(func(time.Duration, aggregation.JobHandler)) {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				for _, pending := range s.retrievals {
					pending.errors[fileID{Checkpoint, 0}] = outcome
					close(pending.done)
				}
				clear(s.retrievals)
			}
			b := &backfill{startTime: time.Now(), retries: map[fileID]fetch.Backoff{}}
			s.backfillNextFile(b)
			if isCharged := b.budget.GetBalance(0, backfillLimit) < backfillLimit.Burst; isCharged != expected {
				t.Errorf("after the outcome %v isCharged is %t", outcome, isCharged)
			}
		}
	})
}
