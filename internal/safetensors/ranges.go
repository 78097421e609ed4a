package safetensors

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/genesis"
)

// maxDecoderCount is more than one reader can supply with values.
const maxDecoderCount = 16

// countDecoders returns the number of goroutines that should call consumeRanges.
func countDecoders(parameterCount int) int {
	return min(runtime.GOMAXPROCS(0), maxDecoderCount, 1+parameterCount/(2*streamValues))
}

// rangeReader cuts the data of an input into ranges of the parameter vector. Several goroutines may take turns to read one, and
// each decodes its own, which is then still in its core's cache.
type rangeReader struct {
	mutex  sync.Mutex
	reader io.Reader
	// unread holds the rest of each tensor, in the order of the input.
	unread []tensorRange
	// err is the first error of any goroutine, or io.EOF after a valid input.
	err error
}

// tensorRange is a part of one tensor's data.
type tensorRange struct {
	name string
	dataType
	// offset is the index of its first value in the parameter vector.
	offset    int
	byteCount int64
	isUsed    bool
}

// cutPrefix removes the first streamValues values from r, and returns them.
func (r *tensorRange) cutPrefix() tensorRange {
	prefix := *r
	prefix.byteCount = min(r.byteCount, int64(streamValues/8*r.bitCount))
	r.offset, r.byteCount = r.offset+streamValues, r.byteCount-prefix.byteCount
	return prefix
}

func newTensorRange(name string, info tensorInfo, offset int) tensorRange {
	return tensorRange{name, dataTypes[info.DType], offset, info.getByteCount(), info.isFloat()}
}

// newRangeReader checks that stored, the header of reader, has the given tensors.
func newRangeReader(reader io.Reader, stored fileHeader, tensors []genesis.Tensor) (*rangeReader, error) {
	indexes, err := matchTensors(stored, tensors)
	if err != nil {
		return nil, err
	}
	offsets := make([]int, len(tensors)+1)
	for index, tensor := range tensors {
		offsets[index+1] = offsets[index] + tensor.ElementCount()
	}
	ranges := &rangeReader{reader: reader}
	for _, name := range stored.listNamesByOffset() {
		whole := newTensorRange(name, stored[name], offsets[indexes[name]])
		whole.isUsed = whole.isUsed && tensors[indexes[name]].HasValues()
		ranges.unread = append(ranges.unread, whole)
	}
	return ranges, nil
}

// consumeRanges passes ranges to consume until the input has ended, or any goroutine has had an error, which it returns.
func (r *rangeReader) consumeRanges(consume func(offset int, values []float32) error) error {
	var decoder tensorDecoder
	for consumeError := error(nil); ; {
		current, err := r.readNext(&decoder, consumeError)
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		} else if current.isUsed {
			consumeError = decoder.decodeRange(current, consume)
		}
	}
}

// readNext takes the error with which the caller's previous range was consumed.
func (r *rangeReader) readNext(decoder *tensorDecoder, consumeError error) (current tensorRange, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil || r.err == io.EOF {
		r.err = cmp.Or(consumeError, r.err)
	}
	switch {
	case r.err != nil:
	case len(r.unread) == 0:
		if _, r.err = io.ReadFull(r.reader, make([]byte, 1)); r.err == nil {
			r.err = newFormatError("input continues after the last tensor")
		}
	default:
		if current = r.unread[0].cutPrefix(); r.unread[0].byteCount == 0 {
			r.unread = r.unread[1:]
		}
		r.err = decoder.readRange(r.reader, current)
	}
	return current, r.err
}

// tensorDecoder holds the buffers of one range.
type tensorDecoder struct {
	encoded []byte
	// values fits the level 1 cache.
	values [streamValues / 32]float32
}

func (d *tensorDecoder) readRange(reader io.Reader, current tensorRange) error {
	d.encoded = slices.Grow(d.encoded[:0], int(current.byteCount))[:current.byteCount]
	return readPart(reader, d.encoded, fmt.Sprintf("tensor %.200q", current.name))
}

// decodeRange passes the values of the range that was read last to consume, in parts.
func (d *tensorDecoder) decodeRange(current tensorRange, consume func(offset int, values []float32) error) error {
	for encoded := range slices.Chunk(d.encoded, len(d.values)/8*current.bitCount) {
		values := d.values[:8*len(encoded)/current.bitCount]
		current.decode(encoded, values)
		if err := consume(current.offset, values); err != nil {
			return err
		}
		current.offset += len(values)
	}
	return nil
}

// readTensor reads the data of a floating-point tensor, and passes its values to consume in ranges.
func (d *tensorDecoder) readTensor(reader io.Reader, name string, info tensorInfo, consume func(start int, values []float32) error) (err error) {
	for rest := newTensorRange(name, info, 0); rest.byteCount > 0 && err == nil; {
		current := rest.cutPrefix()
		if err = d.readRange(reader, current); err == nil {
			err = d.decodeRange(current, consume)
		}
	}
	return err
}
