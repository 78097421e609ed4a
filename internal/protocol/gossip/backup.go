package gossip

import (
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// A backup is a second subscription to a creator, so that one slow relay delays nothing. See journal/slow-relays.md.

// The least capacity of a link with backups, in Mbit/s per full node. Before the cut the second copies compete with the payloads, and
// take up to 0.2 s of the link. After it the link is idle, and those of one layer take up to 40 ms.
const (
	minBackupMbitPerNode     = 1.0 / 3
	minVoteBackupMbitPerNode = 1.0 / 15
)

// isSaturated reports whether further copies would only delay the node.
func (r *Round) isSaturated() bool { return r.core.Load.GetLag(r.now) > r.timing.StallLag }

// canAffordBackup reports whether p may send second copies. In a small network, whose paths have few relays, they gain little.
func (r *Round) canAffordBackup(p *peer) bool {
	minMbitPerNode := minBackupMbitPerNode
	if r.cutAt.IsSet() {
		minMbitPerNode = minVoteBackupMbitPerNode
	}
	linkMbit := min(r.config.CapacityMbit(p.id), r.config.CapacityMbit(r.config.FullNodes[r.self]))
	return p.isBase && r.topology.isLarge() && !r.isSaturated() && linkMbit >= minMbitPerNode*float64(r.creatorCount)
}

// reviewBackups applies canAffordBackup again. It runs at the own cut, and while the node is saturated.
func (r *Round) reviewBackups() {
	if !slices.ContainsFunc(r.peers, func(p *peer) bool { return p.mayBeBackup != r.canAffordBackup(p) }) {
		return
	}
	for _, p := range r.peers {
		p.mayBeBackup = r.canAffordBackup(p)
	}
	for creator := range genesis.Creator(r.creatorCount) {
		r.updateBackup(creator)
	}
}

// updateBackup subscribes to a creator whose items pass a relay at the best-ranked further neighbour.
func (r *Round) updateBackup(creator genesis.Creator) {
	route := &r.routes[creator]
	isRelayed := route.upstream != nil && route.upstream.creator != creator
	var best *peer
	for _, p := range r.peers {
		if isRelayed && p.mayBeBackup && p != route.upstream && (best == nil || r.rankUpstream(p, creator) < r.rankUpstream(best, creator)) {
			best = p
		}
	}
	if best != route.backup {
		r.moveSubscription(creator, route.backup, best)
		route.backup = best
	}
}
