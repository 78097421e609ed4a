package history

import (
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/reference"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// recomputeModels recomputes the models from the accepted payloads with the
// naive implementation, from round 1 for as long as the record has the payloads.
// It returns the number of rounds whose certified model hash matched.
func (h *History) recomputeModels(initialWeights []float32) (uint64, []Violation) {
	if initialWeights == nil || h.GetConfig(1).NeedsUpgrade() {
		return 0, nil
	}
	var model *reference.FragmentedModel
	var activity reference.Activity
	for number := uint64(1); number <= h.getLastRound(); number++ {
		input, isComplete, err := h.collectInput(number, &activity)
		if err != nil {
			return number - 1, []Violation{{PromiseEqualModels, number, err.Error()}}
		}
		if !isComplete {
			return number - 1, nil
		}
		if model == nil {
			model = reference.NewFragmented(h.GetConfig(1).Fragments(), initialWeights)
		}
		model.Apply(number, input)
		if expected, certified := signing.Hash(model.GetHash()), *h.rounds[number].document.ModelHash; certified != expected {
			detail := fmt.Sprintf("the certified model is %s, but the accepted updates give %s", certified, expected)
			return number - 1, []Violation{{PromiseEqualModels, number, detail}}
		}
		for participant := range input.Weights {
			expected, certified := model.GetStanding(participant), h.rounds[number].document.Standings.Get(genesis.Participant(participant))
			if expected != (reference.Standing{Reputation: int64(certified.Reputation), Harm: int64(certified.Harm)}) {
				detail := fmt.Sprintf("the certified standing is %+v, but the accepted updates give %+v", certified, expected)
				return number - 1, []Violation{{PromiseEqualModels, number, detail}}
			}
		}
	}
	return h.getLastRound(), nil
}

func (h *History) collectInput(number uint64, activity *reference.Activity) (input reference.Round, isComplete bool, err error) {
	round, config := h.getRound(number), h.GetConfig(number)
	if round.document == nil || round.document.ModelHash == nil {
		return input, false, nil
	}
	input = h.applyTable(activity, number)
	for _, decision := range round.document.Decisions {
		if decision.Outcome != certificate.OutcomeAccept || input.Weights[decision.Participant] == 0 {
			continue
		}
		steps := round.nodes[int(decision.Participant)]
		if steps == nil {
			return input, false, nil
		}
		index := slices.IndexFunc(steps.publishes, func(entry Entry) bool { return entry.PayloadHash == decision.PayloadHash })
		if index < 0 || steps.publishes[index].Pieces == nil {
			return input, false, nil
		}
		pieces := steps.publishes[index].Pieces
		if hash, err := hashPayload(h.scenario, config, number, decision.Participant, pieces); err != nil || hash != decision.PayloadHash {
			return input, false, fmt.Errorf("the update that lab %d published is not the accepted payload %s", decision.Participant, decision.PayloadHash)
		}
		input.Updates = append(input.Updates, reference.Update{Participant: int(decision.Participant), Pieces: pieces})
	}
	return input, true, nil
}

// hashPayload returns the payload hash of the sealed pieces of a lab of the scenario.
func hashPayload(s *scenario.Scenario, config *genesis.Config, round uint64, lab genesis.Participant, pieces [][]byte) (signing.Hash, error) {
	format := update.Format{Geometry: update.NewGeometry(availability.GetCodecLayout(config, round)), NetworkID: config.NetworkID, Round: round}
	payload, err := format.Seal(lab, update.DeriveSealKey(s.DeriveKey(int(lab)), config.NetworkID, round), pieces)
	if err != nil {
		return signing.Hash{}, err
	}
	return payload.PayloadHash, nil
}
