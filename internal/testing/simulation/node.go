package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/node/signerfiles"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/keyshare"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/testing/adversary"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
	"github.com/jinhollow/jinhollow/signing"
)

// maxDueTicks detects a replica whose GetNextTick never advances.
const maxDueTicks = 10_000

// node is a host with a key and a disk. It does for a replica what package node does, without bytes.
type node struct {
	*world
	*shard
	id      genesis.Participant
	key     *signing.PrivateKey
	host    *simnet.Host
	disk    *disk
	factory replica.Factory
	// attacks is nil in a Plan, where every Byzantine node endorses all updates.
	attacks *adversary.Factory
	// isByzantine exempts the node from the invariants. A Plan's faults set isStopped and isWiped.
	isByzantine, isStopped, isWiped bool
	// hasRival says that another process may have the key, so that the node may exit.
	hasRival bool
	drains   bool
	// finalizedRound is that of the newest model that the process has held.
	finalizedRound uint64
	// keepsWAL is false for a node that never restarts, which saves the memory of its records.
	keepsWAL bool
	// writeError, if not nil, fails every write.
	writeError error

	// process is nil while the node is down.
	*process
}

// process is the state that a crash loses.
type process struct {
	replica *replica.Replica
	storage *storage
	models  *modelExecutor
	// chunks is nil unless the replica has opened the payloads of a round.
	chunks *chunkExecutor
	// dueTickCount is the number of consecutive results of GetNextTick that were not in the future.
	dueTickCount int
}

// newNode returns a stopped node with an initialized disk. A founder has the initial model.
func (w *world) newNode(key *signing.PrivateKey, options simnet.HostOptions) *node {
	options.CoreCount, options.DiskBytesPerSecond = coreCount, diskBytesPerSecond
	options.FsyncDelay += fsyncDelay
	n := &node{world: w, shard: w.shards[int(options.Participant)%len(w.shards)], id: options.Participant, key: key, host: w.AddHost(options), disk: newDisk()}
	n.host.GetInputCost = replica.GetBaseCost
	if err := signerfiles.WriteRecord(n.disk.files, signer.NewFirstRecord(w.genesis.NetworkID)); err != nil {
		w.fail("node %d cannot initialize its disk: %v", n.id, err)
	}
	if w.genesis.IsActive(n.id) {
		n.disk.checkpoints[0] = w.genesis.InitialFragmentHashes()
	}
	return n
}

func (n *node) start() {
	if n.process != nil || n.isStopped {
		return
	}
	n.process = &process{storage: openStorage(n)}
	if n.models, n.finalizedRound = newModelExecutor(n), 0; n.models.current != nil {
		n.finalizedRound = n.models.current.Round
	}
	var err error
	n.replica, err = replica.New(n.Now(), replica.Options{
		Key: n.key, Storage: n.storage, History: modelHistory{n.storage}, Model: n.models.current,
		Random: rand.New(rand.NewPCG(n.random.Uint64(), 0)), Factory: n.factory, Cache: &n.cache, Logger: n.newLogger().With("node", n.id),
		Tuning: n.tunings[n.id], PartialCheckpointRound: n.models.getPartialCheckpointRound(),
		LockID: n.getLockID(), UnavailableReason: audit.Refusal{Reason: audit.ReasonUnavailable}.Encode(),
	})
	if err != nil {
		n.fail("node %d cannot start: %v", n.id, err)
		n.process = nil
		return
	}
	n.host.Start(n, n.storage.head.Config)
}

func (n *node) getLockID() string {
	if n.disk.lockID == "" {
		n.disk.lockID = fmt.Sprint(n.random.Uint64())
	}
	return n.disk.lockID
}

// kill ends the process. The disk keeps its unsynced writes.
func (n *node) kill() {
	n.host.Crash()
	n.process = nil
}

func (n *node) stop() {
	if n.process != nil {
		n.replica.Close(n.Now())
	}
	n.kill()
}

// drain stops the process once its update is stored, or at once if it has none or does not drain.
func (n *node) drain() {
	if n.process == nil || !n.drains || !n.getStatus().Published || n.replica.TakeSnapshot().IsUpdateStored {
		n.stop()
		return
	}
	n.host.After(0, func() { n.replica.CollectReceipts(n.Now()) })
	running := n.process
	n.world.Schedule(publishRetryInterval, func() {
		if n.process == running {
			n.drain()
		}
	})
}

// failHost is kill without the delivery of the packets that are still in transit.
func (n *node) failHost() {
	n.host.Fail()
	n.process = nil
}

func (n *node) losePower() {
	n.failHost()
	n.dropVolatileState()
}

// dropVolatileState is the effect of a power loss on the disk.
func (n *node) dropVolatileState() {
	n.disk.dropUnsyncedWrites(n.random.Uint64())
	n.disk.lockID = ""
}

// HandleNeighbor implements simnet.Process.
func (n *node) HandleNeighbor(peer genesis.Participant, purpose machine.Purpose, isUp bool) {
	n.replica.HandleNeighbor(n.Now(), peer, purpose, isUp)
}

// HandlePacket implements simnet.Process.
func (n *node) HandlePacket(peer genesis.Participant, packet simnet.Packet) {
	if packet.Channel == machine.ChannelPayload {
		if n.chunks != nil {
			n.chunks.receiveSegment(peer, packet.Value.(roundSegment))
		}
		return
	}
	defer n.chargeInput(len(packet.Data))
	if input, err := (replica.Reader{Store: n.storage}).ReadMessage(peer, packet.Channel, packet.Data); err == nil {
		n.host.Budgets.Charge(n.Now(), peer, input.Cost)
		n.replica.Receive(n.Now(), input)
	} else {
		n.host.Budgets.Charge(n.Now(), peer, resource.InvalidInputCost)
		n.checkAccusation(peer, err)
		n.host.Disconnect(peer)
	}
}

// ServeCall implements simnet.Process.
func (n *node) ServeCall(peer genesis.Participant, request simnet.Packet, reply func(simnet.Packet, error)) {
	if fetch, isFetch := request.Value.(aggregation.Fetch); isFetch {
		if err := n.replica.GetBlobAdmission().CheckPeer(n.Now(), peer); err != nil {
			reply(simnet.Packet{}, err)
			return
		}
		var delay time.Duration
		if n.attacks != nil {
			delay = n.attacks.GetServeDelay(fetch.Blob.Round, peer)
		}
		if delay >= 0 {
			n.host.After(delay, func() { reply(n.models.serveFetch(fetch)) })
		}
		return
	}
	if !slices.Contains(replica.CallChannels, request.Channel) {
		reply(simnet.Packet{}, errors.ErrUnsupported)
		return
	}
	n.host.ThrottleCall(peer, replica.GetBaseCost(request.Channel, len(request.Data)),
		func() {
			response, err := n.serveRequest(peer, request)
			if err == nil && request.Channel == machine.ChannelShares && keyshare.IsReceiptRequest(request.Data) && n.chunks != nil {
				n.chunks.syncPieces(func() { reply(response, nil) })
			} else if err != nil || request.Channel != machine.ChannelSigner {
				reply(response, err)
			} else {
				syncRegistrations := n.replica.PrepareRegistrationSync()
				n.host.After(0, func() { reply(response, syncRegistrations(n.Now())) })
			}
		},
		func() { reply(simnet.Packet{}, errors.New("too many concurrent calls")) })
}

func (n *node) serveRequest(peer genesis.Participant, request simnet.Packet) (response simnet.Packet, err error) {
	defer n.chargeInput(len(request.Data))
	input, err := replica.Reader{Store: n.storage}.ReadRequest(peer, request.Channel, request.Data)
	if err == nil {
		n.host.Budgets.ChargeCall(n.Now(), peer, input.Cost)
		response.Data, err = n.replica.ServeCall(n.Now(), input)
	} else {
		n.host.Budgets.ChargeCall(n.Now(), peer, resource.InvalidInputCost)
	}
	n.checkAccusation(peer, err)
	return response, err
}

// Flush implements simnet.Process.
func (n *node) Flush() {
	running, readyAt, ready := n.process, n.Now(), n.replica.Ready(n.Now())
	n.chargeOutput(ready)
	n.host.DeferOutput(func() {
		if n.execute(ready); n.process != running {
			return
		}
		next := n.replica.GetNextTick()
		if n.dueTickCount++; next > readyAt {
			n.dueTickCount = 0
		} else if n.dueTickCount == maxDueTicks {
			n.fail("liveness: node %d asks for %d ticks without a delay", n.id, maxDueTicks)
		}
		n.host.SetTimer(func() {}, next, true)
	})
}

func (n *node) execute(ready *replica.Ready) {
	if ready.Stop != nil {
		if !n.isByzantine && !n.hasRival {
			n.fail("node %d stops: %v", n.id, ready.Stop)
		}
		n.stop()
		return
	}
	if ready.PeerConfig != nil {
		n.host.SetConfig(ready.PeerConfig)
		n.host.SetHandover(ready.HandoverConfig)
	}
	if ready.Suspended != nil {
		n.host.SetSuspended(*ready.Suspended)
		for _, peer := range *ready.Suspended {
			n.checkAccusation(peer, errors.New("it is suspended"))
		}
	}
	for _, disconnect := range ready.Disconnects {
		n.checkAccusation(disconnect.Peer, disconnect.Cause)
	}
	for _, call := range machine.Take(&ready.Calls) {
		n.issueCall(call)
	}
	n.host.Execute(&ready.Output, nil)
	if n.chunks != nil {
		n.chunks.execute(&ready.PayloadJobs)
	}
	n.models.execute(&ready.ModelJobs)
	for _, headers := range ready.FinishedHeaders {
		n.disk.headers[headers[0].Round] = headers
	}
	for _, event := range ready.Events {
		if event.Kind == replica.EventModel {
			n.finalizedRound = event.Round
		}
		n.host.RunSerially(func() { n.handleEvent(n, event) })
	}
}

func (n *node) issueCall(call machine.Call) {
	n.host.Call(call.Peer, simnet.Packet{Channel: call.Channel, Data: call.Request}, call.Timeout, func(response simnet.Packet, err error) {
		var reply replica.Input
		if err == nil {
			reply, err = replica.Reader{Store: n.storage}.ReadReply(call, response.Data)
			n.checkAccusation(call.Peer, err)
		}
		n.replica.HandleReply(n.Now(), call, reply, err)
	})
}

// checkAccusation takes the error, if any, for which the node regards peer as faulty.
func (n *node) checkAccusation(peer genesis.Participant, cause error) {
	if cause != nil && !n.isByzantine && !n.nodes[peer].isByzantine {
		n.fail("node %d takes honest node %d for faulty: %v", n.id, peer, cause)
	}
}
