package merkle

import "github.com/jinhollow/jinhollow/signing"

// BatchSize is the number of messages that HashLeaves hashes side by side, if the CPU has AVX-512.
const BatchSize = 16

// Message is the input of a leaf hash: Prefix, then Body.
type Message struct{ Prefix, Body []byte }

// HashLeaves sets each of leaves to HashLeaf of its message. It is about three times as fast for BatchSize messages whose
// prefixes and bodies have equal lengths (journal/hash-lanes.md).
func HashLeaves(leaves []signing.Hash, messages []Message) {
	for len(messages) > 0 {
		count := 1
		for count < min(len(messages), BatchSize) && len(messages[count].Prefix) == len(messages[0].Prefix) && len(messages[count].Body) == len(messages[0].Body) {
			count++
		}
		if !hashInLanes(leaves, messages[:count]) {
			for index, message := range messages[:count] {
				leaves[index] = HashLeaf(message.Prefix, message.Body)
			}
		}
		leaves, messages = leaves[count:], messages[count:]
	}
}
