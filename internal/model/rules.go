package model

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// Rules holds what the aggregate takes from a config. It is immutable.
type Rules struct {
	Layout          codec.Layout
	ProtocolVersion int
	// MemberCount is the number of active members.
	MemberCount int
}

// NewRules returns the Rules of the rounds that config governs.
func NewRules(config *genesis.Config, stripeCount int) Rules {
	return Rules{codec.NewLayout(config.Model.Tensors, stripeCount), config.Settings.ProtocolVersion, countMembers(config)}
}

// GetMinUpdateCount returns the smallest number of accepted updates that moves the model.
func GetMinUpdateCount(config *genesis.Config) int { return getMinUpdateCount(countMembers(config)) }

// MovesModel reports whether the round that config governs and table decides takes an outer step.
func MovesModel(config *genesis.Config, table certificate.Table) bool {
	return countEntries(table, certificate.Accept) >= GetMinUpdateCount(config)
}

// getMinUpdateCount returns half of the members, of which more than a third are honest, and at
// least 3, so that no lab supplies half of a step.
func getMinUpdateCount(memberCount int) int { return max(3, (memberCount+1)/2) }

// getMaxFaultyCount returns the largest number of labs that is below a third of the members.
func (r Rules) getMaxFaultyCount() int { return (r.MemberCount - 1) / 3 }

// getReferenceRank returns the highest index among updateCount ascending values at which some
// honest lab's value is at least as large, whoever is absent.
func (r Rules) getReferenceRank(updateCount int) int { return updateCount - 1 - r.getMaxFaultyCount() }

func countMembers(config *genesis.Config) (count int) {
	for participant := range config.Members {
		if config.IsActive(genesis.Participant(participant)) {
			count++
		}
	}
	return count
}

func countEntries(table certificate.Table, kind certificate.Kind) (count int) {
	for _, value := range table {
		if value.Kind == kind {
			count++
		}
	}
	return count
}
