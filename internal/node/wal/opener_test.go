package wal

import (
	"errors"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
)

func TestOpenerTruncatesAnUnreadableTailThatItNeverSynced(t *testing.T) {
	var opener Opener
	fileSystem := disk.FailReads(memoryfs.New(), func(_ string, _, end int64) bool { return end > 4096 })
	log, _, err := opener.Open(fileSystem, 1)
	if err != nil {
		t.Fatal(err)
	}
	writeError := errors.Join(log.AppendRecords([][]byte{{1}}), log.Sync(), log.AppendRecords([][]byte{append(make([]byte, 5000), 1)}))
	log.Close()
	_, contents, err := opener.Open(fileSystem, 1)
	if err = errors.Join(writeError, err); err != nil || len(contents.Records) != 1 {
		t.Errorf("the WAL has %d records and the error %v, expected 1 and none", len(contents.Records), err)
	}
}
