// Package proposals collects the full nodes' approvals of proposed changes.
package proposals

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// MaxPerSponsor bounds the pending proposals that one full node's approval admits to the pool, separately for those of
// the configuration in force and of earlier ones. A proposal with f+1 approvals needs no sponsor. One counts once for each
// genesis.ShortAmendmentBytes of its text that it has begun.
const MaxPerSponsor = 8

// FileName is the file that Save writes.
const FileName = "proposals"

// ErrLimit reports a proposal all of whose signers have reached MaxPerSponsor.
var ErrLimit = fmt.Errorf("the proposer would have over %d pending proposals, of which a long one counts once per %d KiB", MaxPerSponsor, genesis.ShortAmendmentBytes>>10)

// Pool holds the proposals that may amend one configuration. It is safe for concurrent use.
type Pool struct {
	mutex         sync.Mutex
	config        *genesis.Config
	proposals     map[signing.Hash]*proposal
	sponsorCounts map[sponsor]int
	expired       map[signing.Hash]Expired
}

// sponsor has a limit for each kind of proposal, so that those that have survived a change do not prevent new ones.
type sponsor struct {
	signer      genesis.Participant
	hasSurvived bool
}

type proposal struct {
	change  certificate.Change
	signers map[genesis.Participant]bool
	// takenCount is the number of approvals that TakeNewApprovals has returned.
	takenCount int
	// hadQuorum is whether the proposal had a quorum under an earlier configuration. It is not stored.
	hadQuorum bool
}

// Load returns the pool that Save wrote, without the proposals that cannot amend config.
func Load(fileSystem store.FS, config *genesis.Config) (*Pool, error) {
	pool := &Pool{expired: map[signing.Hash]Expired{}}
	pool.SetConfig(config)
	if err := pool.MergeFile(fileSystem); err != nil {
		return nil, err
	}
	pool.TakeNewApprovals()
	return pool, nil
}

// MergeFile adds the stored proposals for the pool's configuration. A read error is returned, because Save would replace the file.
func (p *Pool) MergeFile(fileSystem store.FS) error {
	data, err := store.ReadWholeFile(fileSystem, FileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	p.mergeEncoded(data)
	return nil
}

func (p *Pool) mergeEncoded(data []byte) {
	// Approvals are signed, and peers resend them, so a damaged file only loses its tail.
	for reader := wire.NewReader(data); reader.Remaining() > 0; {
		p.mergeStored(certificate.ReadChange(reader))
	}
}

// mergeStored takes a change that may have been saved under an earlier configuration.
func (p *Pool) mergeStored(change certificate.Change) {
	config := p.getConfig()
	if p.add(config, change) == nil {
		return
	}
	message := change.Message(config.NetworkID)
	change.Approvals.Signatures = slices.DeleteFunc(change.Approvals.Signatures, func(approval certificate.Signature) bool {
		return certificate.Certificate{Signatures: []certificate.Signature{approval}}.VerifySignatures(config, message) != nil
	})
	if len(change.Approvals.Signatures) == 0 {
		return
	}
	err := change.CheckAmendment(config)
	if err == nil {
		err = p.add(config, change)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recordExpiry(change, err)
}

func (p *Pool) getConfig() *genesis.Config {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.config
}

// RestoreRetainedFiles is store.MergeFile for the pool. It must not overlap with Save.
func (p *Pool) RestoreRetainedFiles(fileSystem store.FS) (isIncomplete bool, err error) {
	return store.MergeFile(fileSystem, FileName, p.mergeEncoded, p.encodeChanges)
}

// Save durably writes the pool. Calls must not overlap.
func (p *Pool) Save(fileSystem store.FS) error {
	return store.WriteFileAtomic(fileSystem, FileName, p.encodeChanges())
}

func (p *Pool) encodeChanges() (data []byte) {
	for _, change := range p.List() {
		data = change.Append(data)
	}
	for _, expired := range p.ListExpired() {
		data = expired.Append(data)
	}
	return data
}

// Add verifies and merges the approvals of change that the pool lacks.
func (p *Pool) Add(change certificate.Change) error { return p.add(p.getConfig(), change) }

// add does nothing if the pool has left config. It verifies without the mutex, which the event loop takes.
func (p *Pool) add(config *genesis.Config, change certificate.Change) error {
	if size := len(change.Amendment); size > config.MaxAmendmentBytes() {
		return fmt.Errorf("the amendment has %d bytes, expected at most %d", size, config.MaxAmendmentBytes())
	}
	approvals, isKnown, err := p.selectNewApprovals(change)
	if err != nil || len(approvals) == 0 {
		return err
	}
	if change.Approvals.Signatures = approvals; isKnown {
		err = change.Approvals.VerifySignatures(config, change.Message(config.NetworkID))
	} else {
		err = change.VerifyProposal(config)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil || p.config != config {
		return err
	}
	return p.mergeApprovals(change)
}

// selectNewApprovals returns the approvals that the pool lacks, or an error if it would not admit a new proposal with them.
func (p *Pool) selectNewApprovals(change certificate.Change) (_ []certificate.Signature, isKnown bool, err error) {
	digest, approvals := change.Digest(p.getConfig().NetworkID), change.Approvals.Signatures
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if known := p.proposals[digest]; known != nil {
		return slices.DeleteFunc(slices.Clone(approvals), func(approval certificate.Signature) bool { return known.signers[approval.Signer] }), true, nil
	}
	_, err = p.findSponsor(change)
	return approvals, false, err
}

// findSponsor returns the sponsor that admits a new proposal, or nil if it needs none. It requires p.mutex.
func (p *Pool) findSponsor(change certificate.Change) (*sponsor, error) {
	approvals := change.Approvals.Signatures
	if len(approvals) == 0 {
		return nil, errors.New("the proposal has no approval")
	}
	if len(approvals) > p.config.FaultBound() {
		return nil, nil
	}
	for _, approval := range approvals {
		if candidate := (sponsor{approval.Signer, change.ConfigDigest != p.config.Digest}); p.sponsorCounts[candidate]+getSponsorCost(change) <= MaxPerSponsor {
			return &candidate, nil
		}
	}
	return nil, ErrLimit
}

func getSponsorCost(change certificate.Change) int {
	return 1 + (len(change.Amendment)-1)/genesis.ShortAmendmentBytes
}

// mergeApprovals adds a change that is verified under p.config. It requires p.mutex.
func (p *Pool) mergeApprovals(change certificate.Change) error {
	digest := change.Digest(p.config.NetworkID)
	approvals, known := change.Approvals.Signatures, p.proposals[digest]
	if known == nil {
		sponsor, err := p.findSponsor(change)
		if err != nil {
			return err
		}
		if sponsor != nil {
			p.sponsorCounts[*sponsor] += getSponsorCost(change)
		}
		change.Approvals = certificate.Certificate{}
		known = &proposal{change: change, signers: map[genesis.Participant]bool{}}
		p.proposals[digest] = known
		delete(p.expired, digest)
	}
	for _, approval := range approvals {
		if !known.signers[approval.Signer] {
			known.signers[approval.Signer] = true
			known.change.Approvals.Signatures = append(known.change.Approvals.Signatures, approval)
		}
	}
	return nil
}

// Encode returns a pending proposal as peers exchange it. Only a peer with the same configuration can tell whether its
// approvals are valid, so the digest of that follows the change unless it is the change's own.
func (p *Pool) Encode(change certificate.Change) []byte {
	data := change.Append(nil)
	if digest := p.getConfig().Digest; digest != change.ConfigDigest {
		return append(data, digest[:]...)
	}
	return data
}

type relayedChange struct {
	certificate.Change
	senderConfigDigest signing.Hash
}

func readRelayedChange(reader *wire.Reader) relayedChange {
	change := certificate.ReadChange(reader)
	relayed := relayedChange{change, change.ConfigDigest}
	if reader.Remaining() > 0 {
		reader.Fill(relayed.senderConfigDigest[:])
	}
	return relayed
}

// AddEncoded adds each result of Encode in list, if its sender had the same configuration. It returns an error only if
// the sender misbehaved.
func (p *Pool) AddEncoded(list [][]byte) error {
	for _, data := range list {
		relayed, err := certificate.Decode(data, readRelayedChange)
		if config := p.getConfig(); err == nil && relayed.senderConfigDigest == config.Digest {
			err = p.add(config, relayed.Change)
		}
		if err != nil && !errors.Is(err, ErrLimit) {
			return fmt.Errorf("proposal: %w", err)
		}
	}
	return nil
}

// Find returns the proposal with the given digest.
func (p *Pool) Find(digest signing.Hash) (certificate.Change, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if known := p.proposals[digest]; known != nil {
		return known.copyChange(), true
	}
	return certificate.Change{}, false
}

func (p *proposal) copyChange() certificate.Change {
	change := p.change
	change.Approvals.Signatures = slices.Clone(change.Approvals.Signatures)
	return change
}

// List returns the proposals in the order of their digests.
func (p *Pool) List() []certificate.Change {
	return p.selectChanges(func(*proposal) bool { return true })
}

// ListUnanswered returns the proposals without a quorum that approver has approved, and other has not.
func (p *Pool) ListUnanswered(approver, other genesis.Participant) []certificate.Change {
	return p.selectChanges(func(known *proposal) bool {
		return known.signers[approver] && !known.signers[other] && len(known.signers) < p.config.Quorum()
	})
}

// TakeNewApprovals returns the proposals that have gained an approval since the
// previous call. Each has all its approvals, so a receiver that could not admit
// it earlier can do so now.
func (p *Pool) TakeNewApprovals() []certificate.Change {
	return p.selectChanges(func(known *proposal) bool {
		previousCount := known.takenCount
		known.takenCount = len(known.signers)
		return known.takenCount > previousCount
	})
}

func (p *Pool) selectChanges(isSelected func(*proposal) bool) []certificate.Change {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var changes []certificate.Change
	for _, known := range p.listProposals() {
		if isSelected(known) {
			changes = append(changes, known.copyChange())
		}
	}
	return changes
}

// listProposals returns the proposals in the order of their digests. It requires p.mutex.
func (p *Pool) listProposals() (list []*proposal) {
	for _, digest := range slices.SortedFunc(maps.Keys(p.proposals), func(a, b signing.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		list = append(list, p.proposals[digest])
	}
	return list
}
