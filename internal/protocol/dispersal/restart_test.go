package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// An upload at the slowest supported rate takes 7.8 s. See journal/bugs/bug-restart-refused-during-upload.md.
func TestKeyWithinTheRestartTimeoutGrantsTheUploadTime(t *testing.T) {
	for keyDelay, refusalDelay := range map[time.Duration]time.Duration{0: 5250 * millisecond, 4 * time.Second: 11800 * millisecond} {
		f := newFixture(t, true, 20)
		f.addHeaders(lightLab)
		f.advance(10 * time.Second)
		f.closeRound()
		f.advance(keyDelay)
		f.closeRound(lightLab)
		f.advance(refusalDelay - keyDelay - 100*millisecond)
		f.requireUnavailable()
		f.advance(500 * millisecond)
		f.requireUnavailable(lightLab)
	}
}

// The lab has revealed its key, and one chunk is missing. See journal/bugs/bug-early-round-refuses-last-quarter.md.
func TestEarlyRoundWaitsForARestartInTheLastQuarterOfAnUpload(t *testing.T) {
	f := newFixture(t, true, 1000)
	f.closeRoundEarly(time.Minute)
	f.storeChunks(allChunks>>1, lightLab)
	f.advance(15500 * millisecond)
	f.requireUnavailable()
	f.advance(600 * millisecond)
	f.requireUnavailable(lightLab)
}

// The upload takes 1.4 times the 7.8 s, and its last chunk arrives between two polls, after the update has timed out.
func TestResumedUploadIsNotRefusedWhenItsLastChunkArrives(t *testing.T) {
	f := newFixture(t, true, 20)
	f.addHeaders(lightLab)
	f.advance(10 * time.Second)
	f.closeRound()
	f.advance(4 * time.Second)
	f.closeRound(lightLab)
	f.advance(time.Second)
	f.storeChunks(0x8000, lightLab)
	f.advance(10010 * millisecond)
	f.dag.endorsedStripes = f.Layout.GetStripes()
	f.storeChunks(allChunks, lightLab)
	for range 100 {
		f.advance(5 * millisecond)
		f.HandleConsensus(f.now)
	}
	f.advance(5 * time.Second)
	f.requireUnavailable()
}

// See journal/bugs/bug-restart-key-late-on-long-paths.md.
func TestUpdateOfFewChunksGetsTheUploadTimeWithoutAFirstChunk(t *testing.T) {
	f := newFixture(t, true, 4, func(file *genesis.File) { file.Settings.Stripes, file.Model.Tensors[0].Shape = 4, []int{1_000_000} })
	f.closeRound(lightLab)
	uploadTime := f.getSlowestUploadTime(f.Geometry.ChunkCount)
	f.advance(f.timing.RestartTimeout() + uploadTime)
	f.requireUnavailable()
	f.advance(uploadTime/2 + 300*millisecond)
	f.requireUnavailable(lightLab)
}
