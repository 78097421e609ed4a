package safetensors

import (
	"cmp"
	"encoding/base64"
	"errors"
	"io"
	"math"
	"strconv"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

// EncodeUpdate reads a pseudo-gradient as safetensors and returns its pieces. It encodes on all cores while it reads, and
// holds only the pieces in memory. The input has exactly the given tensors that have values,
// in any order, each with a floating-point dtype. Its metadata may have an UpdateMetadata.
func EncodeUpdate(reader io.Reader, tensors []genesis.Tensor, layout codec.Layout) ([][]byte, error) {
	stored, metadata, err := readHeader(reader, getHeaderLimit(tensors))
	if err != nil {
		return nil, err
	}
	stepCount, err := strconv.ParseUint(cmp.Or(metadata[stepsKey], "0"), 10, 32)
	if err != nil {
		return nil, newFormatError("metadata %q is %.40q, expected an integer from 0 to %d", stepsKey, metadata[stepsKey], uint32(math.MaxUint32))
	}
	scores, err := base64.StdEncoding.DecodeString(metadata[scoresKey])
	if maxLength := codec.ScoreKindCount * layout.ScoredCount; err != nil || len(scores) > maxLength {
		return nil, newFormatError("metadata %q is %.40q, expected the base64 of at most %d bytes", scoresKey, metadata[scoresKey], maxLength)
	}
	for _, tensor := range tensors {
		if !tensor.HasValues() && stored[tensor.Name].isFloat() {
			return nil, newFormatError("tensor %q has the kind %q, so an update must omit it", tensor.Name, tensor.Kind)
		}
	}
	ranges, err := newRangeReader(reader, stored, tensors)
	if err != nil {
		return nil, err
	}
	encoder := codec.NewEncoder(layout)
	encoder.StepCount, encoder.Scores = uint32(stepCount), scores
	forks := make([]*codec.Encoder, countDecoders(layout.GetParameterCount()))
	parallel.ForEach(len(forks), func(index int) {
		forks[index] = encoder.Fork()
		_ = ranges.consumeRanges(forks[index].EncodeRange) // The call below returns the first error.
	})
	err = ranges.consumeRanges(encoder.EncodeRange)
	if valueError, isValueError := errors.AsType[*codec.ValueError](err); isValueError {
		return nil, newFormatError("%s is %v, expected a finite value from %d to %d",
			DescribeElement(tensors, valueError.Index), valueError.Value, -codec.MaxValue, codec.MaxValue)
	}
	if err != nil {
		return nil, err
	}
	for _, fork := range forks {
		encoder.Join(fork)
	}
	return encoder.Finish()
}
