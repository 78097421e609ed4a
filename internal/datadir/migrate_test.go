package datadir

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"strings"
	"syscall"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/signing"
)

var (
	networkID = signing.Hash{1}
	record    = signer.Record{NetworkID: networkID, Participant: new(genesis.Participant(2)), Sessions: []certificate.Session{0}}
	// keptFiles are in the directories of all formats.
	keptFiles = map[string]string{"wal/20": "events", "archive/bans": "bans", "models/pinned-8": "checkpoint"}
)

func formatRecordWithoutChecksum(version int) string {
	return fmt.Sprintf(`{"version": %d, "network_id": %q, "mode": "active", "participant": 2, "abstain_through": 7}`, version, networkID)
}

// formatVersion2Record returns a record of release 0.4.0 with the given JSON members.
func formatVersion2Record(members string) string {
	format := func(checksum signing.Hash) string {
		return fmt.Sprintf(`{"version": 2, "network_id": %q, "participant": 2, %s, "checksum": %q}`, networkID, members, checksum)
	}
	return format(signing.Sum([]byte(format(signing.Hash{}))))
}

// addKeptFiles returns files with keptFiles.
func addKeptFiles(files map[string]string) map[string]string {
	maps.Copy(files, keptFiles)
	return files
}

func listPresentFiles() map[string]string {
	return addKeptFiles(map[string]string{formatFileName: string(encodeFormat(len(migrations))), "signer.json": string(record.Encode())})
}

func createDirectory(t *testing.T, files map[string]string) *memoryfs.FS {
	fileSystem := memoryfs.New()
	for name, content := range files {
		if err := errors.Join(fileSystem.MkdirAll(path.Dir(name)), store.WriteFileAtomic(fileSystem, name, []byte(content))); err != nil {
			t.Fatal(err)
		}
	}
	return fileSystem
}

// readFiles returns the files below directory, except temporary ones.
func readFiles(fileSystem store.FS, directory string) map[string]string {
	files := map[string]string{}
	names, _ := fileSystem.ReadDir(directory)
	for _, name := range names {
		name = path.Join(directory, name)
		if content, err := store.ReadFile(fileSystem, name); err != nil {
			maps.Copy(files, readFiles(fileSystem, name))
		} else if !strings.HasSuffix(name, ".tmp") {
			files[name] = string(content)
		}
	}
	return files
}

func requireFiles(t *testing.T, fileSystem store.FS, expected map[string]string) {
	t.Helper()
	if actual := readFiles(fileSystem, "."); !maps.Equal(actual, expected) {
		t.Fatalf("the directory has %q, expected %q", actual, expected)
	}
}

func requireMigration(t *testing.T, fileSystem *memoryfs.FS) {
	t.Helper()
	if err := Migrate(fileSystem, networkID); err != nil {
		t.Fatal(err)
	}
	requireFiles(t, fileSystem, listPresentFiles())
}

func TestMigrationSurvivesAPowerLossOrAnErrorAtEveryWrite(t *testing.T) {
	for release, files := range map[string]map[string]string{
		"0.2.0": {"signer.json": formatRecordWithoutChecksum(1), "audit/digests.log": ""},
		"0.3.0": {"signer.json": formatRecordWithoutChecksum(2), "audit/digests.log": "", "audit/averaged.log": ""},
		"0.4.0": {"signer.json": formatVersion2Record(`"mode": "active", "abstain_through": 7`), "sessions": "", "audit/digests.log": "", "audit/state": "samples"},
	} {
		t.Run(release, func(t *testing.T) {
			original, random := createDirectory(t, addKeptFiles(files)), rand.New(rand.NewPCG(1, 1))
			for index, err := 0, error(syscall.EIO); err != nil; index++ {
				fileSystem, countdown := original.Clone(), new(disk.Countdown)
				countdown.FailOperation(index, syscall.EIO)
				if err = Migrate(disk.Inject(fileSystem, countdown.CheckOperation), networkID); (err != nil) != (countdown.Cancel() != nil) {
					t.Fatalf("with a failure of operation %d the error is %v", index, err)
				}
				for range 16 { // Each clone keeps other unsynced writes.
					if crashed := fileSystem.CrashClone(random); err == nil {
						requireFiles(t, crashed, listPresentFiles())
					} else {
						requireMigration(t, crashed)
					}
				}
				requireMigration(t, fileSystem)
			}
		})
	}
}

func TestPresentFormatIsNotWritten(t *testing.T) {
	fileSystem := createDirectory(t, listPresentFiles())
	fileSystem.SetWriteError(syscall.ENOSPC)
	requireMigration(t, fileSystem)
}

func TestEveryBitFlipInTheFormatFileIsRepaired(t *testing.T) {
	for bit := range 8 * len(encodeFormat(len(migrations))) {
		files, damaged := listPresentFiles(), encodeFormat(len(migrations))
		damaged[bit/8] ^= 1 << (bit % 8)
		files[formatFileName] = string(damaged)
		requireMigration(t, createDirectory(t, files))
	}
}

func TestRefusedDirectoryIsUnchanged(t *testing.T) {
	for expected, files := range map[string]map[string]string{
		"has a later format: its FORMAT file says 99": {formatFileName: string(encodeFormat(99))},
		"belongs to network 02":                       {"signer.json": strings.Replace(formatRecordWithoutChecksum(1), `"01`, `"02`, 1)},
		"belongs to network 03":                       {"signer.json": string(signer.NewFirstRecord(signing.Hash{3}).Encode()), "audit/digests.log": ""},
	} {
		fileSystem := createDirectory(t, addKeptFiles(files))
		if err := Migrate(fileSystem, networkID); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
		requireFiles(t, fileSystem, files)
	}
}

func TestDamagedSignerRecordGetsNoChecksum(t *testing.T) {
	files := listPresentFiles()
	files["signer.json"] = strings.Replace(formatVersion2Record(`"mode": "active", "abstain_through": 27`), ": 27", ": 17", 1)
	fileSystem := createDirectory(t, files)
	if err := errors.Join(fileSystem.RemoveAll(formatFileName), Migrate(fileSystem, networkID)); err != nil {
		t.Fatal(err)
	}
	requireFiles(t, fileSystem, files)
}

func TestEarlierRecordKeepsItsRestrictionsInTheOpenRound(t *testing.T) {
	for members, expected := range map[string][2]int{
		`"mode": "first_start"`:                      {1, 1},
		`"mode": "stopped", "uncertain_through": 19`: {1, 1},
		`"mode": "stopped", "uncertain_through": 20`: {1, 0},
		`"mode": "active", "abstain_through": 19`:    {1, 0},
		`"mode": "stopped", "abstain_through": 20`:   {0, 0},
		`"mode": "recovering"`:                       {0, 0},
	} {
		fileSystem := createDirectory(t, addKeptFiles(map[string]string{"signer.json": formatVersion2Record(members)}))
		if err := Migrate(fileSystem, networkID); err != nil {
			t.Fatal(err)
		}
		actual, err := signer.DecodeRecord([]byte(readFiles(fileSystem, ".")["signer.json"]), networkID)
		if err != nil || [2]int{len(actual.Sessions), len(actual.StoppedSessions)} != expected {
			t.Errorf("%s gives %+v and error %v, expected %v sessions and stopped sessions", members, actual, err, expected)
		}
	}
}

func FuzzMigrate(f *testing.F) {
	f.Add(string(encodeFormat(0)), formatRecordWithoutChecksum(1))
	f.Fuzz(func(t *testing.T, format, signerRecord string) {
		fileSystem := createDirectory(t, map[string]string{formatFileName: format, "signer.json": signerRecord})
		if err := Migrate(fileSystem, networkID); err == nil && readFiles(fileSystem, ".")[formatFileName] != listPresentFiles()[formatFileName] {
			t.Fatal("a migrated directory lacks the present format")
		}
	})
}
