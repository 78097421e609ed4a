package audit

import (
	"fmt"
	"math"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// Reason identifies the check that refused an update. The values are part of the wire format.
type Reason uint8

// The reasons. docs/internals/protocol.md defines each check.
const (
	ReasonUnavailable  Reason = 1
	ReasonMalformed    Reason = 2
	ReasonStaleBase    Reason = 3
	ReasonNormTooSmall Reason = 5
	ReasonExactReplay  Reason = 6
)

// reasonTexts holds the text of each Reason. A detail is a format whose arguments are, in order, Stripe, Value and Limit.
// The reasons without a constant occur only in the stored records of protocol versions 1 to 4.
var reasonTexts = [...]struct{ name, detail, advice string }{
	ReasonUnavailable: {"unavailable", "no neighbour supplied the payload in time",
		"Publish earlier, keep the node running until the round is decided, and check its upload bandwidth."},
	ReasonMalformed: {"malformed", "the piece of stripe %[1]d is not a valid encoding",
		"Run an unmodified node of the network's version."},
	ReasonStaleBase: {"stale_base", "the header names another base model than the previous round's",
		"Train from the model of the previous round."},
	ReasonNormTooSmall: {"norm_too_small", "the update is zero",
		"Take at least one optimizer step, with a learning rate that changes the weights."},
	ReasonExactReplay: {"exact_replay", "the values repeat an update of an earlier round",
		"Train from the current model in every round, with a random seed or batches that depend on the round number."},

	4:  {"norm_too_large", retiredDetail, retiredAdvice},
	7:  {"replay", retiredDetail, retiredAdvice},
	8:  {"aggregate_replay", retiredDetail, retiredAdvice},
	9:  {"copy", retiredDetail, retiredAdvice},
	10: {"no_signal", retiredDetail, retiredAdvice},
	11: {"opposed", retiredDetail, retiredAdvice},
	12: {"echo", retiredDetail, retiredAdvice},
	13: {"outlier", retiredDetail, retiredAdvice},
	14: {"persistent", retiredDetail, retiredAdvice},
	15: {"uneven_stripe", retiredDetail, retiredAdvice},
	16: {"mixture", retiredDetail, retiredAdvice},
	17: {"subtraction", retiredDetail, retiredAdvice},
	18: {"partial_replay", retiredDetail, retiredAdvice},
	19: {"still_outlier", retiredDetail, retiredAdvice},
}

const (
	retiredDetail = "a check of an earlier protocol version measured %.3[2]g, and its bound was %.3[3]g"
	retiredAdvice = "Nothing: protocol version 5 does not have this check."
)

func (r Reason) isKnown() bool { return r != 0 && int(r) < len(reasonTexts) }

// String returns the name that the API uses.
func (r Reason) String() string {
	if !r.isKnown() {
		return "unknown"
	}
	return reasonTexts[r].name
}

// GetAdvice says what a lab should change after a refusal for this reason.
func (r Reason) GetAdvice() string {
	if !r.isKnown() {
		return ""
	}
	return reasonTexts[r].advice
}

// Refusal is the reason for refusing an update. Only the checks of protocol versions 1 to 4 set the fields after Stripe.
type Refusal struct {
	Reason Reason
	Stripe int
	// Value is the measured statistic, and Limit is the bound that it crossed.
	Value, Limit float32
	// Other and OtherRound identify the update or aggregate that the refused update resembles.
	Other      genesis.Participant
	OtherRound uint64
}

// RefusalSize is the length of an encoded Refusal:
//
//	reason (1) | stripe (2) | value (4) | limit (4) | other (4) | other round (8)
//
// Integers are big-endian; value and limit are IEEE 754 binary32.
const RefusalSize = 23

// Encode returns the RefusalSize bytes of r.
func (r Refusal) Encode() []byte {
	message := signing.Message{byte(r.Reason), byte(r.Stripe >> 8), byte(r.Stripe)}
	return message.Uint32(math.Float32bits(r.Value)).Uint32(math.Float32bits(r.Limit)).Uint32(uint32(r.Other)).Uint64(r.OtherRound)
}

// UnmarshalBinary decodes a peer's refusal. It leaves r unchanged on an error.
func (r *Refusal) UnmarshalBinary(data []byte) error {
	reader := wire.NewReader(data)
	decoded := Refusal{
		Reason: Reason(reader.Uint8()), Stripe: int(reader.Uint8())<<8 | int(reader.Uint8()),
		Value: math.Float32frombits(reader.Uint32()), Limit: math.Float32frombits(reader.Uint32()),
		Other: genesis.Participant(reader.Uint32()), OtherRound: reader.Uint64(),
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode refusal: %w", err)
	}
	if !decoded.Reason.isKnown() {
		return fmt.Errorf("refusal has unknown reason %d", decoded.Reason)
	}
	if sum := float64(decoded.Value) + float64(decoded.Limit); math.IsNaN(sum) || math.IsInf(sum, 0) {
		return fmt.Errorf("refusal has value %v and limit %v, expected finite numbers", decoded.Value, decoded.Limit)
	}
	*r = decoded
	return nil
}

// hasMinNormRatio reports whether r is a norm_too_small of protocol version 1, which also refused small nonzero updates.
// Later versions leave Limit zero.
func (r Refusal) hasMinNormRatio() bool { return r.Reason == ReasonNormTooSmall && r.Limit > 0 }

// GetAdvice says what a lab should change after this refusal.
func (r Refusal) GetAdvice() string {
	if r.hasMinNormRatio() {
		return "Train all parameters with the recipe's learning rate and step count."
	}
	return r.Reason.GetAdvice()
}

// GetDetail describes the measurement in one clause.
func (r Refusal) GetDetail() string {
	if !r.Reason.isKnown() {
		return "the refusal could not be decoded"
	}
	if r.hasMinNormRatio() {
		return fmt.Sprintf("the norm of stripe %d is %.3g times the reference norm, and the minimum is %.3g", r.Stripe, r.Value, r.Limit)
	}
	// The final verb prints nothing; an indexed verb stops fmt from reporting unused arguments.
	return fmt.Sprintf(reasonTexts[r.Reason].detail+"%[4]s", r.Stripe, r.Value, r.Limit, "")
}

func (r Refusal) String() string { return r.Reason.String() + ": " + r.GetDetail() }
