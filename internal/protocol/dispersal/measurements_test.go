package dispersal

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/update"
)

func TestResumedUploadKeepsTheRateOfTheEarlierProcess(t *testing.T) {
	f := newFixture(t, false, 1000)
	f.machine.SetMeasurements(Measurements{UplinkMbit: 1})
	f.Stored = map[update.ID]update.ChunkSet{getPayloadID(lightLab): allChunks}
	expected := f.GetPublishLead()
	f.connect(f.neighbors...)
	f.Release(f.now, Key{ID: getPayloadID(lightLab)})
	f.advance(100 * millisecond)
	// One neighbour requests its first copies, and the other has all chunks already.
	f.receive(f.neighbors[0], Message{Requests: listSegments(f.getOffer(f.neighbors[0]), lightLab)})
	f.announce(f.neighbors[1], allChunks, lightLab)
	f.advance(200 * millisecond)
	if f.MarkDecided(); f.GetPublishLead() != expected {
		t.Errorf("the lead is %v, expected %v", f.GetPublishLead(), expected)
	}
}
