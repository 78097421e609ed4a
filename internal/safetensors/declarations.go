package safetensors

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// These metadata entries are JSON objects whose keys are tensor names. An alias or a local tensor need not have data in the file.
const (
	// kindsKey gives the genesis.TensorKind of each tensor that is not trained.
	kindsKey = "jinhollow_kinds"
	// aliasesKey gives the target of each alias.
	aliasesKey = "jinhollow_aliases"
)

// declarations holds, by name, the tensors that are not trained. It ignores their shapes.
type declarations map[string]genesis.Tensor

func decodeDeclarations(metadata map[string]string) (declarations, error) {
	var kinds, targets map[string]string
	for key, target := range map[string]*map[string]string{kindsKey: &kinds, aliasesKey: &targets} {
		if err := json.Unmarshal([]byte(cmp.Or(metadata[key], "{}")), target); err != nil {
			return nil, newFormatError("metadata %s: %.300v", key, err)
		}
	}
	declared := declarations{}
	for name, kind := range kinds {
		declared[name] = genesis.Tensor{Name: name, Kind: genesis.TensorKind(kind)}
	}
	for name, target := range targets {
		declared[name] = genesis.Tensor{Name: name, Kind: genesis.Alias, Target: target}
	}
	return declared, nil
}

func (d declarations) addToMetadata(metadata map[string]string) {
	kinds, targets := map[string]string{}, map[string]string{}
	for name, tensor := range d {
		if tensor.Kind != genesis.Trained {
			kinds[name] = string(tensor.Kind)
		}
		if tensor.Kind == genesis.Alias {
			targets[name] = tensor.Target
		}
	}
	for key, values := range map[string]map[string]string{kindsKey: kinds, aliasesKey: targets} {
		if len(values) > 0 {
			metadata[key] = string(marshalJSON(values))
		}
	}
}

// HasTensor reports whether the files store or declare a tensor.
func (f *Files) HasTensor(name string) bool {
	_, isStored := f.tensors[name]
	return isStored || !f.declared[name].HasValues()
}

// DeclareLocal makes a tensor local. The files need not store it.
func (f *Files) DeclareLocal(name string) {
	f.declared[name] = genesis.Tensor{Name: name, Kind: genesis.Local}
}

// DeclareAlias makes name an alias of target, or of that one's target. If the files store name, it must have the same content.
func (f *Files) DeclareAlias(name, target string) error {
	if target = cmp.Or(f.declared[target].Target, target); f.declared[name].Target == target {
		return nil
	}
	original, found := f.selectTrained()[target]
	if !found {
		return fmt.Errorf("the target %.200q of alias %.200q is not a tensor of the model", target, name)
	}
	if name == target { // The two names are tied in the other direction.
		return nil
	}
	if stored, isStored := f.tensors[name]; isStored {
		content, err := stored.hashContent()
		expected, originalError := original.hashContent()
		if err := cmp.Or(err, originalError); err != nil {
			return err
		} else if content != expected {
			return fmt.Errorf("tensor %.200q cannot be an alias of %.200q, because their dtypes, shapes or values differ", name, target)
		}
	}
	f.setAlias(name, target)
	return nil
}

func (f *Files) setAlias(name, target string) {
	for other, tensor := range f.declared {
		if tensor.Target == name {
			f.declared[other] = genesis.Tensor{Name: other, Kind: genesis.Alias, Target: target}
		}
	}
	f.declared[name] = genesis.Tensor{Name: name, Kind: genesis.Alias, Target: target}
}

// TieCopies makes an alias of each tensor that isTied selects, if a selected tensor with a later name has the same
// dtype, shape and bytes, unless exempt has its values. The last name is the target, because the PyTorch client loads that
// one if a network has both.
func (f *Files) TieCopies(isTied func(name string, shape []int) bool, exempt []genesis.Tensor) error {
	tensors := f.selectTrained()
	maps.DeleteFunc(tensors, func(name string, tensor fileTensor) bool { return !isTied(name, tensor.Shape) })
	if len(tensors) < 2 {
		return nil
	}
	namesByContent := map[string]string{}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(tensors))) {
		content, err := tensors[name].hashContent()
		if err != nil {
			return err
		}
		if target, found := namesByContent[content]; !found {
			namesByContent[content] = name
		} else if !slices.ContainsFunc(exempt, func(other genesis.Tensor) bool { return other.Name == name && other.HasValues() }) {
			f.setAlias(name, target)
		}
	}
	return nil
}

// hashContent returns a digest of the dtype, the shape and the bytes.
func (t fileTensor) hashContent() (string, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, t.newReader())
	return fmt.Sprint(t.DType, t.Shape, hash.Sum(nil)), err
}
