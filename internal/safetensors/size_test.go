package safetensors

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
)

func TestSparseModelAboveTheLimitIsRefusedByItsHeader(t *testing.T) {
	tensors := []genesis.Tensor{{Name: "a", Shape: []int{genesis.MaxParameters}}, {Name: "b", Shape: []int{1}}}
	if err := (genesis.Model{Tensors: tensors[:1]}).Validate(); err != nil {
		t.Errorf("a model at the limit is refused: %v", err)
	}
	path, header := filepath.Join(t.TempDir(), "model.safetensors"), EncodeHeader(tensors, UpdateMetadata{})
	if err := errors.Join(os.WriteFile(path, header, 0o600), os.Truncate(path, int64(len(header))+4*(genesis.MaxParameters+1))); err != nil {
		t.Fatal(err)
	}
	_, err := OpenFiles(path)
	if err == nil || errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "1099511627777 parameters, and a network carries at most 1099511627776") {
		t.Errorf("the error is %v, expected one that names the count and the limit", err)
	}
}
