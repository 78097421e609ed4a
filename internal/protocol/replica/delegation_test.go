package replica

import (
	"bytes"
	"testing"

	"github.com/jinhollow/jinhollow/internal/update"
)

func FuzzDelegatedKeyRecord(f *testing.F) {
	f.Add(append([]byte{delegatedKeyTag, 0, 0, 0, 7}, make([]byte, len(update.Reveal{}))...))
	f.Add([]byte{delegatedKeyTag, 1})
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, record []byte) {
		var restored round
		others := restored.restoreDelegatedKeys([][]byte{record})
		if len(others)+len(restored.delegatedKeys) != 1 || len(others) == 1 == bytes.HasPrefix(record, []byte{delegatedKeyTag}) {
			t.Fatalf("record %x gives the keys %+v and the other records %x", record, restored.delegatedKeys, others)
		}
	})
}
