package certificate

import (
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// Transition is a Decision without its table: the proof of which Config governs
// the next round. Those with an amendment form the chain from the genesis file
// to the Config of any round.
type Transition struct {
	Statement   DecisionStatement `json:"statement"`
	Amendment   string            `json:"amendment"`
	Certificate Certificate       `json:"certificate"`
}

// Verify checks t under config and returns the Config of the next round.
func (t Transition) Verify(config *genesis.Config) (*genesis.Config, error) {
	if err := t.Statement.Verify(config, t.Certificate); err != nil {
		return nil, err
	}
	// Until the digest matches, anybody may have written the amendment.
	digest := config.Digest
	if t.Amendment != "" {
		digest = config.AmendedDigest([]byte(t.Amendment), t.Statement.Round+1)
	}
	if digest != t.Statement.NextConfigDigest {
		return nil, fmt.Errorf("the amendment of round %d gives config %s, but the statement has next_config_digest %s", t.Statement.Round, digest, t.Statement.NextConfigDigest)
	}
	next, err := amendConfig(config, t.Statement.Round, t.Amendment)
	if err != nil {
		return nil, fmt.Errorf("amendment of round %d: %w", t.Statement.Round, err)
	}
	return next, nil
}

// FollowTransitions verifies transitions in order, starting from config, and returns the last Config.
func FollowTransitions(config *genesis.Config, transitions []Transition) (*genesis.Config, error) {
	for index, transition := range transitions {
		var err error
		if config, err = transition.Verify(config); err != nil {
			return nil, fmt.Errorf("transition %d: %w", index, err)
		}
	}
	return config, nil
}

// amendConfig returns the Config that follows round. An empty amendment changes nothing.
func amendConfig(config *genesis.Config, round uint64, amendment string) (*genesis.Config, error) {
	if amendment == "" {
		return config, nil
	}
	return config.Amend([]byte(amendment), round+1)
}

// Append appends the encoding of t to data.
func (t Transition) Append(data []byte) []byte {
	return t.Certificate.Append(signing.Message(t.Statement.Append(data)).Bytes([]byte(t.Amendment)))
}

// ReadTransition decodes what Transition.Append wrote.
func ReadTransition(reader *wire.Reader) Transition {
	return Transition{Statement: ReadDecisionStatement(reader), Amendment: string(reader.Bytes(reader.Count(1))), Certificate: ReadCertificate(reader)}
}
