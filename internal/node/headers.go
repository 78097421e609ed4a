package node

import (
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/wire"
)

// A header file is a version byte followed by headers of one round. A later round overwrites it.
const (
	// headerDirectory holds all headers that a full node saw, so that a second one is evidence after a long partition.
	headerDirectory = "headers"
	// receiptDirectory holds the own headers, so that a late retry of an update gets the first answer.
	receiptDirectory  = "published"
	headerFileVersion = 1
	headerFileRounds  = 1024
)

func formatHeaderFileName(directory string, round uint64) string {
	return fmt.Sprintf("%s/%d", directory, round%headerFileRounds)
}

func writeHeaderFile(fileSystem store.FS, directory string, headers []certificate.Header) error {
	data := []byte{headerFileVersion}
	for _, header := range headers {
		data = header.Append(data)
	}
	if err := fileSystem.MkdirAll(directory); err != nil {
		return err
	}
	return store.WriteFileAtomic(fileSystem, formatHeaderFileName(directory, headers[0].Round), data)
}

// readHeaderFile returns the headers of round that can be read. It does not verify them.
func readHeaderFile(fileSystem store.FS, directory string, round uint64) (headers []certificate.Header) {
	data, _ := store.ReadFile(fileSystem, formatHeaderFileName(directory, round))
	reader := wire.NewReader(data)
	for reader.Version(headerFileVersion); reader.Remaining() > 0 && reader.Err() == nil; {
		if header := certificate.ReadHeader(reader); reader.Err() == nil && header.Round == round {
			headers = append(headers, header)
		}
	}
	return headers
}
