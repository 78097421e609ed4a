package node

import (
	"errors"
	"io/fs"

	"github.com/jinhollow/jinhollow/internal/store"
)

const measurementsFileName = "links.json"

func (s *storage) LoadMeasurements() ([]byte, error) {
	data, err := store.ReadFile(s.node.options.FS, measurementsFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

func (s *storage) SaveMeasurements(data []byte) error {
	return store.WriteFileAtomic(s.node.options.FS, measurementsFileName, data)
}
