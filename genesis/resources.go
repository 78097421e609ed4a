package genesis

import (
	"cmp"
	"errors"
)

// Limits of a member's declared resources.
const (
	MaxWeight                = 1000
	minLinkMbit, maxLinkMbit = 0.1, 1e6
)

// Resources is what a member declares about its compute and its link. A field at its zero value is not declared.
type Resources struct {
	// Weight stands for the lab's compute, relative to the other labs. The default is 1, and 0 is a member that only votes.
	Weight *int `toml:"weight,omitempty" json:"weight,omitempty"`
	// CapacityMbit is the download rate that a full node sustains, in Mbit/s. The default is Settings.LinkMbit.
	CapacityMbit float64 `toml:"capacity_mbit,omitempty" json:"capacity_mbit,omitempty"`
}

// GetWeight returns the declared weight, or 1.
func (r Resources) GetWeight() int { return *cmp.Or(r.Weight, new(1)) }

// Validate returns an error that names every declared value outside its range.
func (r Resources) Validate() error {
	return errors.Join(
		checkRange("weight", r.GetWeight(), 0, MaxWeight),
		checkRange("capacity_mbit", cmp.Or(r.CapacityMbit, minLinkMbit), minLinkMbit, maxLinkMbit),
	)
}

// override replaces the values that declared declares. It keeps an equal weight's pointer, so that == detects a change.
func (r *Resources) override(declared Resources) {
	if declared.Weight != nil && *declared.Weight != r.GetWeight() {
		r.Weight = declared.Weight
	}
	r.CapacityMbit = cmp.Or(declared.CapacityMbit, r.CapacityMbit)
}

// Weight returns participant's weight, or 0 if it is not active.
func (c *Config) Weight(participant Participant) int {
	if !c.IsActive(participant) {
		return 0
	}
	return c.Members[participant].GetWeight()
}

// TotalWeight returns the sum of the active members' weights.
func (c *Config) TotalWeight() int { return c.totalWeight }

// CapacityMbit returns the download rate of a full node in Mbit/s.
func (c *Config) CapacityMbit(participant Participant) float64 {
	return cmp.Or(c.Members[participant].CapacityMbit, c.Settings.LinkMbit)
}
