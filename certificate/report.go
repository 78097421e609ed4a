package certificate

import (
	"fmt"
	"math"

	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// The byte that precedes an optional Report has the bit reportFlag if the Report is not zero. Its encoding then follows:
//
//	| token count u64 | training loss f64 |
const (
	reportFlag = 0x80
	// ReportSize is the length of an encoded Report that is not zero.
	ReportSize = 16
	// MaxTokenCount keeps the sum of 2^24 rounds from overflowing.
	MaxTokenCount = 1 << 40
)

// Report is what a lab says about the training behind an update. Nobody verifies it, so no rule may depend on it. A zero field is not reported.
type Report struct {
	// TokenCount and TrainingLoss cover the steps since the lab's previous update of any fragment.
	TokenCount   uint64  `json:"tokens,omitempty"`
	TrainingLoss float64 `json:"training_loss,omitempty"`
}

// Validate checks the ranges, within which two reports are equal exactly if their encodings are.
func (r Report) Validate() error {
	if r.TokenCount > MaxTokenCount {
		return fmt.Errorf("tokens is %d, expected at most %d", r.TokenCount, uint64(MaxTokenCount))
	}
	if loss := r.TrainingLoss; math.IsNaN(loss) || math.IsInf(loss, 0) || loss == 0 && math.Signbit(loss) {
		return fmt.Errorf("training_loss is %v, expected a finite number other than -0", loss)
	}
	return nil
}

// appendAfter appends code, which is below reportFlag, and then r unless it is zero.
func (r Report) appendAfter(message signing.Message, code uint8) signing.Message {
	if r == (Report{}) {
		return message.Uint8(code)
	}
	return message.Uint8(code | reportFlag).Uint64(r.TokenCount).Uint64(math.Float64bits(r.TrainingLoss))
}

// readCodeAndReport decodes what Report.appendAfter wrote.
func readCodeAndReport(reader *wire.Reader) (code uint8, report Report) {
	if code = reader.Uint8(); code&reportFlag == 0 {
		return code, Report{}
	}
	report = Report{reader.Uint64(), math.Float64frombits(reader.Uint64())}
	if err := report.Validate(); err != nil {
		reader.Fail("%v", err)
	} else if report == (Report{}) {
		reader.Fail("the report flag is set, but the report is zero")
	}
	return code &^ reportFlag, report
}
