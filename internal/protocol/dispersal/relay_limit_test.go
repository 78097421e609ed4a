package dispersal

import (
	"testing"
	"time"
)

// Faulty labs offer first copies that they never deliver. That delays the relay of an honest lab until after the closing.
func TestUpdateIsRelayedAlthoughOthersHaveUsedUpTheLimit(t *testing.T) {
	f, _ := newHolder(t)
	labs := f.listLightLabs(30)
	honestLab := labs[29]
	f.connect(labs...)
	f.addHeaders(honestLab)
	for _, lab := range labs {
		f.receive(lab, Message{FirstCopies: allChunks, Announcements: listChunks(allChunks, lab)})
	}
	f.advance(time.Second, honestLab)
	f.requireStored(honestLab, primaryChunks)
	f.closeRound(honestLab)
	f.advance(2*time.Second, honestLab)
	f.requireStored(honestLab, allChunks)
}
