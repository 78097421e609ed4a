package node

import (
	"errors"
	"io/fs"

	"github.com/jinhollow/jinhollow/internal/store"
)

const measurementsFileName = "links.json"

// timerFileName holds the time that was last left to a full node's deadline.
const timerFileName = "timer"

func (s *storage) LoadMeasurements() ([]byte, error) { return s.readOptionalFile(measurementsFileName) }

func (s *storage) LoadTimer() ([]byte, error) { return s.readOptionalFile(timerFileName) }

func (s *storage) SaveTimer(data []byte) error {
	return store.WriteFileAtomic(s.node.options.FS, timerFileName, data)
}

func (s *storage) readOptionalFile(name string) ([]byte, error) {
	data, err := store.ReadFile(s.node.options.FS, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

func (s *storage) SaveMeasurements(data []byte) error {
	return store.WriteFileAtomic(s.node.options.FS, measurementsFileName, data)
}
