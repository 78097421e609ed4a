package keyshare

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

var testReveal = update.NewReveal(signing.Sum([]byte("root")), update.SealKey(signing.Sum([]byte("key"))))

// fixture is a network whose last two members are light labs. The last one publishes.
type fixture struct {
	testnetwork.Network
	lab genesis.Participant
}

func newFixture(fullNodeCount int) fixture {
	network := testnetwork.New(fullNodeCount+2, fullNodeCount, func(file *genesis.File) { file.Settings.Stripes = 3 })
	return fixture{network, genesis.Participant(fullNodeCount + 1)}
}

func (f fixture) openRound(self genesis.Participant, round uint64) *Machine {
	m, context := New(Options{Key: f.Keys[self], Random: rand.New(rand.NewPCG(uint64(self), 0))}), certificate.NewFirstRoundContext(f.Config)
	context.Round = round
	options := RoundOptions{RoundContext: context, Self: self, Layout: availability.NewLayout(f.Config)}
	if f.Config.IsFull(self) {
		options.GetLag = func() time.Duration { return 0 }
	}
	m.OpenRound(0, options)
	return m
}

func (f fixture) buildList(round uint64) []byte {
	m := f.openRound(f.lab, round)
	m.Deposit(0, testReveal)
	return must(DecodeRequest(machine.Advance(m, 0).Calls[0].Request)).List
}

// releasePad returns creator's release for lab's missing key.
func (f fixture) releasePad(creator, lab genesis.Participant, round uint64) []byte {
	m := f.openRound(creator, round)
	m.AddTimely(0, lab)
	m.MarkClosed(0)
	return machine.Advance(m, time.Minute).Release
}

func TestAnyThresholdOfPadsGivesTheKeyDespiteFalseOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{4, 5, 6, 7, 13, 45, 100} {
		f := newFixture(count)
		holder, faultBound := f.openRound(0, 1), f.Config.FaultBound()
		must(holder.AddList(f.lab, f.buildList(1)))
		for position, index := range random.Perm(count)[:2*faultBound+1] {
			release := f.releasePad(genesis.Participant(index), f.lab, 1)
			if position < faultBound {
				release[2+random.IntN(len(pad{}))] ^= 1
			}
			holder.AddRelease(genesis.Participant(index), slices.Concat(release, release))
			ready, expected := holder.Ready(), []Key(nil)
			if position == 2*faultBound {
				expected = []Key{{f.lab, testReveal}}
			}
			if !slices.Equal(ready.Keys, expected) || len(ready.Arriving) > 0 != (position == faultBound || position == 2*faultBound) {
				t.Fatalf("%d full nodes: pad %d gives %+v, expected the keys %v", count, position, ready, expected)
			}
		}
	}
}

func TestFaultBoundOfSharesDoesNotGiveTheKey(t *testing.T) {
	f := newFixture(13)
	list, s := f.buildList(1), f.openRound(0, 1).round.scheme
	var shares []share
	for creator := range genesis.Participant(f.Config.FaultBound()) {
		opened, isValid := s.openShare(f.lab, list, int(creator), pad(f.releasePad(creator, f.lab, 1)[2:]))
		if shares = append(shares, opened); !isValid {
			t.Fatalf("the pad of node %d does not open its share", creator)
		}
	}
	if key := testReveal.GetKey(); s.reconstructReveal(f.lab, list, shares) == testReveal || bytes.Contains(list, key[:]) {
		t.Error("f shares, or the list alone, give the key")
	}
}

func TestPadsOfAnotherRoundOrLabOpenNoShare(t *testing.T) {
	f := newFixture(4)
	list, s := f.buildList(2), f.openRound(0, 2).round.scheme
	for name, release := range map[string][]byte{
		"an earlier round": f.releasePad(1, f.lab, 1), "another lab": f.releasePad(1, f.lab-1, 2), "another node": f.releasePad(2, f.lab, 2),
	} {
		if _, isValid := s.openShare(f.lab, list, 1, pad(release[2:])); isValid {
			t.Errorf("the pad of %s opens the share", name)
		}
	}
	if !bytes.Equal(list, f.buildList(2)) {
		t.Error("a restarted lab builds another list")
	}
}

func TestNodeReleasesOnlyOverdueKeysOfTimelyUpdatesAfterTheClosing(t *testing.T) {
	f := newFixture(4)
	m, timeout := f.openRound(0, 1), timing.New(f.Config).KeyTimeout()
	requireRelease := func(now time.Duration, expected ...genesis.Participant) {
		t.Helper()
		var labs []genesis.Participant
		m.Tick(now)
		for entry := range slices.Chunk(m.Ready().Release, ReleaseEntryBytes) {
			labs = append(labs, genesis.Participant(entry[1]))
		}
		if !slices.Equal(labs, expected) {
			t.Fatalf("at %v the node releases the pads of %v, expected %v", now, labs, expected)
		}
	}
	m.AddTimely(0, 1)
	m.AddTimely(0, 2)
	requireRelease(time.Hour)
	m.MarkClosed(time.Hour)
	m.AddKey(1)
	requireRelease(time.Hour + timeout - 1)
	requireRelease(time.Hour+timeout, 2)
	m.AddTimely(2*time.Hour, 3)
	requireRelease(2*time.Hour+timeout, 3)
	requireRelease(3 * time.Hour)
}

func TestUpdateIsStoredOnlyWithEnoughCopiesOfTheListAndOfEveryPiece(t *testing.T) {
	f := newFixture(7)
	for _, test := range []struct {
		self     genesis.Participant
		receipts []Reply
		expected bool
	}{
		{f.lab, []Reply{{true, 7}, {true, 7}, {true, 7}}, true},
		{f.lab, []Reply{{true, 1}, {true, 3}, {true, 7}, {false, 6}, {false, 4}}, true},
		{f.lab, []Reply{{true, 7}, {true, 7}, {false, 7}, {false, 7}}, false},
		{f.lab, []Reply{{true, 7}, {true, 7}, {true, ^availability.StripeSet(4)}}, false},
		{f.lab, []Reply{{true, 7}, {true, 7}}, false},
		{0, []Reply{{true, 7}, {true, 7}}, true},
	} {
		m := f.openRound(test.self, 1)
		m.CollectReceipts(0, signing.Hash{})
		for index, call := range machine.Advance(m, 0).Calls[:len(test.receipts)] {
			m.HandleCallResult(0, machine.CallResult{ID: call.ID, Peer: call.Peer, Response: test.receipts[index].Encode()})
		}
		if m.IsStored(7) != test.expected {
			t.Errorf("participant %d with the receipts %v has IsStored = %v", test.self, test.receipts, !test.expected)
		}
	}
}

func TestListOfTheLargestNetworkFitsARequestAndOpensWithHalfOfItsPads(t *testing.T) {
	config := &genesis.Config{FullNodes: make([]genesis.Participant, genesis.MaxMembers)}
	for index := range config.FullNodes {
		config.FullNodes[index] = genesis.Participant(index)
	}
	s := newScheme(certificate.RoundContext{Config: config})
	getPad := func(recipient genesis.Participant) pad { return s.derivePad(0, recipient, signing.Hash{}) }
	list := s.buildList(0, testReveal, getPad)
	var shares []share
	for _, recipient := range s.recipients[len(s.recipients)/2:] {
		index, _ := s.findRecipient(recipient)
		opened, _ := s.openShare(0, list, index, getPad(recipient))
		shares = append(shares, opened)
	}
	if size := len(Request{List: list}.Encode()); size > 64<<10 || s.reconstructReveal(0, list, shares) != testReveal {
		t.Errorf("the request has %d bytes, or half of the pads do not give the key", size)
	}
}

// The input is a faulty lab's request, a faulty node's release, and a reply.
func FuzzPeerInput(f *testing.F) {
	network := newFixture(4)
	release := network.releasePad(2, network.lab, 1)
	f.Add(Request{Round: 1, List: network.buildList(1)}.Encode(), network.releasePad(1, network.lab, 1))
	f.Add(Request{Round: 1}.Encode(), Reply{true, 3}.Encode())
	f.Fuzz(func(t *testing.T, data, body []byte) {
		if reply := decodeReply(body); reply != nil && !bytes.Equal(reply.Encode(), body) {
			t.Fatalf("the reply %x encodes as %x", body, reply.Encode())
		}
		request, err := DecodeRequest(data)
		if err == nil && !bytes.Equal(request.Encode(), data) {
			t.Fatalf("the request %x encodes as %x", data, request.Encode())
		}
		m := network.openRound(0, 1)
		isNew, _ := m.AddList(network.lab, request.List)
		m.AddRelease(1, body)
		m.AddRelease(2, release)
		if keys := m.Ready().Keys; len(keys) > 1 || len(keys) == 1 && !isNew {
			t.Fatalf("%d keys result, and the list is accepted: %v", len(keys), isNew)
		}
	})
}

func BenchmarkList(b *testing.B) {
	for _, count := range []int{45, 600} {
		f := newFixture(count)
		m := f.openRound(f.lab, 1)
		s, getPad := &m.round.scheme, func(recipient genesis.Participant) pad { return m.derivePad(f.lab, recipient) }
		list := s.buildList(f.lab, testReveal, getPad)
		b.Run(fmt.Sprint("build-", count), func(b *testing.B) {
			for b.Loop() {
				s.buildList(f.lab, testReveal, getPad)
			}
		})
		b.Run(fmt.Sprint("reconstruct-", count), func(b *testing.B) {
			pads := make([]pad, s.threshold)
			for index := range pads {
				pads[index] = getPad(s.recipients[index])
			}
			for b.Loop() {
				shares := make([]share, s.threshold)
				for index := range shares {
					shares[index], _ = s.openShare(f.lab, list, index, pads[index])
				}
				s.reconstructReveal(f.lab, list, shares)
			}
		})
	}
}
