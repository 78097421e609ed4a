package history

import (
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/reference"
)

// applyTable advances activity by the recorded document of round number, and returns that round without updates.
func (h *History) applyTable(activity *reference.Activity, number uint64) reference.Round {
	config := h.GetConfig(number)
	reasons := slices.Repeat([]string{certificate.Missing.String()}, len(config.Members))
	for _, decision := range h.rounds[number].document.Decisions {
		if decision.Participant < genesis.Participant(len(reasons)) { // checkDocument reports any other.
			reasons[decision.Participant] = decision.Reason
		}
	}
	round := activity.ApplyTable(config, availability.GetStripeCount(config), reasons)
	// No document has the departure notices, and only a lab with an external trainer sends one.
	for _, lab := range h.rounds[number].document.Activity.List() {
		if lab.MissingRounds == certificate.InactivityRounds && int(lab.Participant) < len(reasons) && h.scenario.HasExternalTrainer(int(lab.Participant)) {
			activity.Labs[lab.Participant].MissingRounds = certificate.InactivityRounds
		}
	}
	return round
}

// checkActivity compares the certified activity with the one that the tables give, for as long as the record has them.
func (c *checker) checkActivity() {
	var activity reference.Activity
	for number := uint64(1); c.rounds[number] != nil && c.rounds[number].document != nil && !c.GetConfig(number).NeedsUpgrade(); number++ {
		c.applyTable(&activity, number)
		for participant, expected := range activity.Labs {
			certified := c.rounds[number].document.Activity.Get(genesis.Participant(participant))
			if expected != (reference.Lab{IsJoining: certified.IsJoining, IsProvisional: certified.IsProvisional, IsInactive: certified.IsInactive, MissingRounds: int(certified.MissingRounds)}) {
				c.addViolation(PromiseEqualModels, number, "the certified activity is %+v, but the tables give %+v", certified, expected)
				return
			}
		}
	}
}
