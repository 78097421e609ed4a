// Package wire decodes the fixed big-endian layouts of signed and stored values.
package wire

import (
	"encoding/binary"
	"fmt"
)

// Reader consumes a byte slice. After the first error every read returns zero
// values, so a decoder checks Finish once.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader over data. Slices that it returns alias data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Fail records an error unless one is already recorded.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, arguments...)
	}
	r.data = nil
}

// Bytes returns the next length bytes, or nil after an error.
func (r *Reader) Bytes(length int) []byte {
	if length < 0 || length > len(r.data) {
		r.Fail("truncated input: %d bytes expected, %d remain", length, len(r.data))
		return nil
	}
	result := r.data[:length:length]
	r.data = r.data[length:]
	return result
}

// Fill copies the next len(destination) bytes into destination.
func (r *Reader) Fill(destination []byte) { copy(destination, r.Bytes(len(destination))) }

// Uint8 reads one byte.
func (r *Reader) Uint8() uint8 {
	var buffer [1]byte
	r.Fill(buffer[:])
	return buffer[0]
}

// Uint32 reads four bytes.
func (r *Reader) Uint32() uint32 {
	var buffer [4]byte
	r.Fill(buffer[:])
	return binary.BigEndian.Uint32(buffer[:])
}

// Uint64 reads eight bytes.
func (r *Reader) Uint64() uint64 {
	var buffer [8]byte
	r.Fill(buffer[:])
	return binary.BigEndian.Uint64(buffer[:])
}

// Count reads a four-byte element count, and fails if the remaining input is
// too short for that many elements of at least minElementSize bytes. The caller
// can therefore allocate the returned number of elements.
func (r *Reader) Count(minElementSize int) int {
	count := uint64(r.Uint32())
	if count*uint64(minElementSize) > uint64(len(r.data)) {
		r.Fail("element count %d exceeds the %d remaining bytes", count, len(r.data))
		return 0
	}
	return int(count)
}

// Version reads one byte and fails unless it equals expected.
func (r *Reader) Version(expected uint8) {
	if version := r.Uint8(); version != expected {
		r.Fail("unsupported format version %d, expected %d", version, expected)
	}
}

// HasNextByte reports whether the next byte is value, without reading it.
func (r *Reader) HasNextByte(value uint8) bool { return len(r.data) > 0 && r.data[0] == value }

// Remaining returns the number of unread bytes.
func (r *Reader) Remaining() int { return len(r.data) }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Finish returns the first error, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.data) > 0 {
		r.Fail("%d trailing bytes", len(r.data))
	}
	return r.err
}
