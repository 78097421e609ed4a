package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

const formatFileName = "FORMAT"

// ErrLaterFormat reports a data directory that a later release has migrated.
var ErrLaterFormat = errors.New("the data directory has a later format")

// Migrate brings the locked directory at the root of fileSystem to the present format. An empty one only gets its FORMAT
// file. After an error or a power loss, the next call continues.
func Migrate(fileSystem store.FS, networkID signing.Hash) error {
	format, err := readFormat(fileSystem)
	if err != nil {
		return err
	}
	if format > len(migrations) {
		return fmt.Errorf("%w: its %s file says %d, and this release reads up to %d; start the release that last ran on it",
			ErrLaterFormat, formatFileName, format, len(migrations))
	}
	for ; format < len(migrations); format++ {
		err := migrations[format](fileSystem, networkID)
		if err == nil {
			err = store.WriteFileAtomic(fileSystem, formatFileName, encodeFormat(format+1))
		}
		if err != nil {
			return fmt.Errorf("migrate the data directory to format %d: %w", format+1, err)
		}
	}
	return nil
}

// encodeFormat adds a checksum, so that damage is not taken for another format.
func encodeFormat(format int) []byte {
	line := fmt.Appendf(nil, "format %d\n", format)
	return fmt.Appendf(line, "crc32 %08x\n", crc32.ChecksumIEEE(line))
}

// readFormat returns 0 for a missing or damaged file. Releases up to 0.4.0 wrote none.
func readFormat(fileSystem store.FS) (format int, _ error) {
	data, err := store.ReadFile(fileSystem, formatFileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if _, err := fmt.Sscanf(string(data), "format %d", &format); err != nil || format < 0 || !bytes.Equal(data, encodeFormat(format)) {
		return 0, nil
	}
	return format, nil
}
