package audit

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/jinhollow/jinhollow/internal/store"
)

// A fingerprint file has the ascending fingerprints of a range of rounds, in pages. Its name is replay/FIRST-LAST-COUNT. The
// checksum also covers that name and the page's index, and integers are little-endian. A page without fingerprints ends the file.
//
//	page: | 511 x fingerprint u64, or zeros after the last | 4 zero bytes | CRC-32C u32 |
const (
	indexDirectory = "replay"
	pageBytes      = 4096
	pageValueCount = pageBytes/8 - 1
	// maxInterpolationCount bounds the reads that labs waste by choosing close fingerprints.
	maxInterpolationCount = 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// fingerprintFile never changes once it has its name.
type fingerprintFile struct {
	firstRound, lastRound uint64
	valueCount            int64
	file                  store.File
	// name is that of file, as the checksums cover it.
	name []byte
}

// page is the encoding of up to pageValueCount values.
type page [pageBytes]byte

func (p *page) getValue(index int) uint64 { return binary.LittleEndian.Uint64(p[8*index:]) }

func newFingerprintFile(firstRound, lastRound uint64, valueCount int64) *fingerprintFile {
	name := fmt.Appendf(nil, "%s/%d-%d-%d", indexDirectory, firstRound, lastRound, valueCount)
	return &fingerprintFile{firstRound: firstRound, lastRound: lastRound, valueCount: valueCount, name: name}
}

// parseFingerprintFile returns nil unless baseName is that of a fingerprint file.
func parseFingerprintFile(baseName string) *fingerprintFile {
	var firstRound, lastRound, valueCount uint64
	_, err := fmt.Sscanf(baseName, "%d-%d-%d", &firstRound, &lastRound, &valueCount)
	f := newFingerprintFile(firstRound, lastRound, int64(valueCount))
	if err != nil || firstRound > lastRound || valueCount >= 1<<48 || string(f.name) != indexDirectory+"/"+baseName {
		return nil
	}
	return f
}

func (f *fingerprintFile) getRoundCount() uint64 { return f.lastRound + 1 - f.firstRound }

func (f *fingerprintFile) getPageCount() int64 {
	return (f.valueCount + pageValueCount - 1) / pageValueCount
}

// open checks the page that ends the file, and so its name and its length.
func (f *fingerprintFile) open(fileSystem store.FS) (err error) {
	if f.file, err = fileSystem.OpenFile(string(f.name), os.O_RDONLY); err != nil {
		return err
	}
	if _, err = f.readPage(f.getPageCount(), new(page)); err != nil {
		f.file.Close()
	}
	return err
}

func (f *fingerprintFile) computeChecksum(index int64, p *page) uint32 {
	return crc32.Update(crc32.Update(uint32(index), castagnoliTable, f.name), castagnoliTable, p[:pageBytes-4])
}

// readPage returns the number of values in the page, which is positive for an index below getPageCount.
func (f *fingerprintFile) readPage(index int64, p *page) (valueCount int, _ error) {
	if count, err := f.file.ReadAt(p[:], index*pageBytes); count < pageBytes || binary.LittleEndian.Uint32(p[pageBytes-4:]) != f.computeChecksum(index, p) {
		return 0, fmt.Errorf("read page %d of %s: %w", index, f.name, cmp.Or(err, store.ErrCorrupt))
	}
	return int(min(f.valueCount-index*pageValueCount, pageValueCount)), nil
}

// contains reads two or three pages into buffer if the values are uniform, and a logarithmic number otherwise.
func (f *fingerprintFile) contains(value uint64, buffer *page) (bool, error) {
	// The value can only be in the pages from start to end-1, whose values are from minValue to maxValue.
	start, end, minValue, maxValue := int64(0), f.getPageCount(), uint64(0), max(value, 1<<48)
	for readCount := 0; start < end; readCount++ {
		share := 0.5
		if readCount < maxInterpolationCount {
			share = float64(value-minValue) / float64(maxValue-minValue+1)
		}
		index := min(start+int64(share*float64(end-start)), end-1)
		count, err := f.readPage(index, buffer)
		if err != nil {
			return false, err
		}
		if first := buffer.getValue(0); value < first {
			end, maxValue = index, first
		} else if last := buffer.getValue(count - 1); value > last {
			start, minValue = index+1, last
		} else {
			for position := range count {
				if buffer.getValue(position) == value {
					return true, nil
				}
			}
			break
		}
	}
	return false, nil
}

// valueReader returns the next of some ascending values, or io.EOF.
type valueReader func() (uint64, error)

func (f *fingerprintFile) newReader() valueReader {
	buffer, pageIndex, position, count := new(page), int64(0), 0, 0
	return func() (_ uint64, err error) {
		if position == count {
			if pageIndex == f.getPageCount() {
				return 0, io.EOF
			}
			if count, err = f.readPage(pageIndex, buffer); err != nil {
				return 0, err
			}
			pageIndex, position = pageIndex+1, 0
		}
		position++
		return buffer.getValue(position - 1), nil
	}
}

func newSliceReader(values []uint64) valueReader {
	return func() (value uint64, _ error) {
		if len(values) == 0 {
			return 0, io.EOF
		}
		value, values = values[0], values[1:]
		return value, nil
	}
}

// mergeReaders returns the values of both in ascending order. An error other than io.EOF ends the result.
func mergeReaders(first, second valueReader) valueReader {
	firstValue, firstError := first()
	secondValue, secondError := second()
	return func() (value uint64, err error) {
		switch {
		case firstError != nil && firstError != io.EOF:
			return 0, firstError
		case secondError != nil && (secondError != io.EOF || firstError != nil):
			return 0, secondError
		case secondError != nil || firstError == nil && firstValue <= secondValue:
			value = firstValue
			firstValue, firstError = first()
		default:
			value = secondValue
			secondValue, secondError = second()
		}
		return value, nil
	}
}

// errUnreadableSource marks a failure of write that the disk's free space has not caused.
var errUnreadableSource = errors.New("read the fingerprints to merge")

// write durably stores f.valueCount values of readValue, and opens the file.
func (f *fingerprintFile) write(fileSystem store.FS, readValue valueReader) error {
	fill := func(files []store.File) error {
		buffer := new(page)
		for index := range f.getPageCount() + 1 {
			clear(buffer[:])
			for position := range min(f.valueCount-index*pageValueCount, pageValueCount) {
				value, err := readValue()
				if err != nil {
					return fmt.Errorf("%w: %w", errUnreadableSource, err)
				}
				binary.LittleEndian.PutUint64(buffer[8*position:], value)
			}
			binary.LittleEndian.PutUint32(buffer[pageBytes-4:], f.computeChecksum(index, buffer))
			if _, err := files[0].WriteAt(buffer[:], index*pageBytes); err != nil {
				return err
			}
		}
		return nil
	}
	if err := fileSystem.MkdirAll(indexDirectory); err != nil {
		return err
	}
	if err := store.WriteFilesAtomic(fileSystem, []string{string(f.name)}, fill); err != nil {
		return err
	}
	return f.open(fileSystem)
}
