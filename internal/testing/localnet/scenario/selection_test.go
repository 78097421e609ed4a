package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func parseSelection(t *testing.T, seed uint64, text string) []int {
	t.Helper()
	s, err := Parse(fmt.Appendf(nil, "seed = %d\nlabs = 60\nfull_nodes = 45\n[[link]]\nnodes = %q", seed, text), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return s.Links[0].Nodes.ListBelow(s.Labs)
}

func TestSelectionsDrawFromTheirOperand(t *testing.T) {
	for text, expected := range map[string]struct {
		count   int
		operand string
	}{
		"full": {45, "0-44"}, "light": {15, "45-"}, "3 of 10-19": {3, "10-19"}, "7% of full": {3, "full"}, "f of all": {19, "all"},
		"50% of f of full": {7, "f of full"}, "not f of full": {46, "all"}, "1% of light": {0, "none"}, "2#slow of light": {2, "light"},
	} {
		nodes, operand := parseSelection(t, 1, text), parseSelection(t, 1, expected.operand)
		if len(nodes) != expected.count || slices.ContainsFunc(nodes, func(node int) bool { return !slices.Contains(operand, node) }) {
			t.Errorf("%q selects %v, expected %d of %v", text, nodes, expected.count, operand)
		}
	}
	first := parseSelection(t, 1, "f of full")
	if slices.Equal(first, parseSelection(t, 2, "f of full")) || slices.Equal(first, parseSelection(t, 1, "f#other of full")) {
		t.Error("another seed or label selects the same nodes")
	}
}

func TestInvalidSelectionsAreRefused(t *testing.T) {
	for _, entry := range []string{"nodes = '11 of all'", "nodes = '101% of all'", "nodes = 'x of all'", "nodes = '1 of 99'", "rounds = 'full'"} {
		if _, err := Parse([]byte("[[publish]]\n"+entry), Overrides{}); err == nil || !strings.Contains(err.Error(), strings.Split(entry, "'")[1]) {
			t.Errorf("%s gives the error %v, expected one that names the set", entry, err)
		}
	}
}

func TestLinksDrawLogNormalRates(t *testing.T) {
	const text = "labs = 1000\n[[link]]\nupload_mbit = 500\ndownload_mbit = 500\nsigma = 0.7\n[[link]]\nnodes = '0'\nupload_ratio = 0.25"
	s, err := Parse([]byte(text), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	var rates []float64
	for node := range s.Labs {
		settings, expectedRatio := s.GetNodeSettings(node), map[bool]float64{true: 0.25, false: 1}[node == 0]
		if rates = append(rates, settings.DownloadMbit); settings.UploadMbit != expectedRatio*settings.DownloadMbit {
			t.Errorf("node %d has %+v, expected an upload ratio of %v", node, settings, expectedRatio)
		}
	}
	// One standard deviation above the median is a factor of e^0.7, about 2.
	if slices.Sort(rates); rates[500] < 450 || rates[500] > 550 || rates[841] < 900 || rates[841] > 1120 {
		t.Errorf("the median is %.0f and the 84th percentile %.0f, expected about 500 and 1,000", rates[500], rates[841])
	}
}
