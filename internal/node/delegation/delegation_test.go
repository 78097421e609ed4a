package delegation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func newConfig() *genesis.Config {
	return testnetwork.New(7, 5, func(file *genesis.File) { file.Settings.RoundPeriod = genesis.Duration(2 * time.Minute) }).Config
}

func newDelegation(t *testing.T, config *genesis.Config, scopes ...Scope) *Delegation {
	delegation, err := New(config, 0, 1, []Scope{Timing})
	if err != nil {
		t.Fatal(err)
	}
	delegation.Scopes = scopes
	return delegation
}

func TestEachScopeCoversOnlyItsOwnChanges(t *testing.T) {
	config, key, allScopes := newConfig(), testnetwork.NewKey(9).Public(), []Scope{Timing, Training, Labs}
	addition := fmt.Sprintf("[[add]]\nname = 'new'\npublic_key = '%s'\n", key)
	for text, required := range map[string][]Scope{
		"description = 'maintenance'\nsettings.state = 'paused'": {Timing},
		"settings.round_period = '3m'":                           {Timing},
		"settings.straggler_timeout = '10s'":                     {Timing},
		"set_member = [{participant = 1, capacity_mbit = 5}]":    {Timing},
		"settings.outer_rate = 0.5":                              {Training},
		"recipe = {round = 9, text = 'new'}":                     {Training},
		"set_member = [{participant = 1, weight = 0}]":           {Labs},
		"remove = [6]\nunban = [5]":                              {Labs},
		addition + "full = false":                                {Labs},
		"remove = [6]\nsettings.state = 'paused'":                {Timing, Labs},

		"settings.state = 'ended'":                     nil,
		"settings.round_period = '100ms'":              nil,
		"settings.round_period = '24h'":                nil,
		"settings.straggler_timeout = '100ms'":         nil,
		"settings.straggler_timeout = '24h'":           nil,
		"settings.min_active_weight = 0.5":             nil,
		"settings.audit.behavior_checks = false":       nil,
		"settings = {state = 'paused', stripes = 2}":   nil,
		"remove = [4]":                                 nil,
		"demote = [4]":                                 nil,
		"unban = [4]":                                  nil,
		addition + "full = true\naddress = 'host:123'": nil,

		"promote = [{participant = 6, address = 'host:123'}]":                    nil,
		"demote = [4]\npromote = [{participant = 4, address = 'host:123'}]":      nil,
		fmt.Sprintf("replace_key = [{participant = 6, public_key = '%s'}]", key): nil,
		fmt.Sprintf("cancel = ['%s']", signing.Hash{1}):                          nil,
		fmt.Sprintf("rollback = {round = 0, model_hash = '%s'}", signing.Hash{}): nil,
	} {
		if _, err := config.Preview(text); err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		for mask := range 1 << len(allScopes) {
			scopes := slices.DeleteFunc(slices.Clone(allScopes), func(scope Scope) bool { return mask>>slices.Index(allScopes, scope)&1 == 0 })
			expected := required != nil && !slices.ContainsFunc(required, func(scope Scope) bool { return !slices.Contains(scopes, scope) })
			if actual := newDelegation(t, config, scopes...).Covers(config, text); actual != expected {
				t.Errorf("scopes %q cover %q: %v, expected %v", scopes, text, actual, expected)
			}
		}
	}
}

func TestRoutinePeriodsAreNearThatOfTheDelegation(t *testing.T) {
	delegation := newDelegation(t, newConfig(), Timing)
	for periods, expected := range map[[2]string]bool{{"1m", "8m"}: true, {"1m", "30s"}: false, {"8m", "9m"}: false, {"1h", "2m"}: false} {
		config, err := newConfig().Preview(fmt.Sprintf("settings.round_period = %q", periods[0]))
		if err != nil {
			t.Fatal(err)
		}
		if actual := delegation.Covers(config, fmt.Sprintf("settings.round_period = %q", periods[1])); actual != expected {
			t.Errorf("a delegation at 2m covers the change %v: %v, expected %v", periods, actual, expected)
		}
		if !delegation.Covers(config, "settings.state = 'paused'") {
			t.Errorf("a delegation at 2m does not cover a pause at %s", periods[0])
		}
	}
}

// FuzzLoad gives each input a valid checksum.
func FuzzLoad(f *testing.F) {
	f.Add([]byte(`{"delegate": 4294967295, "scopes": ["timing"], "round_period": "2m"}`))
	config := newConfig()
	f.Fuzz(func(t *testing.T, data []byte) {
		fileSystem, checksum := memoryfs.New(), signing.Sum(data)
		if err := store.WriteFileAtomic(fileSystem, FileName, append(checksum[:], data...)); err != nil {
			t.Fatal(err)
		}
		if loaded, _ := Load(fileSystem); loaded.IsInForce(config, nil) && loaded.Covers(config, "remove = [4]") {
			t.Fatalf("%+v covers the removal of a full node", loaded)
		}
	})
}

func TestDamagedFileGivesNoDelegation(t *testing.T) {
	fileSystem := memoryfs.New()
	if err := Save(fileSystem, &Delegation{Delegate: 2, Scopes: []Scope{Timing}}); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(fileSystem); err != nil || loaded.Delegate != 2 {
		t.Fatalf("Load returns %+v and %v, expected delegate 2", loaded, err)
	}
	data, _ := store.ReadFile(fileSystem, FileName)
	for index := range data {
		flipped := slices.Clone(data)
		flipped[index] ^= 1
		for _, damaged := range [][]byte{flipped, data[:index]} {
			_ = store.WriteFileAtomic(fileSystem, FileName, damaged)
			if loaded, err := Load(fileSystem); loaded != nil || err == nil {
				t.Fatalf("Load of %q returns %+v and %v, expected only an error", damaged, loaded, err)
			}
		}
	}
}
