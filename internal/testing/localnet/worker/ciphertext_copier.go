package worker

import (
	"os"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/update"
)

const (
	ciphertextSuffix       = ".sealed"
	ciphertextPollInterval = 20 * time.Millisecond
)

// applyKeyStream encrypts or decrypts pieces with this lab's seal key of round.
func (w *worker) applyKeyStream(round uint64, pieces [][]byte) [][]byte {
	origin := update.Origin{NetworkID: w.genesis.NetworkID, Round: round, Participant: genesis.Participant(w.Node)}
	cipher := update.NewCipher(origin, update.DeriveSealKey(w.key, origin.NetworkID, round))
	result := make([][]byte, len(pieces))
	for stripe, piece := range pieces {
		result[stripe] = make([]byte, len(piece))
		cipher.XORKeyStream(result[stripe], piece, stripe, 0)
	}
	return result
}

// copyCiphertext returns the pieces whose ciphertext equals a victim's of this round. It returns own, which is
// a copy of the round before, in even rounds and if the victim has not published a quarter of a period before the deadline.
func (w *worker) copyCiphertext(round uint64, spec *scenario.Adversary, own [][]byte) [][]byte {
	victims, size := w.listObservedLabs(spec), len(slices.Concat(own...))
	for round%2 == 1 {
		if data, _ := os.ReadFile(w.getObservationPath(round, victims[w.Node%len(victims)]) + ciphertextSuffix); len(data) == size {
			return w.applyKeyStream(round, splitPieces(availability.GetCodecLayout(w.genesis, round), data))
		}
		if status := w.node.Load().GetStatus(); status.Round != round || status.TimeToDeadline < w.genesis.Settings.Period()/4 {
			break
		}
		time.Sleep(ciphertextPollInterval)
	}
	return own
}
