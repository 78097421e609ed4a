package modelstore

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/internal/store"
)

// openErrorFS fails each open of failingName with EMFILE.
type openErrorFS struct {
	store.FS
	failingName string
}

func (f openErrorFS) OpenFile(name string, flag int) (store.File, error) {
	if name == f.failingName {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EMFILE}
	}
	return f.FS.OpenFile(name, flag)
}

// See journal/bugs/bug-open-error-creates-pins.md.
func TestOpenErrorReplacesOnlyAnExistingPin(t *testing.T) {
	pin := fileID{Pinned, 4, 0}
	for name, repair := range map[string]func(*Store) error{
		"repairFile": func(s *Store) error { return s.repairFile(pin) },
		"open": func(s *Store) error {
			stored := &storedFragment{store: s, verification: verifyAndFetch}
			defer stored.close()
			return stored.open(s.ctx, pin.round)
		},
	} {
		for _, isPinned := range []bool{false, true} {
			var downloadedFiles []fileID
			s := openBackfillStore(t, func(_ *Store, id fileID) error {
				downloadedFiles = append(downloadedFiles, id)
				return ErrUnavailable
			})
			certifyEmptyRounds(t, s.options.Chain, 72)
			if isPinned {
				must(0, s.files.Write(pin.kind, pin.round))
			}
			s.files.fileSystem = openErrorFS{s.files.fileSystem, FormatName(pin.kind, pin.round)}
			err := repair(s)
			s.Close() // repairFiles may also download the pin.
			if slices.Contains(downloadedFiles, pin) != isPinned || errors.Is(err, ErrPruned) {
				t.Errorf("%s with isPinned %t downloads %v, and gives error %v", name, isPinned, downloadedFiles, err)
			}
		}
	}
}

// See journal/bugs/bug-failed-repair-repeats-without-delay.md.
func TestFailedRepairIsRepeatedAfterADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxDownloadCount = 20
		var downloadCount atomic.Int64
		pin := fileID{Pinned, 4, 0}
		s := openBackfillStore(t, func(s *Store, id fileID) error {
			if id == pin && downloadCount.Add(1) == maxDownloadCount {
				must(0, s.Unpin(pin.round)) // Ends a loop that would keep virtual time from advancing.
			}
			return ErrUnavailable
		})
		defer s.Close()
		certifyEmptyRounds(t, s.options.Chain, 72)
		must(0, s.files.Write(pin.kind, pin.round))
		s.suspectFile(pin)
		time.Sleep(5 * time.Second)
		if count := downloadCount.Load(); count < 2 || count >= maxDownloadCount {
			t.Errorf("%s is downloaded %d times in 5s, expected 2 to %d", pin, count, maxDownloadCount-1)
		}
	})
}

// See journal/bugs/bug-lost-pin-blocks-repairs.md.
func TestRequestsForALostPinDelayNoOtherRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isOtherDownloaded atomic.Bool
		lostPin, otherPin := fileID{Pinned, 4, 0}, fileID{Pinned, 5, 0}
		s := openBackfillStore(t, func(_ *Store, id fileID) error {
			if id == otherPin {
				isOtherDownloaded.Store(true)
			}
			return ErrUnavailable
		})
		defer s.Close()
		certifyEmptyRounds(t, s.options.Chain, 72)
		must(0, s.files.Write(lostPin.kind, lostPin.round))
		must(0, s.files.Write(otherPin.kind, otherPin.round))
		for range 2 * cap(s.suspectFiles) {
			s.suspectFile(lostPin)
		}
		s.suspectFile(otherPin)
		if time.Sleep(5 * time.Second); !isOtherDownloaded.Load() {
			t.Errorf("%s is not downloaded within 5s", otherPin)
		}
	})
}

// repairDamagedPin lets a store repair an empty pin for one virtual minute, and returns whether the pin then exists.
func repairDamagedPin(t *testing.T, download func(s *Store, id fileID) error) (isListed bool) {
	synctest.Test(t, func(t *testing.T) {
		pin := fileID{Pinned, 4, 0}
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
	isRemoved := false
	isListed := repairDamagedPin(t, func(s *Store, id fileID) error {
		if isRemoved {
			return ErrUnavailable
		}
		isRemoved = true
		must(0, s.Unpin(id.round))
		return s.writeFile(id, strings.NewReader("checkpoint")) // As finishRetrieval does.
	})
	if !isRemoved || isListed {
		t.Errorf("isRemoved is %t and isListed is %t, expected a pin that stays removed", isRemoved, isListed)
	}
}

// See journal/bugs/bug-repair-exhausts-blob-budget.md.
func TestRepairOnAFullDiskBacksOff(t *testing.T) {
	var downloadCount atomic.Int64
	repairDamagedPin(t, func(*Store, fileID) error {
		downloadCount.Add(1)
		return syscall.ENOSPC
	})
	if count := downloadCount.Load(); count != 1 {
		t.Errorf("got %d downloads in a minute, expected 1", count)
	}
}
