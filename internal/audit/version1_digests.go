package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/jinhollow/jinhollow/internal/wire"
)

// digestLogName is the replay history of protocol version 1, whose payload hashes have no fingerprint.
// Only signDigests appends to it. Version 1 wrote one record per round, with big-endian integers:
//
//	version (1) | round (8) | digest stripe (1) | count (4) | count x digest (8)
const digestLogName = "digests.log"

// version1Digests holds a keyed digest of one piece of each update that the node audited under protocol version 1.
type version1Digests struct {
	stripe  int
	digests integerSet
}

func loadVersion1Digests(options Options) (result version1Digests, _ error) {
	log, err := openDigestLog(options, digestLogName, result.addRecord)
	if err != nil {
		return result, err
	}
	return result, log.Close()
}

func (d *version1Digests) addRecord(record []byte) error {
	if isSignRecord(record) {
		return nil
	}
	reader := wire.NewReader(record)
	reader.Version(historyVersion)
	reader.Uint64()
	stripe := reader.Uint8()
	digests := make([]uint64, reader.Count(8))
	for index := range digests {
		digests[index] = reader.Uint64()
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode audit digests: %w", err)
	}
	d.stripe = int(stripe)
	d.digests.addAll(digests)
	return nil
}

// containsPiece reports whether a valid piece without its trailer repeats one of version 1, which had none.
func (d *version1Digests) containsPiece(secret [32]byte, stripe int, piece []byte) bool {
	if stripe != d.stripe || len(d.digests.runs) == 0 {
		return false
	}
	hash := sha256.New()
	hash.Write(secret[:])
	hash.Write(piece)
	return d.digests.contains(binary.BigEndian.Uint64(hash.Sum(nil)))
}
