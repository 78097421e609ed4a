package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
)

func TestEveryReasonHasTexts(t *testing.T) {
	for reason := ReasonUnavailable; reason.isKnown(); reason++ {
		if text := (Refusal{Reason: reason, Value: 0.5}).String(); strings.Contains(text, "%!") || reason.GetAdvice() == "" {
			t.Errorf("reason %d has text %q and advice %q", reason, text, reason.GetAdvice())
		}
	}
}

func TestConsensusRecognizesTheMalformedReason(t *testing.T) {
	if first := (Refusal{Reason: ReasonMalformed}).Encode()[0]; first != consensus.ReasonMalformed {
		t.Errorf("the encoding starts with %d, expected %d", first, consensus.ReasonMalformed)
	}
}

func FuzzRefusal(f *testing.F) {
	f.Add(Refusal{9, 3, 0.97, 0.85, 12, 7}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var refusal Refusal
		if refusal.UnmarshalBinary(data) == nil && !slices.Equal(refusal.Encode(), data) {
			t.Errorf("%x decoded to %v, which encodes to %x", data, refusal, refusal.Encode())
		}
	})
}
