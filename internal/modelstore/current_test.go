package modelstore

import (
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
)

func TestWriterCopiesOnlyWhileAReaderIsActive(t *testing.T) {
	state, err := model.NewState(genesis.ProtocolVersion, []genesis.Tensor{{Shape: []int{64}}}, make([]float32, 64))
	if err != nil {
		t.Fatal(err)
	}
	var current Current
	current.Put(3, state)
	if other, _ := current.Acquire(2); other != nil {
		t.Error("Acquire returns the model of another round")
	}
	read, release := current.Acquire(3)
	copied := current.Take()
	if read != state || copied == state || copied.Hash() != state.Hash() {
		t.Error("the writer shares the state of an active reader")
	}
	release()
	current.Put(4, copied)
	_, release = current.Acquire(4)
	release()
	if current.Take() != copied || current.Take() != nil {
		t.Error("the writer does not get the state itself, once, without a reader")
	}
}
