package genesis_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func newConfigOfVersion(version int) *genesis.Config {
	return testnetwork.New(4, 4, func(file *genesis.File) { file.Settings.ProtocolVersion = version }).Config
}

// See journal/bugs/bug-upload-paid-again-at-another-width.md.
func TestUpdateBitsAreFixedFromVersion5(t *testing.T) {
	expectAmendmentErrors(t, newConfigOfVersion(4), map[string]string{
		"[settings]\nupdate_bits = 2":                       "<nil>",
		"[settings]\nupdate_bits = 2\nprotocol_version = 5": "update_bits is fixed at 3",
		"[settings]\nupdate_bits = 3\nprotocol_version = 5": "<nil>",
	})
	expectAmendmentErrors(t, newConfigOfVersion(5), map[string]string{"[settings]\nupdate_bits = 2": "update_bits is fixed at 3"})
}

func TestStragglerTimeoutHasADefaultAndChangesByVote(t *testing.T) {
	config := newConfigOfVersion(5)
	amended, err := config.Preview("[settings]\nstraggler_timeout = '45s'")
	if err != nil {
		t.Fatal(err)
	}
	for period, expected := range map[time.Duration]time.Duration{time.Second: 3 * time.Second, 4 * time.Minute: 6 * time.Second, time.Hour: 10 * time.Second} {
		if actual, voted := config.Settings.GetStragglerTimeout(period), amended.Settings.GetStragglerTimeout(period); actual != expected || voted != 45*time.Second {
			t.Errorf("a period of %v has the timeouts %v and, after the vote, %v; expected %v and 45s", period, actual, voted, expected)
		}
	}
	expectAmendmentErrors(t, amended, map[string]string{
		"[settings]\nstraggler_timeout = '0s'":  "<nil>",
		"[settings]\nstraggler_timeout = '-1s'": "straggler_timeout is -1s, expected 100ms to",
		"[settings]\nstraggler_timeout = 5":     "expected a string with a unit",
	})
	expectAmendmentErrors(t, newConfigOfVersion(4), map[string]string{
		"[settings]\nstraggler_timeout = '5s'":                       "needs protocol_version = 5",
		"[settings]\nstraggler_timeout = '5s'\nprotocol_version = 5": "<nil>",
	})
}

func TestAliasesAndLocalTensorsAreValidatedAndHaveNoParameters(t *testing.T) {
	weight, local := genesis.Tensor{Name: "weight", Shape: []int{2}}, genesis.Tensor{Name: "mask", Kind: genesis.Local}
	newAlias := func(target string, shape ...int) genesis.Tensor {
		return genesis.Tensor{Name: "head", Shape: shape, Kind: genesis.Alias, Target: target}
	}
	for expected, tensors := range map[string][]genesis.Tensor{
		"<nil>":                             {newAlias("weight", 2), weight, local},
		"model has no tensors":              {local},
		`has target "other", expected a`:    {weight, newAlias("other", 2)},
		`has target "head", expected a`:     {weight, newAlias("head", 2)},
		`has target "mask", expected a`:     {weight, local, newAlias("mask")},
		`its target "weight" has shape [2]`: {weight, newAlias("weight", 1, 2)},
		"but is not an alias":               {weight, {Name: "bias", Target: "weight"}},
		"has shape [2], expected []":        {weight, {Name: "mask", Shape: []int{2}, Kind: genesis.Local}},
	} {
		model := genesis.Model{Tensors: tensors}
		if err := model.Validate(); !strings.Contains(fmt.Sprint(err), expected) || err == nil && model.ParameterCount() != 2 {
			t.Errorf("%v has %d parameters and the error %v, expected %q", tensors, model.ParameterCount(), err, expected)
		}
	}
}
