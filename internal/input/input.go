// Package input reads the files that users supply.
package input

import (
	"fmt"
	"io"
	"os"
)

// MaxTextBytes bounds a key, token, entry, config or scenario file.
const MaxTextBytes = 1 << 20

// ReadFile is os.ReadFile for a file of at most maxBytes. It reads no further than that, also from a pipe or a device.
func ReadFile(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, int64(maxBytes)+1))
	if len(data) > maxBytes {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", path, maxBytes)
	}
	return data, err
}
