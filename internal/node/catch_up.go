package node

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/store"
)

const conflictFileName = "conflict.json"

func (n *Node) startCatchUp() {
	n.catchUp = catchup.New(n.now(), catchup.Options{
		Key: n.options.Key.Public(), Store: n.server.Store, Head: convertHead(n.head), Random: newRandom(),
		Bootstrap: n.options.Bootstrap, InitialUplinks: n.options.Hooks.InitialNeighbors,
	})
}

// receiveMessage runs on the connection's goroutine, so that signature checks and
// disk reads for one peer delay only that peer.
func (n *Node) receiveMessage(peer genesis.Participant, data []byte) error {
	if n.limiters.wait(n.ctx, peer, len(data)) != nil {
		return nil // The node is stopping.
	}
	input, err := n.server.ReadMessage(peer, data)
	if err != nil {
		return err
	}
	n.limiters.charge(peer, input.Cost)
	n.postTask(func() {
		n.followChain()
		previousRound, hadProgress := n.catchUp.GetCertifiedRound(peer)
		n.catchUp.Receive(n.now(), input)
		round, _ := n.catchUp.GetCertifiedRound(peer)
		// The peer has discarded what it was sent under its earlier configuration.
		if firstRound := n.head.Config.FirstRound; hadProgress && previousRound+1 < firstRound && round+1 >= firstRound {
			n.resendAddressesAndChanges(peer)
		}
		if input.HasChanges {
			n.nextMaintenance = min(n.nextMaintenance, n.now()+maintenanceInterval/10)
		}
	})
	return nil
}

// serveSync answers a call of any roster member.
func (n *Node) serveSync(ctx context.Context, caller genesis.Participant, data []byte) ([]byte, error) {
	if err := n.limiters.wait(ctx, caller, len(data)); err != nil {
		return nil, err
	}
	input, err := n.server.ReadRequest(caller, data)
	if err != nil {
		n.limiters.charge(caller, invalidInputCost)
		return nil, err
	}
	n.limiters.charge(caller, input.Cost)
	reply, err := callOnLoop(ctx, n, func() (*nodepb.Reply, error) {
		n.followChain()
		return n.catchUp.ServeCall(n.now(), input), nil
	})
	if err != nil {
		return nil, err
	}
	return n.options.Hooks.alterOutgoing(caller, nodepb.Encode(reply), reply), nil
}

// handleCatchUpResult runs on the call's goroutine.
func (n *Node) handleCatchUpResult(result machine.CallResult) {
	var input *catchup.Input
	if result.Err == nil {
		var err error
		if input, err = n.server.ReadReply(result.Peer, result.Response); err != nil {
			n.logger.Warn("invalid reply", "peer", result.Peer, "error", err)
		}
	}
	n.postTask(func() {
		n.followChain()
		n.catchUp.HandleReply(n.now(), result.ID, result.Peer, input)
	})
}

// advanceCatchUp executes the catch-up machine's output, and returns the time of its next timer.
func (n *Node) advanceCatchUp() time.Duration {
	now := n.now()
	if at, isSet := n.catchUp.NextTick(); isSet && at <= now {
		n.catchUp.Tick(now)
	}
	ready := n.catchUp.Ready()
	next, _ := n.catchUp.NextTick()
	n.storeEvidence(ready.Evidence)
	n.executeOutput(ready.Output, n.handleCatchUpResult)
	for _, headers := range ready.FinishedHeaders {
		n.goroutines.Go(func() {
			if err := writeHeaderFile(n.options.FS, headerDirectory, headers); err != nil {
				n.logger.Warn("store the headers", "round", headers[0].Round, "error", err)
			}
		})
	}
	if ready.HasDeadlineReports {
		n.updateDeadlineReports()
	}
	if ready.DeadlineAnswer != 0 {
		for _, waiter := range machine.Take(&n.deadlineWaiters) {
			waiter <- ready.DeadlineAnswer
		}
	}
	if ready.Conflict != nil {
		n.storeConflict(ready.Conflict)
	}
	if r := n.round; r != nil && r.protocol != nil && len(ready.RoundHeaders)+len(ready.RoundEvidence) > 0 {
		for _, header := range ready.RoundHeaders {
			n.addHeader(r, header)
		}
		for _, evidence := range ready.RoundEvidence {
			if err := r.protocol.Consensus().AddEvidence(now, evidence); err != nil {
				n.logger.Debug("evidence ignored", "round", r.number, "participant", evidence.Participant, "error", err)
			}
		}
		n.wakeLoop()
	}
	return next
}

func (n *Node) addHeader(r *round, header certificate.Header) {
	if err := r.protocol.Consensus().AddHeader(n.now(), header); err != nil {
		n.logger.Debug("header ignored", "round", r.number, "participant", header.Participant, "error", err)
	}
}

// storeConflict keeps the other history's round document, which `jinhollow verify` checks.
func (n *Node) storeConflict(conflict *catchup.Conflict) {
	round := conflict.Decision.Statement.Round
	document := certificate.NewRoundDocument(n.head.GetConfig(round), n.chain.Archive().ListTransitions(round), conflict.Decision, nil)
	n.logger.Error(conflict.String(), "proof", conflictFileName)
	data, err := json.Marshal(document)
	if err == nil {
		err = store.WriteFileAtomic(n.options.FS, conflictFileName, data)
	}
	if err != nil {
		n.handleDiskFailure(fmt.Errorf("write %s: %w", conflictFileName, err))
	}
}
