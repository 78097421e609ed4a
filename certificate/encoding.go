// Package certificate defines what Jinhollow's nodes sign and certify, and the
// documents that anyone can check offline with the genesis file.
//
// Each value that is stored or sent has an Append method and a Read function
// for one canonical binary layout. Decode wraps a Read function. Decoding checks
// the layout only: call Verify before trusting a value.
package certificate

import "github.com/jinhollow/jinhollow/internal/wire"

// formatVersion is the first byte of each top-level binary encoding, except that of a DecisionStatement.
const formatVersion = 1

// Decode applies one of the package's Read functions to all of data.
func Decode[T any](data []byte, read func(*wire.Reader) T) (T, error) {
	reader := wire.NewReader(data)
	value := read(reader)
	if err := reader.Finish(); err != nil {
		var zero T
		return zero, err
	}
	return value, nil
}

// must returns value, and panics on an error that verification has already ruled out.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
