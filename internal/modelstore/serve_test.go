package modelstore

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
)

func TestServingANewCheckpointReadsOnlyTheRequestedChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fragmentCount, round = 3, 12
		var readCount atomic.Int64
		run := newTestRun(fragmentCount, round, nil)
		node := run.startNode(t, 0, disk.FailReads(run.newDisk(), func(string, int64, int64) bool { return readCount.Add(1) < 0 }), 0)
		node.advanceTo(round)
		for index := range fragmentCount {
			readCount.Store(0)
			id := run.rounds[round].GetCheckpoint(index)
			response, err := node.readResponse(id, 0)
			if err == nil {
				err = blob.NewBuffer(node.history.getLayout(id), id.Root).AddChunk(0, response)
			}
			if err != nil || readCount.Load() != 1 {
				t.Errorf("fragment %d takes %d reads and gives error %v, expected 1 read", index, readCount.Load(), err)
			}
		}
	})
}
