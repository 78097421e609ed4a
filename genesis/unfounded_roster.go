package genesis

import (
	"fmt"

	"github.com/jinhollow/jinhollow/signing"
)

// NewRoster returns a Config that only identifies members, so that labs can authenticate each other without a network.
// It has no model and no settings, and any number of full nodes.
func NewRoster(networkID signing.Hash, members []Member) (*Config, error) {
	c := &Config{NetworkID: networkID, Members: members}
	if err := c.indexMembers(&Config{}); err != nil {
		return nil, fmt.Errorf("roster: %w", err)
	}
	return c, nil
}
