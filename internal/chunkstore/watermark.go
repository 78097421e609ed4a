package chunkstore

import (
	"encoding/binary"
	"errors"
	"os"
	"path"

	"github.com/jinhollow/jinhollow/internal/store"
)

// The watermark file states that an fsync of a round's first slots has succeeded. Recovery writes all later slots again:
// after a failed fsync Linux keeps their pages readable and marks them clean, so that the next fsync skips them.
//
//	+-------------+----------------+
//	| round (8 B) | slot count (8) |
//	+-------------+----------------+
//
// It needs no fsync, because every earlier version of it is true as well.
const (
	watermarkFileName = "synced"
	watermarkBytes    = 16
)

func (s *Store) getWatermarkName() string { return path.Join(s.Directory, watermarkFileName) }

func (r *Round) writeWatermark(slotCount int64) error {
	file, err := r.store.FS.OpenFile(r.store.getWatermarkName(), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.Round), uint64(slotCount)), 0)
	return errors.Join(err, file.Close())
}

// readWatermark returns 0 if the file is absent, unreadable, of another round, or names more than maxSlotCount slots.
func (r *Round) readWatermark(maxSlotCount int64) int64 {
	data, _ := store.ReadFile(r.store.FS, r.store.getWatermarkName())
	if len(data) != watermarkBytes || binary.BigEndian.Uint64(data) != r.Round || binary.BigEndian.Uint64(data[8:]) > uint64(maxSlotCount) {
		return 0
	}
	return int64(binary.BigEndian.Uint64(data[8:]))
}
