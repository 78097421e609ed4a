package safetensors

import (
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// OmitCopies adds to Untrained each tensor that isTied selects, if a selected tensor with a later name has the same
// dtype, shape and bytes, unless it is in exempt. The last name is the original, because the PyTorch client loads that
// one if a network has both.
func (f *Files) OmitCopies(isTied func(name string, shape []int) bool, exempt []genesis.Tensor) error {
	tensors := f.selectTrained()
	maps.DeleteFunc(tensors, func(name string, tensor fileTensor) bool { return !isTied(name, tensor.Shape) })
	if len(tensors) < 2 {
		return nil
	}
	namesByContent := map[string]string{}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(tensors))) {
		tensor, hash := tensors[name], sha256.New()
		if _, err := io.Copy(hash, tensor.newReader()); err != nil {
			return fmt.Errorf("read tensor %.200q: %w", name, err)
		}
		content := fmt.Sprint(tensor.DType, tensor.Shape, hash.Sum(nil))
		if original, found := namesByContent[content]; !found {
			namesByContent[content] = name
		} else if !slices.ContainsFunc(exempt, func(other genesis.Tensor) bool { return other.Name == name }) {
			f.originals[name] = original
			f.Untrained = append(f.Untrained, UntrainedTensor{name, fmt.Sprintf("is tied to %q", original)})
		}
	}
	return nil
}
