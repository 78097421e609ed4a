package dispersal

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

func TestFirstCopyIsPushedToItsHoldersAndLaterAnnouncedToThoseThatLackIt(t *testing.T) {
	const chunk = 1 << 14
	f := newFixture(t, true, 1000)
	order := f.Layout.GetOrder(14)
	holders := slices.DeleteFunc(slices.Clone(order[:f.Layout.GetReplicationFactor()]), func(creator genesis.Creator) bool { return creator == f.creator })
	storing, dropping, other := genesis.Participant(holders[0]), genesis.Participant(holders[1]), genesis.Participant(order[len(order)-1])
	f.connect(storing, dropping, other, lightLab)
	f.addHeaders(lightLab)
	f.receive(lightLab, Message{FirstCopies: chunk, Announcements: listChunks(chunk, lightLab)})
	requireState := func(peer genesis.Participant, sentCount int, isAnnounced bool) {
		t.Helper()
		hasAnnouncement := slices.ContainsFunc(f.messages[peer], func(message Message) bool { return len(message.Announcements) > 0 })
		if f.sentCounts[peer] != sentCount || hasAnnouncement != isAnnounced {
			t.Errorf("at %v peer %d has %d segments and the announcement %v, expected %d and %v", f.now, peer, f.sentCounts[peer], hasAnnouncement, sentCount, isAnnounced)
		}
	}
	f.advance(100*millisecond, lightLab)
	requireState(lightLab, 0, true)
	requireState(other, 0, true)
	requireState(dropping, 1, false)
	f.announce(storing, chunk, lightLab)
	f.advance(3 * time.Second)
	requireState(storing, 1, false)
	requireState(dropping, 1, true)
}
