package genesis

import "slices"

// holderState is what a Config remembers about a full node across changes.
type holderState struct {
	homeStripe int
	// firstTicketRound is the first round in which the node's key has a ticket.
	firstTicketRound uint64
}

// HomeStripe returns a full node's home stripe, below MaxStripes. No change moves it while the node stays a full node.
func (c *Config) HomeStripe(participant Participant) int { return c.holders[participant].homeStripe }

// HasTicket reports whether participant's ticket counts in round.
func (c *Config) HasTicket(participant Participant, round uint64) bool {
	return c.Settings.usesTickets() && c.IsFull(participant) && round >= c.holders[participant].firstTicketRound
}

// CanDrawHolders reports whether nobody could have ground the seed of round: the warm-up is over,
// and a quorum of the full nodes had a ticket in the round before.
func (c *Config) CanDrawHolders(round uint64) bool {
	ticketCount := 0
	for _, participant := range c.FullNodes {
		if c.HasTicket(participant, round-1) {
			ticketCount++
		}
	}
	return ticketCount >= c.Quorum() && round >= c.firstTicketRound+c.Settings.HolderWarmupRounds
}

func (s Settings) usesTickets() bool { return s.ProtocolVersion >= 2 && s.HolderSecurityBits > 0 }

// inheritHolders derives the holder states from those of previous, which is the zero Config before round 1.
func (c *Config) inheritHolders(previous *Config) {
	c.firstTicketRound = c.FirstRound
	if previous.Settings.usesTickets() {
		c.firstTicketRound = previous.firstTicketRound
	}
	c.holders = make([]holderState, len(c.Members))
	nodeCounts := make([]int, MaxStripes)
	for _, participant := range c.FullNodes {
		if previous.IsFull(participant) {
			c.holders[participant] = previous.holders[participant]
			nodeCounts[c.HomeStripe(participant)]++
		}
	}
	for _, participant := range c.FullNodes {
		holder, isPromoted := &c.holders[participant], !previous.IsFull(participant)
		if isPromoted {
			holder.homeStripe = slices.Index(nodeCounts, slices.Min(nodeCounts))
			nodeCounts[holder.homeStripe]++
		}
		isNewKey := isPromoted || previous.Members[participant].PublicKey != c.Members[participant].PublicKey
		// The founders' tickets count at once, because the ring is fixed during the first warm-up.
		if isNewKey && c.FirstRound > 1 {
			holder.firstTicketRound = c.FirstRound + c.Settings.HolderWarmupRounds
		}
	}
}
