package api

import (
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/model"
)

func TestClippingIsAttributedToStepsOrToTheLearningRate(t *testing.T) {
	for _, test := range []struct {
		name                     string
		own                      model.Contribution
		namesWeights, namesRates bool
	}{
		{"slight clipping", model.Contribution{Weight: 10, StepCount: 500, ClipFactor: 0.9}, false, false},
		{"equal steps", model.Contribution{Weight: 10, StepCount: 100, ClipFactor: 0.1}, false, true},
		{"more steps", model.Contribution{Weight: 10, StepCount: 400, ClipFactor: 0.4}, true, false},
		{"more steps and as much more weight", model.Contribution{Weight: 40, StepCount: 400, ClipFactor: 0.4}, false, true},
		{"more steps and a higher rate", model.Contribution{Weight: 10, StepCount: 200, ClipFactor: 0.1}, true, true},
		{"no step count", model.Contribution{Weight: 10, ClipFactor: 0.1}, false, true},
	} {
		warning := explainClipping(1, test.own, []model.Contribution{
			test.own, {Participant: 1, Weight: 10, StepCount: 100}, {Participant: 2, Weight: 20, StepCount: 200}, {Participant: 3, Weight: 10, StepCount: 1},
		})
		if strings.Contains(warning, "roster weights") != test.namesWeights || strings.Contains(warning, "learning rate") != test.namesRates {
			t.Errorf("%s: the warning is %q", test.name, warning)
		}
	}
}
