package genesis_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestAuditKeysOfVersion1ParseOnlyBeforeVersion3(t *testing.T) {
	var current []byte
	config := testnetwork.New(4, 4, func(file *genesis.File) {
		file.Settings.ProtocolVersion = 2
		current, _ = file.Encode()
	}).Config
	for line := range strings.SplitSeq("max_norm_ratio = 5.0;min_norm_ratio = 0.15;max_similarity = 0.85;min_signal_share = 0.0;"+
		"min_direction = 0.0;max_direction_gap = 0.22;max_agreement_gap = 0.07;min_variation_share = 0.62;max_stripe_gap = 0.25", ";") {
		if key, _, _ := strings.Cut(line, " "); bytes.Contains(current, []byte(key)) {
			t.Errorf("a new genesis file has the key %s", key)
		}
		text := bytes.Replace(current, []byte("sketch_rounds"), []byte(line+"\nsketch_rounds"), 1)
		if _, err := genesis.Parse(text); err != nil || len(text) == len(current) {
			t.Errorf("a genesis file with %q gave %v", line, err)
		}
		upgraded := mustAmend(t, mustAmend(t, config, 5, "[settings.audit]\n%s", line), 6, "[settings]\nprotocol_version = 3")
		key, _, _ := strings.Cut(line, " ")
		expectAmendmentErrors(t, upgraded, map[string]string{
			"[settings]\nban_rounds = 9\naudit." + key + " = 0.5": "have no effect",
			"[settings]\nholder_sampling = true":                  "have no effect",
			"[settings.audit]\nsketch_rounds = 256":               "changes nothing",
		})
	}
}
