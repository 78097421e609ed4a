package availability

import (
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestGetCount(t *testing.T) {
	for _, test := range []struct{ labCount, parameterCount, setting, expected int }{
		{600, 40_000_000, 0, 30},
		{600, 40_000_000, 1, 1},
		{5, 40_000_000, 0, 30},
		{16, 1_000_000, 0, 1},
		{600, 10_000, 0, 1},
		{4, 10_000, 7, 7},
	} {
		config := testnetwork.New(test.labCount, 4, func(file *genesis.File) {
			file.Settings.Stripes = test.setting
			file.Model.Tensors[0].Shape = []int{test.parameterCount}
		}).Config
		if actual := GetStripeCount(config); actual != test.expected {
			t.Errorf("%+v: GetStripeCount is %d", test, actual)
		}
	}
}
