package merkle

import "github.com/jinhollow/jinhollow/signing"

// laneCount is the number of messages that hashLeaves hashes side by side, if the CPU has AVX-512.
const laneCount = 16

// leafInput is the input of a leaf hash: prefix, then body.
type leafInput struct{ prefix, body []byte }

// hashLeaves sets each of leaves to HashLeaf of its message. It is about three times as fast for laneCount messages whose
// prefixes and bodies have equal lengths (journal/node-cpu-time.md).
func hashLeaves(leaves []signing.Hash, messages []leafInput) {
	for len(messages) > 0 {
		count := 1
		for count < min(len(messages), laneCount) && len(messages[count].prefix) == len(messages[0].prefix) && len(messages[count].body) == len(messages[0].body) {
			count++
		}
		if !hashInLanes(leaves, messages[:count]) {
			for index, message := range messages[:count] {
				leaves[index] = HashLeaf(message.prefix, message.body)
			}
		}
		leaves, messages = leaves[count:], messages[count:]
	}
}
