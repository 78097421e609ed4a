package chain

import (
	"fmt"
	"maps"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/wire"
)

// The bans file caches the bans after the last round that changed them, so that
// a start does not read every table:
//
//	version u8 | bans
const (
	bansFileName    = "archive/bans"
	bansFileVersion = 1
)

func saveChangedBans(fileSystem store.FS, previous certificate.Bans, head *Head) error {
	if maps.Equal(previous, head.Bans) {
		return nil
	}
	if err := store.WriteFileAtomic(fileSystem, bansFileName, head.Bans.Append([]byte{bansFileVersion})); err != nil {
		return fmt.Errorf("store the bans after round %d: %w", head.CertifiedRound, err)
	}
	return nil
}

// readBansFile returns nil if the file is missing or malformed.
func readBansFile(fileSystem store.FS) certificate.Bans {
	data, err := store.ReadFile(fileSystem, bansFileName)
	if err != nil {
		return nil
	}
	reader := wire.NewReader(data)
	reader.Version(bansFileVersion)
	bans := certificate.ReadBans(reader)
	if reader.Finish() != nil {
		return nil
	}
	return bans
}
