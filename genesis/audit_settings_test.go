package genesis_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestAuditKeysOfRelease020StillParse(t *testing.T) {
	var current []byte
	config := testnetwork.New(4, 4, func(file *genesis.File) { current, _ = file.Encode() }).Config
	for line := range strings.SplitSeq("max_norm_ratio = 5.0;min_norm_ratio = 0.15;max_similarity = 0.85;min_signal_share = 0.0;"+
		"min_direction = 0.0;max_direction_gap = 0.22;max_agreement_gap = 0.07;min_variation_share = 0.62;max_stripe_gap = 0.25", ";") {
		if key, _, _ := strings.Cut(line, " "); bytes.Contains(current, []byte(key)) {
			t.Errorf("a new genesis file has the key %s", key)
		}
		text := bytes.Replace(current, []byte("sketch_rounds"), []byte(line+"\nsketch_rounds"), 1)
		if _, err := genesis.Parse(text); err != nil || len(text) == len(current) {
			t.Errorf("a genesis file with %q gave %v", line, err)
		}
		mustAmend(t, config, 5, "[settings.audit]\n%s", line)
	}
}
