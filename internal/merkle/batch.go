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

// minSliceBytes keeps HashSliced from costing more than it gains on a CPU without AVX-512.
const minSliceBytes = 1024

// HashSliced hashes one long body at the speed of HashLeaves. It cuts BatchSize slices of equal length from the start of body,
// and returns HashLeaf(prefix, the HashLeaf of each slice, the rest). A body that is too short for that is all rest. So the
// length of body must follow from the context.
func HashSliced(prefix, body []byte) signing.Hash {
	sliceBytes := len(body) / BatchSize
	if sliceBytes < minSliceBytes {
		return HashLeaf(prefix, body)
	}
	var messages [BatchSize]Message
	for index := range messages {
		messages[index].Body, body = body[:sliceBytes], body[sliceBytes:]
	}
	var leaves [BatchSize]signing.Hash
	HashLeaves(leaves[:], messages[:])
	encoded := make([]byte, 0, len(leaves)*len(leaves[0]))
	for _, leaf := range leaves {
		encoded = append(encoded, leaf[:]...)
	}
	return HashLeaf(prefix, encoded, body)
}
