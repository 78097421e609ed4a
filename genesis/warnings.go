package genesis

import "fmt"

// ListWarnings describes what is valid in c, but weakens a guarantee.
func (c *Config) ListWarnings() (warnings []string) {
	for index, member := range c.Members {
		if weight := c.Weight(Participant(index)); 3*weight >= c.totalWeight {
			warnings = append(warnings, fmt.Sprintf(
				"lab %d (%q) has %d of the total weight of %d. With a third or more it sets the size of each step alone, so the others must trust it",
				index, member.Name, weight, c.totalWeight))
		}
	}
	if minWeight := c.Settings.ComputeMinActiveWeight(c.totalWeight); minWeight < c.totalWeight {
		warnings = append(warnings, fmt.Sprintf(
			"with min_active_weight = %v, the model is safe from faulty labs only below a third of the active weight. After departures that can be a weight of at most %d instead of %d, of %d in all",
			c.Settings.MinActiveWeight, (minWeight-1)/3, (c.totalWeight-1)/3, c.totalWeight))
	}
	return append(warnings, c.listHolderWarnings()...)
}
