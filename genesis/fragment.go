package genesis

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// MaxFragmentCount bounds Settings.FragmentCount.
	MaxFragmentCount = 256
	// MaxFragmentParameters bounds the size of a fragment.
	MaxFragmentParameters = 1 << 33

	// minTensorsPerFragment sets the size above which a tensor is split. The fragments differ by about that size at most.
	minTensorsPerFragment = 32
)

// TensorSlice locates the rows that a fragment has of one tensor. A scalar has one row.
type TensorSlice struct {
	// TensorIndex is the index in Model.Tensors.
	TensorIndex        int
	FirstRow, RowCount int
	// Start is the index of the first value in the model's parameter vector.
	Start int
}

// Fragment is the part of the model that one round carries. It has its own parameter vector, checkpoint and hash.
type Fragment struct {
	// Tensors have the names and kinds of the model's, in the same order, and the shapes of their slices.
	Tensors []Tensor
	// Slices has one element for each of Tensors.
	Slices []TensorSlice
}

// ParameterCount returns the length of the fragment's parameter vector.
func (f Fragment) ParameterCount() int { return Model{Tensors: f.Tensors}.ParameterCount() }

// RowCount returns the first dimension of a tensor that has values, or 1 for a scalar.
func (t Tensor) RowCount() int {
	if len(t.Shape) == 0 || !t.HasValues() {
		return t.ElementCount()
	}
	return t.Shape[0]
}

// Partition cuts m into fragmentCount fragments of nearly equal size, each with at most one slice of a tensor.
// Aliases and local tensors are in none, unless fragmentCount is 1. The cost is O(n log n) for n tensors.
func (m Model) Partition(fragmentCount int) []Fragment {
	rowCounts := m.assignRows(fragmentCount)
	fragments, start := make([]Fragment, fragmentCount), 0
	for index, tensor := range m.Tensors {
		firstRow := 0
		for _, part := range rowCounts[index] {
			sliced, fragment := tensor, &fragments[part.fragmentIndex]
			if part.rowCount != tensor.RowCount() {
				sliced.Shape = append([]int{part.rowCount}, tensor.Shape[1:]...)
			}
			fragment.Tensors = append(fragment.Tensors, sliced)
			fragment.Slices = append(fragment.Slices, TensorSlice{TensorIndex: index, FirstRow: firstRow, RowCount: part.rowCount, Start: start})
			firstRow, start = firstRow+part.rowCount, start+sliced.ElementCount()
		}
	}
	return fragments
}

// tensorPart is a number of consecutive rows in one fragment.
type tensorPart struct{ fragmentIndex, rowCount int }

// assignRows returns the parts of each tensor, in the order of its rows. Frozen tensors cost memory but no traffic,
// so they are balanced apart from the others.
func (m Model) assignRows(fragmentCount int) [][]tensorPart {
	parts := make([][]tensorPart, len(m.Tensors))
	var frozen, updated []int
	for index, tensor := range m.Tensors {
		switch {
		case fragmentCount == 1:
			parts[index] = []tensorPart{{0, tensor.RowCount()}}
		case tensor.Kind == Frozen:
			frozen = append(frozen, index)
		case tensor.HasValues():
			updated = append(updated, index)
		}
	}
	m.assignGroup(frozen, fragmentCount, parts)
	m.assignGroup(updated, fragmentCount, parts)
	return parts
}

// assignGroup sets the parts of the tensors with the given indexes, from the largest to the smallest. Every fragment gets the
// same number of rows of a large tensor. Each remaining row, and each small tensor, goes to the first of the smallest fragments.
func (m Model) assignGroup(indexes []int, fragmentCount int, parts [][]tensorPart) {
	groupSize, sizes := 0, make([]int, fragmentCount)
	for _, index := range indexes {
		groupSize += m.Tensors[index].ElementCount()
	}
	growSmallest := func(elementCount int) int {
		smallest := slices.Index(sizes, slices.Min(sizes))
		sizes[smallest] += elementCount
		return smallest
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(m.Tensors[b].ElementCount(), m.Tensors[a].ElementCount()) })
	for rank, index := range indexes {
		elementCount, rowCount := m.Tensors[index].ElementCount(), m.Tensors[index].RowCount()
		if elementCount*minTensorsPerFragment*fragmentCount <= groupSize {
			parts[index] = []tensorPart{{growSmallest(elementCount), rowCount}}
			continue
		}
		// The equal rows do not change which fragment is the smallest, so sizes omits them.
		rowCounts := slices.Repeat([]int{rowCount / fragmentCount}, fragmentCount)
		for range rowCount % fragmentCount {
			rowCounts[growSmallest(elementCount/rowCount)]++
		}
		// Each tensor starts at another fragment, so that a trainer which shards by rows has a fragment on all of its ranks.
		for offset := range fragmentCount {
			if fragmentIndex := (rank + offset) % fragmentCount; rowCounts[fragmentIndex] > 0 {
				parts[index] = append(parts[index], tensorPart{fragmentIndex, rowCounts[fragmentIndex]})
			}
		}
	}
}

// CheckFragments returns an error if m cannot be cut into fragmentCount fragments, which is within its range.
func (m Model) CheckFragments(fragmentCount int) error {
	for index, fragment := range m.Partition(fragmentCount) {
		if count := fragment.ParameterCount(); count > MaxFragmentParameters {
			return fmt.Errorf("fragment %d of %d has %d parameters, expected at most %d; raise fragment_count", index, fragmentCount, count, int64(MaxFragmentParameters))
		}
		if fragmentCount > 1 && !slices.ContainsFunc(fragment.Tensors, func(tensor Tensor) bool { return tensor.Kind == Trained }) {
			return fmt.Errorf("fragment %d of %d has no trained values; lower fragment_count", index, fragmentCount)
		}
	}
	return nil
}

// FragmentIndex returns the index of the fragment that round carries.
func (c *Config) FragmentIndex(round uint64) int {
	return int(round % uint64(c.Settings.GetFragmentCount()))
}

// Fragments returns the partition of the model. No amendment changes it.
func (c *Config) Fragments() []Fragment { return c.Model.Partition(c.Settings.GetFragmentCount()) }

// Fragment returns the fragment that round carries.
func (c *Config) Fragment(round uint64) Fragment { return c.Fragments()[c.FragmentIndex(round)] }
