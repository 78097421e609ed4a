package chunkstore

import "github.com/jinhollow/jinhollow/genesis"

// ReceiveChunks is ReceiveMessage without the byte count.
func (s *Store) ReceiveChunks(peer genesis.Participant, message []byte) error {
	_, err := s.ReceiveMessage(peer, message)
	return err
}
