package wal

import (
	"errors"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/store"
)

func FuzzDecodeRecord(f *testing.F) {
	f.Add(certificate.Header{}.Append([]byte{recordOwnHeader}))
	f.Add(certificate.Header{}.Append(append([]byte{recordOwnUpdate}, make([]byte, 64)...)))
	f.Add([]byte{recordProtocol, 0, 0, 0, 1, 7})
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := decodeRecord(new(replica.WALContents), data); err != nil && !errors.Is(err, store.ErrCorrupt) {
			t.Fatalf("error = %v, expected store.ErrCorrupt", err)
		}
	})
}
