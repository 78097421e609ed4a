package genesis_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func encodeTestFile(t testing.TB) string {
	var text []byte
	testnetwork.New(5, 4, func(file *genesis.File) {
		var err error
		if text, err = file.Encode(); err != nil {
			t.Fatal(err)
		}
	})
	return string(text)
}

func TestNetworkIDSurvivesEditors(t *testing.T) {
	text, expected := encodeTestFile(t), testnetwork.New(5, 4).Config.NetworkID
	for _, variant := range []string{text, "\ufeff" + text, strings.ReplaceAll(text, "\n", "\r\n"), strings.TrimSpace(text), text + "\n\n"} {
		if config, err := genesis.Parse([]byte(variant)); err != nil || config.NetworkID != expected {
			t.Errorf("variant %.20q: error %v, or a network id other than %s", variant, err, expected)
		}
	}
	if config, err := genesis.Parse([]byte(strings.Replace(text, "lab-1", "lab-x", 1))); err != nil || config.NetworkID == expected {
		t.Errorf("renamed lab: error %v, or an unchanged network id", err)
	}
}

func TestParseNamesTheCause(t *testing.T) {
	text := encodeTestFile(t)
	firstKey, secondKey := testnetwork.NewKey(0).Public().String(), testnetwork.NewKey(1).Public().String()
	for _, test := range []struct{ old, new, expected string }{
		{"ban_rounds", "ban_round", `unknown key "settings.ban_round"`},
		{"2m0s", "two minutes", "round_period"},
		{"2m0s", "1ms", "round_period is 1ms"},
		{"outer_rate = 1.0", "outer_rate = nan", "outer_rate is NaN"},
		{"format_version = 1", "format_version = 2", "format_version is 2"},
		{secondKey, firstKey, "members 0 and 1 have the same public key"},
		{secondKey, "01" + strings.Repeat("00", 31), "small order"},
		{secondKey, "abc", "public key has 3 characters"},
		{"full = true", "full = false", "full node count is 3"},
		{"127.0.0.1:2", "127.0.0.1", "member 1: address"},
		{"'lab-2'", `"a\u001b[2J"`, "control characters"},
		{"[64, 64]", "[64, 0]", `tensor "weight" has shape`},
		{"[64, 64]", "[2000000, 2000000]", `tensor "weight" has shape`},
	} {
		_, err := genesis.Parse([]byte(strings.Replace(text, test.old, test.new, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q replaced by %q: error is %v, expected %q", test.old, test.new, err, test.expected)
		}
	}
}

func TestQuorumAndFaultBound(t *testing.T) {
	for fullNodeCount, expected := range map[int][2]int{4: {3, 1}, 5: {4, 1}, 6: {5, 1}, 7: {5, 2}, 600: {401, 199}} {
		config := testnetwork.New(fullNodeCount+1, fullNodeCount).Config
		if actual := [2]int{config.Quorum(), config.FaultBound()}; actual != expected {
			t.Errorf("%d full nodes: quorum and fault bound are %v, expected %v", fullNodeCount, actual, expected)
		}
	}
}

func TestAmend(t *testing.T) {
	config := testnetwork.New(6, 5).Config
	text, err := genesis.Amendment{
		Remove:     []genesis.Participant{0},
		Demote:     []genesis.Participant{1},
		Promote:    []genesis.Promotion{{Participant: 5, Address: "example.org:7000"}},
		ReplaceKey: []genesis.KeyReplacement{{Participant: 2, PublicKey: testnetwork.NewKey(20).Public()}},
		Add:        []genesis.Member{{Name: "new", PublicKey: testnetwork.NewKey(6).Public()}},
		Settings:   map[string]any{"round_period": "1m"},
	}.Encode()
	if err != nil {
		t.Fatal(err)
	}
	next, err := config.Amend(text, 8)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(next.FullNodes, []genesis.Participant{2, 3, 4, 5}) || next.IsActive(0) || !next.IsActive(1) {
		t.Errorf("members are %+v", next.Members)
	}
	for keyIndex, expected := range map[int]int{0: -1, 2: -1, 20: 2, 6: 6} {
		if participant, found := next.FindParticipant(testnetwork.NewKey(keyIndex).Public()); found != (expected >= 0) || found && int(participant) != expected {
			t.Errorf("key %d belongs to participant %d (found %v), expected %d", keyIndex, participant, found, expected)
		}
	}
	if next.Settings.Period() != time.Minute || next.Settings.BanRounds != 720 || next.Digest == config.Digest || !config.IsFull(0) {
		t.Errorf("amended config is %+v, original is %+v", next, config)
	}
	for text, expected := range map[string]string{
		"remove = [0]":             "participant 0 is not in the roster",
		"remove = [2]":             "full node count is 3",
		"# nothing":                "changes nothing",
		"[settings]\nperiod = 1":   `unknown key "period"`,
		"[settings]\nstripes = 99": "stripes is 99",
	} {
		if _, err := next.Amend([]byte(text), 9); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("amendment %q: error is %v, expected %q", text, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(encodeTestFile(f)))
	f.Fuzz(func(t *testing.T, text []byte) {
		if config, err := genesis.Parse(text); err == nil && (config.FaultBound() < 1 || config.Model.ParameterCount() < 1) {
			t.Fatalf("accepted %+v", config)
		}
	})
}

func FuzzAmend(f *testing.F) {
	config := testnetwork.New(6, 5).Config
	f.Add([]byte("remove = [0]\n[settings]\nstate = 'paused'"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if next, err := config.Amend(text, 2); err == nil && (next.FaultBound() < 1 || len(next.Members) < len(config.Members)) {
			t.Fatalf("accepted %+v", next)
		}
	})
}
