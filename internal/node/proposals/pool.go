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

const fileName = "proposals"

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
	data, err := store.ReadFile(fileSystem, fileName)
	if errors.Is(err, fs.ErrNotExist) {
		return pool, nil
	} else if err != nil {
		return nil, err
	}
	// Approvals are signed, and peers resend them, so a damaged file only loses its tail.
	for reader := wire.NewReader(data); reader.Remaining() > 0; {
		_ = pool.Add(certificate.ReadChange(reader))
	}
	pool.TakeNewApprovals()
	return pool, nil
}

// Save durably writes the pool. Calls must not overlap.
func (p *Pool) Save(fileSystem store.FS) error {
	var data []byte
	for _, change := range p.List() {
		data = change.Append(data)
	}
	return store.WriteFileAtomic(fileSystem, fileName, data)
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
// ignores a change for another configuration.
func (p *Pool) Add(change certificate.Change) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if change.ConfigDigest != p.config.Digest {
		return nil
	}
	digest := change.Digest(p.config.NetworkID)
	known := p.proposals[digest]
	if known == nil {
		var err error
		if known, err = p.admit(change); err != nil {
			return err
		}
		p.proposals[digest] = known
	} else {
		change.Approvals.Signatures = slices.DeleteFunc(slices.Clone(change.Approvals.Signatures),
			func(approval certificate.Signature) bool { return known.signers[approval.Signer] })
		if len(change.Approvals.Signatures) == 0 {
			return nil
		}
		if err := change.Approvals.VerifySignatures(p.config, change.Message(p.config.NetworkID)); err != nil {
			return err
		}
	}
	for _, approval := range change.Approvals.Signatures {
		known.signers[approval.Signer] = true
		known.change.Approvals.Signatures = append(known.change.Approvals.Signatures, approval)
	}
	return nil
}

// admit verifies a new proposal and returns it without approvals.
func (p *Pool) admit(change certificate.Change) (*proposal, error) {
	approvals := change.Approvals.Signatures
	if len(approvals) == 0 {
		return nil, errors.New("the proposal has no approval")
	}
	needsSponsor := len(approvals) <= p.config.FaultBound()
	sponsor := slices.IndexFunc(approvals, func(approval certificate.Signature) bool { return p.sponsorCounts[approval.Signer] < MaxPerSponsor })
	if needsSponsor && sponsor < 0 {
		return nil, ErrLimit
	}
	if err := change.VerifyProposal(p.config); err != nil {
		return nil, err
	}
	if needsSponsor {
		p.sponsorCounts[approvals[sponsor].Signer]++
	}
	change.Approvals = certificate.Certificate{}
	return &proposal{change: change, signers: map[genesis.Participant]bool{}}, nil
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
