package scenario

import (
	"encoding/json"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func mustParse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestCommittedScenariosLoadAndSurviveJSON(t *testing.T) {
	fileCount := 0
	err := filepath.WalkDir("../../../../scenarios", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".toml" {
			return err
		}
		fileCount++
		loaded, err := Load(path, Overrides{})
		if err != nil {
			return err
		}
		encoded, err := json.Marshal(loaded)
		if err != nil {
			return err
		}
		decoded := new(Scenario)
		if err := json.Unmarshal(encoded, decoded); err != nil {
			return err
		}
		// JSON does not preserve the numeric types of Change.Settings.
		loaded.Changes, decoded.Changes = nil, nil
		if !reflect.DeepEqual(loaded, decoded) {
			t.Errorf("%s: decoded %+v, expected %+v", path, decoded, loaded)
		}
		return nil
	})
	if err != nil || fileCount == 0 {
		t.Fatalf("loaded %d scenarios, error %v", fileCount, err)
	}
}

func TestParseNamesTheInvalidKey(t *testing.T) {
	for text, expected := range map[string]string{
		"lab = 4":                                                   `unknown key "lab"`,
		"[genesis]\nperiod = '1s'":                                  `unknown key "genesis.period"`,
		"[[link]]\nupload = 1":                                      `unknown key "link.upload"`,
		"labs = 5\nfull_nodes = 6":                                  "full_nodes is 6",
		"[[link]]\nround_trip = 100":                                `line 2: key "link.round_trip": toml: duration is 100, expected a string with a unit`,
		"labs = 3":                                                  "labs is 3",
		"[[link]]\nnodes = '4-2'":                                   `set "4-2" is invalid`,
		"[[link]]\nnodes = '0-10'":                                  `nodes is "0-10"`,
		"[[link]]\nupload_mbit = nan":                               "upload_mbit is NaN",
		"[[fault]]\nkind = 'explode'":                               `kind is "explode"`,
		"[[fault]]\nkind = 'pause'\ndisk = 'old'":                   `disk is "old"`,
		"[[fault]]\nkind = 'kill'\noffset = '-1s'":                  "offset is -1s",
		"[[adversary]]\nkind = 'equivocate'\nshares = [1.0]":        "shares has 1 values",
		"full_nodes = 4\n[[adversary]]\nkind = 'fork'\nnodes = '5'": "needs full nodes",
		"[[change]]\nround = 2\nadd = '3'":                          "next unused index, 9",
		"[[change]]\nround = 2\nsettings = {speed = 1}":             `unknown key "speed"`,
	} {
		if _, err := Parse([]byte(text), Overrides{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) returned %v, expected an error with %q", text, err, expected)
		}
	}
}

func TestLaterEntriesOverrideKeyByKey(t *testing.T) {
	s := mustParse(t, "\ufeff[[link]]\r\nupload_mbit = 100\r\nround_trip = '50ms'\r\n[[link]]\r\nnodes = '1,3-'\r\nupload_mbit = 20\r\n"+
		"[[publish]]\nmedian = '2s'\n[[publish]]\nnodes = '1'\nrounds = '2'\nmax = '1s'")
	for node, expected := range []float64{100, 20, 100, 20, 20} {
		if settings := s.GetNodeSettings(node); settings.UploadMbit != expected || settings.RoundTrip != 50*time.Millisecond {
			t.Errorf("node %d has %+v, expected %v Mbit/s and 50ms", node, settings, expected)
		}
	}
	if first, second := s.GetPublishTime(1, 1).Delay, s.GetPublishTime(1, 2).Delay; first != 2*time.Second || second != time.Second {
		t.Errorf("delays are %v and %v, expected 2s and 1s", first, second)
	}
}

func TestPublishDelayIsLogNormal(t *testing.T) {
	s := mustParse(t, "labs = 1001\n[[publish]]\nmedian = '1s'\nsigma = 1.0\nmax = '5s'")
	var delays []float64
	for node := range s.Labs {
		delays = append(delays, s.GetPublishTime(node, 1).Delay.Seconds())
	}
	slices.Sort(delays)
	if median, oneSigma := delays[500], delays[841]; median < 0.9 || median > 1.1 || oneSigma < 2.3 || oneSigma > 3.1 || delays[1000] != 5 {
		t.Errorf("median %v, 84th percentile %v, maximum %v; expected about 1, 2.72 and 5", median, oneSigma, delays[1000])
	}
}

func TestRepeatedFaultRotatesThroughNodes(t *testing.T) {
	fault := mustParse(t, "[[fault]]\nkind = 'stop'\nnodes = '1-3'\nround = 2\nrepeat_rounds = 3\ncount = 2").Faults[0]
	for round, expected := range map[uint64][]int{1: nil, 2: {1, 2}, 3: nil, 5: {1, 3}, 8: {2, 3}} {
		if targets := fault.ListTargets(round, 10); !slices.Equal(targets, expected) {
			t.Errorf("round %d has targets %v, expected %v", round, targets, expected)
		}
	}
}

func TestDefaultScenarioAdaptsToFlags(t *testing.T) {
	for _, test := range []struct {
		overrides                     Overrides
		fullNodeCount, adversaryCount int
	}{
		{Overrides{}, 7, 3},
		{Overrides{Labs: new(4)}, 4, 1},
		{Overrides{Labs: new(100), Rounds: new(uint64(2))}, 100, 2},
		{Overrides{FullNodes: new(12), Rounds: new(uint64(0))}, 12, 3},
	} {
		s, err := NewDefault(test.overrides)
		if err != nil || s.FullNodes != test.fullNodeCount || len(s.Adversaries) != test.adversaryCount {
			t.Errorf("NewDefault returned %+v and %v, expected %+v", s, err, test)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("labs = 5\n[[fault]]\nkind = 'kill'\nnodes = '0-2,4'\nrepeat_rounds = 2\ncount = 1\n[[publish]]\nmedian = '1s'")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := Parse([]byte(text), Overrides{})
		if err != nil {
			return
		}
		if delay := s.GetPublishTime(0, 1).Delay; delay < 0 {
			t.Errorf("publish delay is %v", delay)
		}
		for _, fault := range s.Faults {
			if len(fault.ListTargets(fault.Round, s.Labs)) == 0 {
				t.Errorf("fault %+v has no target", fault)
			}
		}
	})
}
