package genesis

import (
	"fmt"
	"slices"
)

// holderState is what a Config remembers about a full node across changes.
type holderState struct {
	auditStripe int
	// firstTicketRound is the first round in which the node's key has a ticket.
	firstTicketRound uint64
}

// GetAuditStripe returns a full node's audit stripe, below MaxStripes. No change moves it while the node stays a full node.
func (c *Config) GetAuditStripe(participant Participant) int {
	return c.holders[participant].auditStripe
}

// HasTicket reports whether participant's ticket counts in round.
func (c *Config) HasTicket(participant Participant, round uint64) bool {
	return c.Settings.usesTickets() && c.IsFull(participant) && round >= c.holders[participant].firstTicketRound
}

// CanDrawHolders reports whether nobody could have ground the seed of round: a quorum of the full nodes had a ticket
// throughout the warm-up before it. Version 2 requires that only of the last round.
func (c *Config) CanDrawHolders(round uint64) bool {
	if round < c.firstTicketRound+c.Settings.HolderWarmupRounds {
		return false
	}
	ticketCount, firstRound := 0, round-1
	if c.Settings.Has(RuleCapacities) {
		firstRound = round - max(c.Settings.HolderWarmupRounds, 1)
	}
	for _, participant := range c.FullNodes {
		if c.HasTicket(participant, firstRound) {
			ticketCount++
		}
	}
	return ticketCount >= c.Quorum()
}

// listHolderWarnings describes the settings and capacities that weaken the choice of holders or the audit.
func (c *Config) listHolderWarnings() (warnings []string) {
	// No smaller roster draws its holders with the default security.
	const minDrawingNodeCount, minWarmupRounds = 80, 48
	if rounds := c.Settings.HolderWarmupRounds; c.Settings.usesTickets() && len(c.FullNodes) >= minDrawingNodeCount && rounds < minWarmupRounds {
		warnings = append(warnings, fmt.Sprintf(
			"holder_warmup_rounds is %d. Below %d, the author of the genesis file or faulty nodes may foresee the drawn holders", rounds, minWarmupRounds))
	}
	slowCount := 0
	for _, participant := range c.FullNodes {
		if c.CapacityMbit(participant) < c.Settings.LinkMbit {
			slowCount++
		}
	}
	if 2*slowCount > len(c.FullNodes) {
		warnings = append(warnings, fmt.Sprintf(
			"%d of %d full nodes have a capacity below link_mbit = %v, and may audit a smaller part of each update. Set link_mbit to the median capacity",
			slowCount, len(c.FullNodes), c.Settings.LinkMbit))
	}
	return warnings
}

func (s Settings) usesTickets() bool { return s.Has(RuleSeed) && s.HolderSecurityBits > 0 }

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
			nodeCounts[c.GetAuditStripe(participant)]++
		}
	}
	for _, participant := range c.FullNodes {
		holder, isPromoted := &c.holders[participant], !previous.IsFull(participant)
		if isPromoted {
			holder.auditStripe = slices.Index(nodeCounts, slices.Min(nodeCounts))
			nodeCounts[holder.auditStripe]++
		}
		isNewKey := isPromoted || previous.Members[participant].PublicKey != c.Members[participant].PublicKey
		// The founders' tickets count at once, because the ring is fixed during the first warm-up.
		if isNewKey && c.FirstRound > 1 {
			holder.firstTicketRound = c.FirstRound + c.Settings.HolderWarmupRounds
		}
	}
}
