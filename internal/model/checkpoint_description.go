package model

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
)

// SkipCheckpointDescription advances reader from the start of a checkpoint file to its checkpoint.
func SkipCheckpointDescription(reader io.Reader) error {
	var prefix [checkpointFilePrefix]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return fmt.Errorf("read the start of the checkpoint file: %w", err)
	}
	if !strings.HasPrefix(string(prefix[:]), checkpointFileMagic) {
		return errors.New("not a checkpoint file, such as model export --checkpoint writes")
	}
	length := binary.LittleEndian.Uint32(prefix[len(checkpointFileMagic):])
	if _, err := io.CopyN(io.Discard, reader, int64(length)); err != nil {
		return fmt.Errorf("checkpoint file description of %d bytes: %w", length, err)
	}
	return nil
}
