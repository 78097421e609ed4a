package api

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/internal/model"
)

// minClipFactor is the share of its norm below which a clipped update causes an alert.
const minClipFactor = 0.8

// explainClipping returns the warning for own, which is one of the round's contributions, or "" if it needs none.
func explainClipping(round uint64, own model.Contribution, contributions []model.Contribution) string {
	if own.ClipFactor >= minClipFactor {
		return ""
	}
	var others []float64
	for _, other := range contributions {
		if other.Participant != own.Participant && other.StepCount > 0 {
			others = append(others, float64(other.StepCount)/float64(other.Weight))
		}
	}
	warning := fmt.Sprintf("Round %d clipped this lab's update to %.0f%% of its norm. ", round, 100*own.ClipFactor)
	const recipeAdvice = "Compare its learning rate, schedule and optimizer with the other labs'."
	if own.StepCount == 0 || len(others) == 0 {
		return warning + "Without the labs' step counts the cause is unknown. " + recipeAdvice
	}
	slices.Sort(others)
	stepRatio := float64(own.StepCount) / float64(own.Weight) / others[len(others)/2]
	if stepRatio*minClipFactor > 1 {
		warning += fmt.Sprintf("For its weight it took %.1f times the median lab's steps; `jinhollow roster weights` proposes new weights. ", stepRatio)
	}
	// The norm grows at most in proportion to the steps.
	if stepRatio*own.ClipFactor < minClipFactor || stepRatio*minClipFactor <= 1 {
		warning += "Its step count does not explain that much, unless it carried the work of rounds that did not move the model. " + recipeAdvice
	}
	return strings.TrimSpace(warning)
}
