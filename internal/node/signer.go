package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
)

const (
	signerFileName   = "signer.json"
	registryFileName = "sessions"
	// signerInputCost allows a peer 32 messages and calls a second, whose signatures the event loop checks.
	signerInputCost = peerBytesPerSecond / 32
)

func writeSignerRecord(fileSystem store.FS, record signer.Record) error {
	if err := store.WriteFileAtomic(fileSystem, signerFileName, record.Encode()); err != nil {
		return fmt.Errorf("write %s: %w", signerFileName, err)
	}
	return nil
}

// readSignerRecord returns nil if the data directory has no record.
func (n *Node) readSignerRecord() (*signer.Record, error) {
	data, err := store.ReadFile(n.options.FS, signerFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	record, err := signer.DecodeRecord(data, n.options.Genesis.NetworkID)
	if errors.Is(err, signer.ErrMalformedRecord) {
		n.logger.Warn("the node recovers as from a lost disk", "file", signerFileName, "error", err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", signerFileName, err)
	}
	return record, nil
}

func (n *Node) startSigner(record *signer.Record) error {
	role := catchup.FindRole(n.head.Config, n.options.Key.Public())
	if record != nil && record.Participant != nil && role.IsMember && *record.Participant != role.Self {
		return fmt.Errorf("the data directory belongs to participant %d, but the key is that of participant %d", *record.Participant, role.Self)
	}
	if n.options.Recovery == signer.RecoveryForceSigning {
		n.logger.Warn("the operator has ended the abstention; the node may contradict its earlier signatures")
	}
	options := signer.Options{
		Key: n.options.Key, Head: convertHead(n.head), Record: record, Recovery: n.options.Recovery,
		KeyCheckPeers: signer.ListKeyCheckPeers(role), Random: newRandom(),
	}
	walRounds, err := listWALRounds(n.options.FS)
	if err != nil {
		return err
	}
	if len(walRounds) > 0 {
		options.LastWALRound = walRounds[len(walRounds)-1]
	}
	if options.Registry, err = store.ReadFile(n.options.FS, registryFileName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if newSigner := n.options.Hooks.NewSigner; newSigner != nil {
		n.signer = newSigner(n.now(), options)
	} else {
		n.signer = signer.New(n.now(), options)
	}
	// A crash may have interrupted the check of these decisions.
	for number := options.LastWALRound + 1; number <= n.head.DecidedRound(); number++ {
		if decision, err := n.getDecision(n.head, number); err == nil {
			n.signer.HandleDecision(n.head.GetConfig(number), decision)
		} else if !errors.Is(err, store.ErrLost) {
			return fmt.Errorf("read the decision of round %d: %w", number, err)
		}
	}
	return nil
}

// closeSigner records the shutdown. Without that record the next start skips a round.
func (n *Node) closeSigner() {
	if n.signer == nil {
		return
	}
	if record := n.signer.Close(); record != nil {
		if err := writeSignerRecord(n.options.FS, *record); err != nil {
			n.logger.Warn("record the shutdown", "error", err)
		}
	}
}

func (n *Node) receiveSignerMessage(peer genesis.Participant, data []byte) {
	if n.limiters.wait(n.ctx, peer, max(len(data), signerInputCost)) == nil {
		n.postTask(func() { n.disconnectIfFaulty(peer, n.signer.Receive(n.now(), peer, data)) })
	}
}

func (n *Node) serveSignerCall(ctx context.Context, caller genesis.Participant, data []byte) ([]byte, error) {
	if err := n.limiters.wait(ctx, caller, signerInputCost); err != nil {
		return nil, err
	}
	reply, err := callOnLoop(ctx, n, func() ([]byte, error) {
		n.followChain()
		return n.signer.ServeCall(n.now(), caller, data)
	})
	return n.options.Hooks.alterOutgoing(caller, reply, new(nodepb.SignerReply)), err
}

func (n *Node) handleSignerResult(result machine.CallResult) {
	n.postTask(func() {
		n.followChain()
		n.signer.HandleCallResult(n.now(), result)
	})
}

// advanceSigner executes the signer's output, and returns the time of its next timer. Output whose record cannot be
// written waits for the disk.
func (n *Node) advanceSigner() time.Duration {
	now := n.now()
	n.signer.Follow(now, convertHead(n.head), n.catchUp.GetState())
	if at, isSet := n.signer.NextTick(); isSet && at <= now {
		n.signer.Tick(now)
	}
	if n.unsavedSigner.Record == nil {
		n.unsavedSigner = n.signer.Ready()
	}
	if record := n.unsavedSigner.Record; record != nil && !n.saveSignerRecord(*record) {
		return n.nextMaintenance
	}
	ready := machine.Take(&n.unsavedSigner)
	n.executeOutput(ready.Output, n.handleSignerResult)
	if ready.Registry != nil {
		n.goroutines.Go(func() {
			err := store.WriteFileAtomic(n.options.FS, registryFileName, ready.Registry)
			n.postTask(func() { n.signer.HandleRegistrySaved(n.now(), err) })
		})
	}
	if ready.MayDialNeighbors {
		n.host.SetDialing(true)
	}
	if ready.Stop != nil {
		n.stop(ready.Stop)
	}
	if at, isSet := n.signer.NextTick(); isSet {
		return at
	}
	return n.nextMaintenance
}

func (n *Node) saveSignerRecord(record signer.Record) bool {
	if n.diskFailure == nil {
		if err := writeSignerRecord(n.options.FS, record); err != nil {
			n.handleDiskFailure(err)
		}
	}
	return n.diskFailure == nil
}

func (n *Node) openSignerRound(r *round, ownHeaders []certificate.Header) {
	open := signer.Round{Number: r.number, Self: n.identity.participant, BaseModelHash: r.baseModelHash}
	if len(ownHeaders) > 0 {
		open.OwnHeader = &ownHeaders[0]
	}
	if r.protocol != nil {
		open.DAG = signer.NewDAG(r.config, r.protocol.Consensus())
	}
	n.signer.OpenRound(open)
}

// updateSigning applies the signer's permission to the open round.
func (n *Node) updateSigning(r *round) {
	permission := n.signer.GetPermission()
	if permission < r.permission {
		n.dropRounds() // The round opens again, as an observer.
		n.wakeLoop()
	}
	if permission <= r.permission || n.head.CertifiedRound >= r.number {
		return
	}
	if !r.isSigning && !n.startSigning(r) {
		return
	}
	isFirstPermission := r.permission == signer.PermitNothing
	r.permission = permission
	if r.protocol != nil && permission >= signer.PermitEvents {
		r.protocol.Consensus().EnableSigning()
	} else if r.protocol != nil {
		r.protocol.Consensus().EnableNotes()
	}
	if header := n.signer.GetOwnHeader(); header != nil && isFirstPermission {
		n.releaseUpdate(r, *header)
	}
}

// startSigning opens the data plane, and reports whether that succeeded.
func (n *Node) startSigning(r *round) bool {
	err := n.openDataPlane(r)
	if r.isSigning = err == nil; err != nil {
		n.handleDiskFailure(err)
	}
	n.aggregation.SetSigning(n.now(), r.number, r.isSigning)
	if r.isSigning && r.protocol != nil && r.number == 1 {
		n.publishNote(r, gossip.NoteOnline, nil)
	}
	return r.isSigning
}
