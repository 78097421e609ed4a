package safetensors

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
)

func buildFileWithMetadata(metadata string) []byte {
	return buildFile(`{"__metadata__":{`+metadata+`},`+smallHeader[1:], []float32{1, 2, 3})
}

func TestPeekReport(t *testing.T) {
	for metadata, expected := range map[string]certificate.Report{
		``: {}, `"tokens":"8192","training_loss":"2.5e0"`: {TokenCount: 8192, TrainingLoss: 2.5}, `"tokens":"1","training_loss":"-0"`: {TokenCount: 1},
	} {
		file := buildFileWithMetadata(metadata)
		report, reader, err := PeekReport(bytes.NewReader(file), smallTensors)
		if err != nil || report != expected || !bytes.Equal(must(io.ReadAll(reader)), file) {
			t.Errorf("%s gives %+v (error %v), expected %+v and a reader of the whole file", metadata, report, err, expected)
		}
	}
	for _, metadata := range []string{`"tokens":"-1"`, `"tokens":"1099511627777"`, `"training_loss":"nan"`, `"training_loss":"inf"`, `"training_loss":"low"`} {
		if _, _, err := PeekReport(bytes.NewReader(buildFileWithMetadata(metadata)), smallTensors); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s gives the error %v, expected ErrInvalid", metadata, err)
		}
	}
}

func FuzzPeekReport(f *testing.F) {
	f.Add(buildFileWithMetadata(`"tokens":"8192","training_loss":"2.5"`))
	f.Fuzz(func(t *testing.T, file []byte) {
		if report, _, err := PeekReport(bytes.NewReader(file), smallTensors); err == nil && report.Validate() != nil {
			t.Errorf("the report %+v is invalid", report)
		}
	})
}
