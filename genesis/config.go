package genesis

import (
	"errors"
	"fmt"

	"github.com/jinhollow/jinhollow/signing"
)

// Config is the roster and the settings in force from FirstRound until the next
// change. It is immutable and safe for concurrent use.
type Config struct {
	NetworkID signing.Hash
	// Digest identifies this Config. In round 1 it equals NetworkID.
	Digest     signing.Hash
	FirstRound uint64
	Name       string
	Settings   Settings
	Model      Model
	// Members is indexed by Participant and includes removed members.
	Members []Member
	// FullNodes maps a creator index to its participant, in ascending order.
	FullNodes []Participant

	// Unbanned and Rollback are those of the Amendment that made this Config. They take effect once, at FirstRound.
	Unbanned []Participant
	Rollback *Rollback

	// RecipeChange is that of the same Amendment, or nil.
	RecipeChange *RecipeChange
	// votedRecipes is in ascending order of FirstRound.
	votedRecipes []Recipe

	// holders is indexed by Participant. Every round since firstTicketRound has had tickets, if this Config has them.
	holders          []holderState
	firstTicketRound uint64

	// lastChange has made this Config. It is nil in the first one.
	lastChange *appliedChange

	totalWeight    int
	creatorIndexes []Creator
	verifiers      []*signing.Verifier
	participants   map[signing.PublicKey]Participant
}

// Quorum returns floor(2n/3)+1 for n full nodes.
func (c *Config) Quorum() int { return 2*len(c.FullNodes)/3 + 1 }

// FaultBound returns f = floor((n-1)/3) for n full nodes.
func (c *Config) FaultBound() int { return (len(c.FullNodes) - 1) / 3 }

// NeedsUpgrade reports whether the network has yet to vote for ProtocolVersion.
func (c *Config) NeedsUpgrade() bool { return c.Settings.ProtocolVersion < ProtocolVersion }

// AcceptsUpdates reports whether labs may publish. A network that needs the upgrade behaves as a paused one.
func (c *Config) AcceptsUpdates() bool { return c.Settings.State == Running && !c.NeedsUpgrade() }

// IsActive reports whether participant is in the roster and not removed.
func (c *Config) IsActive(participant Participant) bool { return c.Verifier(participant) != nil }

// IsFull reports whether participant is a full node.
func (c *Config) IsFull(participant Participant) bool {
	_, isFull := c.CreatorIndex(participant)
	return isFull
}

// CreatorIndex returns participant's index in FullNodes, or false if it is not a full node.
func (c *Config) CreatorIndex(participant Participant) (Creator, bool) {
	if participant >= Participant(len(c.Members)) {
		return -1, false
	}
	index := c.creatorIndexes[participant]
	return index, index >= 0
}

// Verifier returns participant's Verifier. For a participant that is not active
// it returns nil, which rejects every signature.
func (c *Config) Verifier(participant Participant) *signing.Verifier {
	if participant >= Participant(len(c.Members)) {
		return nil
	}
	return c.verifiers[participant]
}

// FindParticipant returns the active participant with the given key.
func (c *Config) FindParticipant(key signing.PublicKey) (Participant, bool) {
	participant, found := c.participants[key]
	return participant, found
}

func (c *Config) findOrCreateVerifier(key signing.PublicKey) (*signing.Verifier, error) {
	if participant, found := c.FindParticipant(key); found {
		return c.Verifier(participant), nil
	}
	return signing.NewVerifier(key)
}

// buildIndexes validates Settings and Members, and fills the fields derived from them. It shares the verifiers of
// unchanged keys with previous, which is the zero Config before round 1.
func (c *Config) buildIndexes(previous *Config) error {
	if err := errors.Join(c.Settings.Validate(), checkRange("member count", len(c.Members), MinFullNodes, MaxMembers)); err != nil {
		return err
	}
	if err := c.indexMembers(previous); err != nil {
		return err
	}
	if c.totalWeight == 0 {
		return errors.New("every member has weight 0, expected some that train")
	}
	return checkRange("full node count", len(c.FullNodes), MinFullNodes, MaxMembers)
}

func (c *Config) indexMembers(previous *Config) error {
	c.creatorIndexes = make([]Creator, len(c.Members))
	c.verifiers = make([]*signing.Verifier, len(c.Members))
	c.participants = make(map[signing.PublicKey]Participant, len(c.Members))
	for index, member := range c.Members {
		c.creatorIndexes[index] = -1
		if member.Removed {
			continue
		}
		verifier, err := previous.findOrCreateVerifier(member.PublicKey)
		if err := errors.Join(err, member.validateText(), member.Resources.Validate()); err != nil {
			return fmt.Errorf("member %d: %w", index, err)
		}
		if other, found := c.participants[member.PublicKey]; found {
			return fmt.Errorf("members %d and %d have the same public key %s", other, index, member.PublicKey)
		}
		c.verifiers[index] = verifier
		c.totalWeight += member.GetWeight()
		c.participants[member.PublicKey] = Participant(index)
		if member.Full {
			c.creatorIndexes[index] = Creator(len(c.FullNodes))
			c.FullNodes = append(c.FullNodes, Participant(index))
		}
	}
	return nil
}
