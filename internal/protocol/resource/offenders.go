package resource

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

const (
	// MinFloodCost uses up a peer's burst, and delays all its control messages by a further second.
	MinFloodCost = 2 * MaxCostPerSecond
	// maxFlooderCount is half of the base neighbours for gossip.
	maxFlooderCount = 6
)

// QueryLimit bounds the calls that one state machine of a correct node makes to one peer.
var QueryLimit = Limit{Rate: 4, Burst: 8}

// maxHeldCallCount bounds the calls of a correct peer that reach the event loop at once after a pause of the node or of the path.
// They include those that the caller has cancelled. Its socket holds at most 30 s of calls, and its queue of tasks 256.
const maxHeldCallCount = 640

// callLimit covers the QueryLimit of catch-up, of the signer and of the key shares, and the held calls.
var callLimit = Limit{Rate: 3 * QueryLimit.Rate, Burst: 3*QueryLimit.Burst + maxHeldCallCount}

// Offenders remembers the full nodes whose gossip was invalid or whose gossip or calls were a flood, and suspends them at once, and then for as long
// as a ban would last. This is local policy. See journal/flooders.md.
type Offenders struct {
	config *genesis.Config
	base   []genesis.Participant
	// costs holds what each peer's redundant gossip has cost in the open round, and invalid the senders of invalid gossip or of too many calls.
	costs       map[genesis.Participant]int
	invalid     map[genesis.Participant]bool
	calls       []Bucket // by creator
	suspensions certificate.Bans
	// releaseRound is the round of the last Release.
	releaseRound uint64
}

// NewOffenders returns an empty record for the rounds of config. base holds the base neighbours for gossip.
func NewOffenders(config *genesis.Config, base []genesis.Participant) *Offenders {
	return &Offenders{
		config: config, base: base, costs: map[genesis.Participant]int{}, invalid: map[genesis.Participant]bool{},
		calls: make([]Bucket, len(config.FullNodes)), suspensions: certificate.Bans{},
	}
}

// AddCost takes a machine.Charge for the redundant gossip of peer.
func (o *Offenders) AddCost(peer genesis.Participant, cost int) {
	o.costs[peer] = min(o.costs[peer]+cost, MinFloodCost)
}

// AddCall takes a call of peer to a state machine. A full node that exceeds callLimit is an offender.
func (o *Offenders) AddCall(now time.Duration, peer genesis.Participant) {
	if creator, isFull := o.config.CreatorIndex(peer); isFull && !o.calls[creator].Take(now, callLimit, 1) {
		o.MarkInvalid(peer)
	}
}

// MarkInvalid says that peer has sent invalid gossip.
func (o *Offenders) MarkInvalid(peer genesis.Participant) { o.invalid[peer] = true }

// listOffenders returns those since the start of the round or its last Release, in ascending order. Nobody is a flooder if too many base neighbours seem to be: the cause is
// then this node, which requests duplicates under overload. Nor after a fork, because forkers can make a correct neighbour relay events that this node discards.
func (o *Offenders) listOffenders(hasForks bool) (peers []genesis.Participant) {
	baseCount := 0
	for peer, cost := range o.costs {
		if cost >= MinFloodCost && !o.invalid[peer] && !hasForks {
			if peers = append(peers, peer); slices.Contains(o.base, peer) {
				baseCount++
			}
		}
	}
	if baseCount > min(o.config.FaultBound(), maxFlooderCount) {
		peers = nil
	}
	return slices.Sorted(slices.Values(slices.AppendSeq(peers, maps.Keys(o.invalid))))
}

// EndRound extends the suspension of the offenders of round to the following rounds.
func (o *Offenders) EndRound(round uint64, hasForks bool) {
	for _, peer := range o.listOffenders(hasForks) {
		if ban := o.suspensions[peer]; ban.LastRound < round {
			o.suspensions[peer] = ban.Escalate(round, o.config.Settings.BanRounds, o.config.Settings.GetFragmentCount())
		}
	}
	clear(o.costs)
	clear(o.invalid)
}

// Release lifts all suspensions for the rest of round, except of the peers that offend again.
func (o *Offenders) Release(round uint64, hasForks bool) {
	o.EndRound(round, hasForks)
	o.releaseRound = round
}

// HasReleased reports whether Release has run in round.
func (o *Offenders) HasReleased(round uint64) bool { return o.releaseRound == round }

// ListSuspended returns the peers that are suspended in the open round. Of more than f, one is correct, so it omits the earliest offenders.
func (o *Offenders) ListSuspended(round uint64, hasForks bool) []genesis.Participant {
	peers := o.listOffenders(hasForks)
	earlier := slices.DeleteFunc(slices.Sorted(maps.Keys(o.suspensions)), func(peer genesis.Participant) bool {
		return !o.suspensions.IsBanned(peer, round) || o.HasReleased(round) || slices.Contains(peers, peer)
	})
	slices.SortStableFunc(earlier, func(a, b genesis.Participant) int {
		return cmp.Compare(o.suspensions[b].PunishedRound, o.suspensions[a].PunishedRound)
	})
	peers = append(peers, earlier...)
	return peers[:min(len(peers), o.config.FaultBound())]
}
