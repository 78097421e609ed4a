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

// loadBans returns the bans after head.CertifiedRound. It uses the bans file if
// the certified digest confirms it, and otherwise replays all tables.
func loadBans(fileSystem store.FS, archive *store.Archive, head *Head) (certificate.Bans, error) {
	last, err := archive.GetDecision(head.CertifiedRound)
	if err != nil {
		return nil, err
	}
	isCertified := func(bans certificate.Bans) bool {
		return bans.Digest(head.Config.NetworkID) == last.Statement.BansDigest
	}
	if cached := readBansFile(fileSystem); isCertified(cached) {
		return cached, nil
	}
	var bans certificate.Bans
	for round := uint64(1); round <= head.CertifiedRound; round++ {
		decision, err := archive.GetDecision(round)
		if err != nil {
			return nil, fmt.Errorf("decision of round %d: %w", round, err)
		}
		bans = certificate.RoundContext{Config: head.GetConfig(round), Round: round, Bans: bans}.Advance(decision).Bans
	}
	if !isCertified(bans) {
		return nil, fmt.Errorf("%w: the tables through round %d do not give bans digest %s",
			store.ErrCorrupt, head.CertifiedRound, last.Statement.BansDigest)
	}
	return bans, nil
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
