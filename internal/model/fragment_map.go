package model

import (
	"io"
	"slices"
	"sort"

	"github.com/jinhollow/jinhollow/genesis"
)

// fragmentMap locates the values of the whole model's checkpoint in those of its fragments. All have format version 2.
type fragmentMap struct {
	// spans cover the parameter vector in ascending order.
	spans          []fragmentSpan
	parameterCount int
	// parameterCounts has the length of each fragment's parameter vector.
	parameterCounts []int
}

// fragmentSpan is a range of the parameter vector that is contiguous in one fragment, where it begins at fragmentStart.
type fragmentSpan struct{ start, end, fragment, fragmentStart int }

func newFragmentMap(fragments []genesis.Fragment) fragmentMap {
	m := fragmentMap{parameterCounts: make([]int, len(fragments))}
	for index, fragment := range fragments {
		for tensor, slice := range fragment.Slices {
			if count := fragment.Tensors[tensor].ElementCount(); count > 0 {
				m.spans = append(m.spans, fragmentSpan{slice.Start, slice.Start + count, index, m.parameterCounts[index]})
				m.parameterCounts[index] += count
				m.parameterCount += count
			}
		}
	}
	slices.SortFunc(m.spans, func(a, b fragmentSpan) int { return a.start - b.start })
	return m
}

// forEachRange divides data, the bytes at offset after the header of the whole checkpoint, into ranges of the fragments' checkpoints.
func (m fragmentMap) forEachRange(data []byte, offset int64, visit func(fragment int, data []byte, offset int64) error) error {
	for position, sectionBytes := int(offset), 4*m.parameterCount; len(data) > 0; {
		vector, start := position/sectionBytes, position%sectionBytes
		span := m.spans[sort.Search(len(m.spans), func(index int) bool { return 4*m.spans[index].end > start })]
		count := min(len(data), 4*span.end-start)
		target := checkpointHeaderSize + 4*(vector*m.parameterCounts[span.fragment]+span.fragmentStart-span.start) + start
		if err := visit(span.fragment, data[:count], int64(target)); err != nil {
			return err
		}
		data, position = data[count:], position+count
	}
	return nil
}

// JoinFragments returns the checkpoint of the whole model, as if it had one fragment, from the checkpoints of its fragments.
func JoinFragments(fragments []genesis.Fragment, checkpoints []*io.SectionReader) *io.SectionReader {
	if len(fragments) == 1 {
		return checkpoints[0]
	}
	values := joinedValues{newFragmentMap(fragments), checkpoints}
	return prependBytes(makeCheckpointHeader(2, values.parameterCount), io.NewSectionReader(values, 0, 8*int64(values.parameterCount)))
}

// joinedValues is the whole checkpoint without its header. A read must end within it.
type joinedValues struct {
	fragmentMap
	checkpoints []*io.SectionReader
}

func (j joinedValues) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = j.forEachRange(buffer, offset, func(fragment int, data []byte, offset int64) error {
		err := readFullAt(j.checkpoints[fragment], data, offset)
		if err == nil {
			count += len(data)
		}
		return err
	})
	return count, err
}

// prependBytes returns the concatenation of prefix and rest.
func prependBytes(prefix []byte, rest *io.SectionReader) *io.SectionReader {
	return io.NewSectionReader(prefixedReader{prefix, rest}, 0, int64(len(prefix))+rest.Size())
}

type prefixedReader struct {
	prefix []byte
	rest   io.ReaderAt
}

func (r prefixedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	prefixSize := int64(len(r.prefix))
	count := copy(buffer, r.prefix[min(offset, prefixSize):])
	restCount, err := r.rest.ReadAt(buffer[count:], max(offset-prefixSize, 0))
	return count + restCount, err
}
