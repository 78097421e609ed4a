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

// MaxPerSponsor bounds the pending proposals that one full node's approval admits
// to the pool. A proposal with f+1 approvals needs no sponsor.
const MaxPerSponsor = 8

// FileName is the file that Save writes.
const FileName = "proposals"

// ErrLimit reports a proposal all of whose signers have reached MaxPerSponsor.
var ErrLimit = fmt.Errorf("the proposer already has %d pending proposals", MaxPerSponsor)

// Pool holds the proposals that amend one configuration. It is safe for concurrent use.
type Pool struct {
	mutex         sync.Mutex
	config        *genesis.Config
	proposals     map[signing.Hash]*proposal
	sponsorCounts map[genesis.Participant]int
}

type proposal struct {
	change  certificate.Change
	signers map[genesis.Participant]bool
	// takenCount is the number of approvals that TakeNewApprovals has returned.
	takenCount int
}

// Load returns the pool that Save wrote, without the proposals for other configurations.
func Load(fileSystem store.FS, config *genesis.Config) (*Pool, error) {
	pool := new(Pool)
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
		_ = p.Add(certificate.ReadChange(reader))
	}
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
	return data
}

// SetConfig empties the pool if config is another one.
func (p *Pool) SetConfig(config *genesis.Config) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.config != config {
		p.config, p.proposals, p.sponsorCounts = config, map[signing.Hash]*proposal{}, map[genesis.Participant]int{}
	}
}

// Add verifies and merges the approvals of change that the pool lacks. It
// ignores a change for another configuration. It verifies without the mutex, which the event loop takes.
func (p *Pool) Add(change certificate.Change) error {
	p.mutex.Lock()
	config := p.config
	p.mutex.Unlock()
	if change.ConfigDigest != config.Digest {
		return nil
	}
	digest := change.Digest(config.NetworkID)
	approvals, isKnown, err := p.selectNewApprovals(digest, change.Approvals.Signatures)
	if err != nil || len(approvals) == 0 {
		return err
	}
	if change.Approvals.Signatures = approvals; isKnown {
		err = change.Approvals.VerifySignatures(config, change.Message(config.NetworkID))
	} else {
		err = change.VerifyProposal(config)
	}
	if err != nil {
		return err
	}
	if !isKnown {
		if _, err := config.Preview(change.Amendment); err != nil {
			return err
		}
	}
	return p.mergeApprovals(digest, change)
}

// selectNewApprovals returns the approvals that the pool lacks, or an error if it would not admit a new proposal with them.
func (p *Pool) selectNewApprovals(digest signing.Hash, approvals []certificate.Signature) (_ []certificate.Signature, isKnown bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if known := p.proposals[digest]; known != nil {
		return slices.DeleteFunc(slices.Clone(approvals), func(approval certificate.Signature) bool { return known.signers[approval.Signer] }), true, nil
	}
	_, err = p.findSponsor(approvals)
	return approvals, false, err
}

// findSponsor returns the index of the approval that admits a new proposal, or -1 if it needs none. It requires p.mutex.
func (p *Pool) findSponsor(approvals []certificate.Signature) (int, error) {
	if len(approvals) == 0 {
		return -1, errors.New("the proposal has no approval")
	}
	if len(approvals) > p.config.FaultBound() {
		return -1, nil
	}
	sponsor := slices.IndexFunc(approvals, func(approval certificate.Signature) bool { return p.sponsorCounts[approval.Signer] < MaxPerSponsor })
	if sponsor < 0 {
		return -1, ErrLimit
	}
	return sponsor, nil
}

// mergeApprovals adds a verified change. The configuration and the pool may have changed during the verification.
func (p *Pool) mergeApprovals(digest signing.Hash, change certificate.Change) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if change.ConfigDigest != p.config.Digest {
		return nil
	}
	approvals, known := change.Approvals.Signatures, p.proposals[digest]
	if known == nil {
		sponsor, err := p.findSponsor(approvals)
		if err != nil {
			return err
		}
		if sponsor >= 0 {
			p.sponsorCounts[approvals[sponsor].Signer]++
		}
		change.Approvals = certificate.Certificate{}
		known = &proposal{change: change, signers: map[genesis.Participant]bool{}}
		p.proposals[digest] = known
	}
	for _, approval := range approvals {
		if !known.signers[approval.Signer] {
			known.signers[approval.Signer] = true
			known.change.Approvals.Signatures = append(known.change.Approvals.Signatures, approval)
		}
	}
	return nil
}

// AddEncoded adds each change of list. It returns an error only if their sender misbehaved.
func (p *Pool) AddEncoded(list [][]byte) error {
	for _, data := range list {
		change, err := certificate.Decode(data, certificate.ReadChange)
		if err == nil {
			err = p.Add(change)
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
	for _, digest := range slices.SortedFunc(maps.Keys(p.proposals), func(a, b signing.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		if known := p.proposals[digest]; isSelected(known) {
			changes = append(changes, known.copyChange())
		}
	}
	return changes
}
