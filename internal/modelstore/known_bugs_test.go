package modelstore

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// repairDamagedPin lets a store repair an empty pin for one virtual minute, and returns whether the pin then exists.
func repairDamagedPin(t *testing.T, download func(s *Store, id fileID) error) (isListed bool) {
	synctest.Test(t, func(t *testing.T) {
		pin := fileID{Pinned, 4}
		s := openBackfillStore(t, func(s *Store, id fileID) error {
			if id != pin {
				return ErrUnavailable
			}
			return download(s, id)
		})
		defer s.Close()
		certifyEmptyRounds(t, s.options.Chain, 72)
		must(0, s.files.Write(pin.kind, pin.round))
		s.suspectFile(pin)
		time.Sleep(time.Minute)
		isListed = s.files.isListed(pin)
	})
	return isListed
}

// See journal/bugs/bug-repair-restores-removed-pin.md.
func TestPinThatIsRemovedDuringItsRepairStaysRemoved(t *testing.T) {
	knownbug.ExpectFailure(t, "the removed pin exists", func(t *testing.T) {
		isRemoved := false
		isListed := repairDamagedPin(t, func(s *Store, id fileID) error {
			if isRemoved {
				return ErrUnavailable
			}
			isRemoved = true
			must(0, s.Unpin(id.round))
			return s.writeFile(id, strings.NewReader("checkpoint")) // As finishRetrieval does.
		})
		if isRemoved && isListed {
			t.Error("the removed pin exists")
		}
	})
}

// See journal/bugs/bug-repair-exhausts-blob-budget.md.
func TestRepairOnAFullDiskBacksOff(t *testing.T) {
	knownbug.ExpectFailure(t, "downloads in a minute", func(t *testing.T) {
		var downloadCount atomic.Int64
		repairDamagedPin(t, func(*Store, fileID) error {
			downloadCount.Add(1)
			return syscall.ENOSPC
		})
		if count := downloadCount.Load(); count > 10 {
			t.Errorf("got %d downloads in a minute, expected at most 10", count)
		}
	})
}
