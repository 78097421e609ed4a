package gossip

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/signing"
)

// peer is what a Round knows about one neighbour. Slices and bit sets are indexed by stream.
type peer struct {
	id      genesis.Participant
	creator genesis.Creator
	account *account
	// isBase is false for a rotating neighbour, whose link is short-lived.
	isBase bool
	// mayBeBackup is the last result of canAffordBackup.
	mayBeBackup bool
	delays      []uint32 // Through this base neighbour to each creator.
	// joined is set by the neighbour's handshake. Until then it may be in another round, so it is sent only a handshake.
	joined bool
	reliability
	responseTimer
	ping

	claimed       []uint32           // The heights that it announced or sent.
	sent          []uint32           // The heights up to which it needs nothing.
	subscriptions lattice.CreatorSet // By creator.
	announced     []announcedEvent   // By creator.
	// salt is that of its checksums, and ownSalt that of the checksums that it is sent.
	salt, ownSalt uint64
	keyLink
	requestCredit

	// Output for the next batch.
	handshake            Batch_Handshake
	subscriptionsChanged bool
	unsent               lattice.Set[int] // Streams of which to send the items above sent.
	unannounced          lattice.Set[int]
	unrequested          lattice.Set[int]
	sentProofCount       int // Of Round.forkProofs.
	fetchRequests        [][]byte
	unansweredFetches    [][]byte
}

// AddPeer starts to gossip with a new neighbour. It ignores a participant that is not another full node.
func (r *Round) AddPeer(now time.Duration, id genesis.Participant) {
	r.advanceClock(now)
	creator, ok := r.config.CreatorIndex(id)
	if !ok || creator == r.self {
		return
	}
	r.RemovePeer(now, id)
	if r.accounts[creator] == nil {
		r.accounts[creator] = new(account)
	}
	a := r.accounts[creator]
	if a.isFaulty {
		return
	}
	streamCount := len(r.streams)
	salt := signing.Message{}.Hash(r.options.Secret).Uint32(uint32(id)).Uint64(uint64(now)).Digest()
	p := &peer{
		id: id, creator: creator, account: a, handshake: Batch_HANDSHAKE_HELLO,
		isBase: slices.Contains(r.topology.GetNeighbors(r.self), creator), ping: ping{nonce: binary.BigEndian.Uint64(salt[8:]) | 1},
		claimed: make([]uint32, streamCount), sent: make([]uint32, streamCount),
		announced: make([]announcedEvent, r.creatorCount), ownSalt: binary.BigEndian.Uint64(salt[:]),
		subscriptions: lattice.NewCreatorSet(r.creatorCount), keyLink: newKeyLink(len(r.config.Members)),
		unsent: lattice.NewSet[int](streamCount), unannounced: lattice.NewSet[int](streamCount), unrequested: lattice.NewSet[int](streamCount),
		requestCredit: requestCredit{requestedRuns: map[int]requestedRuns{}},
	}
	p.mayBeBackup = r.canAffordBackup(p)
	r.updateDelays(p)
	r.peers = append(r.peers, p)
	r.peersByCreator[creator] = p
	for index, route := range r.routes {
		creator := genesis.Creator(index)
		if route.upstream == nil || !route.repaired && r.rankUpstream(p, creator) < r.rankUpstream(route.upstream, creator) {
			r.setUpstream(creator, p, false)
		} else {
			r.updateBackup(creator)
		}
	}
	r.scheduleFlush()
}

// RemovePeer ends the gossip with a neighbour whose link is down.
func (r *Round) RemovePeer(now time.Duration, id genesis.Participant) {
	r.advanceClock(now)
	creator, isFull := r.config.CreatorIndex(id)
	if !isFull || r.peersByCreator[creator] == nil {
		return
	}
	removed := r.peersByCreator[creator]
	r.peersByCreator[creator] = nil
	// A flush may be iterating over the old slice.
	r.peers = slices.DeleteFunc(slices.Clone(r.peers), func(p *peer) bool { return p == removed })
	r.forgetKeys(removed)
	if removed.isBase {
		r.scheduleLinkReport()
	}
	r.reselectUpstreams(func(route route) bool { return route.upstream == removed })
}
