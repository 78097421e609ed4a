package node

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
)

const (
	signerFileName   = "signer.json"
	registryFileName = "sessions"
)

func writeSignerRecord(fileSystem store.FS, record signer.Record) error {
	if err := store.WriteFileAtomic(fileSystem, signerFileName, record.Encode()); err != nil {
		return fmt.Errorf("write %s: %w", signerFileName, err)
	}
	return nil
}

// readSignerRecord returns nil if the data directory has no record.
func (n *Node) readSignerRecord() (*signer.Record, error) {
	data, err := store.ReadFile(n.options.FS, signerFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	record, err := signer.DecodeRecord(data, n.options.Genesis.NetworkID)
	if errors.Is(err, signer.ErrMalformedRecord) {
		n.logger.Warn("the node recovers as from a lost disk", "file", signerFileName, "error", err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", signerFileName, err)
	}
	return record, nil
}

func (n *Node) readSignerState() (state replica.SignerState, err error) {
	if state.Record, err = n.readSignerRecord(); err != nil {
		return state, err
	}
	if state.Registry, err = store.ReadFile(n.options.FS, registryFileName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return state, err
	}
	walRounds, err := listWALRounds(n.options.FS)
	if len(walRounds) > 0 {
		state.LastWALRound = walRounds[len(walRounds)-1]
	}
	return state, err
}
