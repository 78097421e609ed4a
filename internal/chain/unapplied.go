package chain

import (
	"cmp"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/signing"
)

type unappliedKey struct {
	participant genesis.Participant
	fingerprint fingerprint.Fingerprint
}

// unappliedIndex caches the result of the archive's reads. It retries a failed read in the next round.
type unappliedIndex struct {
	mutex sync.Mutex
	// updates holds the accepts of readRounds, which precede round and have the base fragment baseHash.
	round      uint64
	baseHash   signing.Hash
	updates    map[unappliedKey]bool
	readRounds map[uint64]bool
	// baseHashes holds, by round, the hashes of the base fragments that the last refresh has used.
	baseHashes map[uint64]signing.Hash
}

// IsUnapplied reports whether an update of participant with the given fingerprint was accepted in a round whose base fragment
// is also that of round. The model has then not taken it, or a rollback has undone it. It is false if round is not in progress.
func (c *Chain) IsUnapplied(round uint64, participant genesis.Participant, value fingerprint.Fingerprint) bool {
	c.unapplied.mutex.Lock()
	defer c.unapplied.mutex.Unlock()
	if head := c.GetHead(); c.unapplied.round != round && round == head.CertifiedRound+1 {
		c.refreshUnapplied(head)
	}
	return c.unapplied.updates[unappliedKey{participant, value}] && c.unapplied.round == round
}

// refreshUnapplied reads only the rounds that a rollback has undone, and the unmoved ones before those and before the round in progress.
func (c *Chain) refreshUnapplied(head *Head) {
	index, archive := &c.unapplied, c.GetArchive()
	cachedHashes, fragment := index.baseHashes, head.Config.FragmentIndex(head.CertifiedRound+1)
	index.round, index.baseHashes = head.CertifiedRound+1, map[uint64]signing.Hash{1: head.Config.InitialFragmentHashes().Get(fragment)}
	if head.Config.Settings.GetFragmentCount() == 1 {
		index.baseHashes[index.round] = head.ModelHash
	}
	if c.isMigratedInitialModel(head) {
		index.baseHashes[1] = head.ModelHash
	}
	getBaseHash := func(round uint64) signing.Hash {
		hash := cmp.Or(index.baseHashes[round], cachedHashes[round])
		if hash.IsZero() {
			if certified, err := archive.GetModel(round - 1); err == nil {
				hash = certified.Statement.GetFragmentHashes().Get(fragment)
			}
		}
		index.baseHashes[round] = hash
		return hash
	}
	if baseHash := getBaseHash(index.round); index.updates == nil || index.baseHash != baseHash {
		index.baseHash, index.updates, index.readRounds = baseHash, map[unappliedKey]bool{}, map[uint64]bool{}
	}
	// addRounds goes back from lastRound to targetRound+1, and then while the base model stays that of targetRound+1.
	addRounds := func(targetRound, lastRound uint64) {
		for round := lastRound; round > 0; round-- {
			if head.GetConfig(round).Settings.State != genesis.Running || head.Config.FragmentIndex(round) != fragment {
				continue
			}
			if getBaseHash(round) != index.baseHash || index.baseHash.IsZero() {
				if round <= targetRound {
					return
				}
			} else if !index.readRounds[round] {
				index.readRounds[round] = c.addUnappliedRound(round)
			}
		}
	}
	addRounds(head.CertifiedRound, head.CertifiedRound)
	for _, config := range slices.Backward(head.configs) {
		if config.Rollback != nil {
			addRounds(config.Rollback.Round, config.FirstRound-1)
		}
	}
}

// isMigratedInitialModel reports whether the model of head is a model 0 of an earlier format, whose migration has changed its hash.
// That is the model of round 1 if it takes no step, and of a rollback to round 0 that is not skipped.
func (c *Chain) isMigratedInitialModel(head *Head) bool {
	if head.Config.Model.InitialFormat == 0 {
		return false
	}
	archive := c.GetArchive()
	if first, err := archive.GetModel(1); err == nil && first.Statement.ModelHash == head.ModelHash {
		decision, err := archive.GetDecision(1)
		return err == nil && (first.Statement.AggregateRoot.IsZero() || !model.MovesModel(head.GetConfig(1), decision.Statement.Activity, decision.Table))
	}
	return slices.ContainsFunc(head.configs, func(config *genesis.Config) bool {
		if config.Rollback == nil || config.Rollback.ModelHash != config.Model.InitialHash {
			return false
		}
		base, baseErr := archive.GetModel(config.FirstRound - 2)
		result, resultErr := archive.GetModel(config.FirstRound - 1)
		return baseErr == nil && resultErr == nil && result.Statement.ModelHash == head.ModelHash && base.Statement.ModelHash != head.ModelHash
	})
}

// addUnappliedRound reports whether the archive has the table of round.
func (c *Chain) addUnappliedRound(round uint64) bool {
	decision, err := c.GetArchive().GetDecision(round)
	if err != nil {
		return false
	}
	for _, participant := range decision.Table.Accepted() {
		c.unapplied.updates[unappliedKey{participant, fingerprint.FromPayloadHash(decision.Table[participant].PayloadHash)}] = true
	}
	return true
}
