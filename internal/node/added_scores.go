package node

import (
	"bytes"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/store"
)

// formatAddedScoresName returns the file with the payload hash of the own update of round, followed by the scores that the
// node has added to it. A later round overwrites it, like its receipt.
func formatAddedScoresName(round uint64) string {
	return formatHeaderFileName(receiptDirectory, round) + ".scores"
}

func (n *Node) getCodecLayout(round uint64) codec.Layout {
	return availability.GetCodecLayout(n.chain.GetHead().GetConfig(round), round)
}

// storeAddedScores keeps the scores of pieces beyond the aggregates that gave them. A failure costs only an exact answer to a retry.
func (n *Node) storeAddedScores(header certificate.Header, pieces [][]byte) {
	scores := n.getCodecLayout(header.Round).ReadTrailer(pieces[0]).Scores
	err := n.options.FS.MkdirAll(receiptDirectory)
	if err == nil {
		err = store.WriteFileAtomic(n.options.FS, formatAddedScoresName(header.Round), header.PayloadHash[:], scores)
	}
	if err != nil {
		n.logger.Warn("store the scores of the own update", "round", header.Round, "error", err)
	}
}

// restoreAddedScores gives pieces the stored scores of the payload of header, and reports whether there are any.
func (n *Node) restoreAddedScores(header certificate.Header, pieces [][]byte) bool {
	data, _ := store.ReadFile(n.options.FS, formatAddedScoresName(header.Round)) // An unreadable file has no such prefix.
	scores, isStored := bytes.CutPrefix(data, header.PayloadHash[:])
	if !isStored {
		return false
	}
	layout := n.getCodecLayout(header.Round)
	for _, piece := range pieces {
		copy(layout.ReadTrailer(piece).Scores, scores)
	}
	return true
}
