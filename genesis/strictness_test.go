package genesis_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func expectAmendmentErrors(t *testing.T, config *genesis.Config, expectedErrors map[string]string) {
	t.Helper()
	for text, expected := range expectedErrors {
		text = strings.ReplaceAll(text, "KEY", fmt.Sprintf("public_key = '%s'", testnetwork.NewKey(20).Public()))
		if _, err := config.Amend([]byte(text), 2); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("amendment %q: error is %v, expected %q", text, err, expected)
		}
	}
}

func TestAmendmentHasOneMeaning(t *testing.T) {
	expectAmendmentErrors(t, testnetwork.New(7, 7).Config, map[string]string{
		"Remove = [6]":                                           `unknown key "Remove"`,
		"remove = [6]\nREMOVE = [0, 1, 2]":                       `unknown key "REMOVE"`,
		"[settings]\nban_rounds = 1\nBAN_ROUNDS = 2":             `unknown key "settings.BAN_ROUNDS"`,
		"[[add]]\nname = 'x'\naddress = 'x:1'\nFull = true\nKEY": `unknown key "add.Full"`,
		"[replace_key]\nparticipant = 1\nKEY":                    "must be an array",
		"[[replace_key]]\nKEY":                                   `"replace_key.participant" is missing`,
		"replace_key = [{\n participant = 1,\n KEY\n}]":          "line 1: an inline table",
		"replace_key = [{participant = 1, KEY, }]":               "line 1: an inline table",
		"[[add]]\nname = \"\\x41\"\nKEY":                         "line 2: TOML 1.0",
		"[[add]] # {\r\nname = \"{\\\\x, }'\"\r\nKEY":            "<nil>",
		"replace_key = [\n {participant = 1, KEY},\n]":           "<nil>",
	})
}

func TestGenesisFileHasOneMeaning(t *testing.T) {
	text := strings.Replace(encodeTestFile(t), "full = true", "Full = true", 1)
	if _, err := genesis.Parse([]byte(text)); !strings.Contains(fmt.Sprint(err), `unknown key "member.Full"`) {
		t.Errorf("error is %v, expected an unknown key", err)
	}
}

func TestNamesAndAddressesAreUniqueAndDialable(t *testing.T) {
	expectedErrors := map[string]string{
		"[[add]]\nname = 'LAB-1 '\nKEY":              "members 1 and 6 have the same name",
		"remove = [1]\n[[add]]\nname = 'lab-1'\nKEY": "<nil>",
	}
	for expected, addresses := range map[string][]string{
		"members 1 and 5 have the same address": {"127.0.0.1:2", "[::ffff:127.0.0.1]:02"},
		"cannot be dialed":                      {"0.0.0.0:1", "[::]:1", "224.0.0.1:1", "255.255.255.255:1", "300.1.1.1:1", "a/b:1", "*:1", "a..b:1"},
		"<nil>":                                 {"Example.org.:1", "[2001:db8::1]:1", "192.0.2.1:1", "localhost:1"},
	} {
		for _, address := range addresses {
			expectedErrors[fmt.Sprintf("[[promote]]\nparticipant = 5\naddress = %q", address)] = expected
		}
	}
	expectAmendmentErrors(t, testnetwork.New(6, 5).Config, expectedErrors)
}

func TestFlawedRosterOfVersion1CanUpgrade(t *testing.T) {
	config := testnetwork.New(5, 4, func(file *genesis.File) {
		file.Settings.ProtocolVersion = 1
		file.Members[1].Name, file.Members[1].Address = "lab-0", "0.0.0.0:1"
	}).Config
	expectAmendmentErrors(t, config, map[string]string{
		"Remove = [4]":                      "<nil>",
		"unban = [1]":                       "need protocol_version = 2",
		"[settings]\nprotocol_version = 2":  "<nil>",
		"[settings]\nprotocol_version = 99": "protocol_version is 99",
	})
	expectAmendmentErrors(t, testnetwork.New(5, 4).Config, map[string]string{"[settings]\nprotocol_version = 1": "cannot go back"})
}

func TestErrorsNameTOMLTypesAndWholeCharacters(t *testing.T) {
	expectAmendmentErrors(t, testnetwork.New(4, 4).Config, map[string]string{
		"\n\nunban =\u00a0[1]":          "line 3: toml: unexpected character U+00A0",
		"\n\n[settings]\nstripes = 1.5": `settings: key "stripes": the value has type float, expected an integer`,
		"[settings]\nlink_mbit = 'x'":   "the value has type string, expected a number",
		"[settings]\nscaled_step = 1":   "expected true or false",
		"unban = 1":                     "the value has type integer, expected an array",
		"unban = ['x']":                 "the value has type string, expected an integer",
	})
}
