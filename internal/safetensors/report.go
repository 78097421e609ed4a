package safetensors

import (
	"bytes"
	"cmp"
	"io"
	"strconv"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

// The metadata entries of an update that hold its certificate.Report.
const (
	tokensKey       = "tokens"
	trainingLossKey = "training_loss"
)

// PeekReport returns the report in the metadata of an update of tensors, and a reader of the whole update that replaces reader.
func PeekReport(reader io.Reader, tensors []genesis.Tensor) (report certificate.Report, _ io.Reader, _ error) {
	var prefix bytes.Buffer
	_, metadata, err := readHeader(io.TeeReader(reader, &prefix), getHeaderLimit(tensors))
	if err != nil {
		return report, nil, err
	}
	if report.TokenCount, err = strconv.ParseUint(cmp.Or(metadata[tokensKey], "0"), 10, 64); err != nil {
		return report, nil, newFormatError("metadata %q is %.40q, expected a non-negative integer", tokensKey, metadata[tokensKey])
	}
	loss, err := strconv.ParseFloat(cmp.Or(metadata[trainingLossKey], "0"), 64)
	if err != nil {
		return report, nil, newFormatError("metadata %q is %.40q, expected a number", trainingLossKey, metadata[trainingLossKey])
	}
	report.TrainingLoss = cmp.Or(loss, 0) // Converts -0.
	if err := report.Validate(); err != nil {
		return report, nil, newFormatError("metadata: %v", err)
	}
	return report, io.MultiReader(&prefix, reader), nil
}

func addReport(metadata map[string]string, report certificate.Report) {
	if report != (certificate.Report{}) {
		metadata[tokensKey], metadata[trainingLossKey] = strconv.FormatUint(report.TokenCount, 10), strconv.FormatFloat(report.TrainingLoss, 'g', -1, 64)
	}
}
