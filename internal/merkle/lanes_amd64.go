//go:build !purego

package merkle

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"

	"github.com/jinhollow/jinhollow/signing"
)

const (
	blockBytes = 64
	// minLaneCount is the number of messages from which all lanes together are faster than crypto/sha256 on each.
	minLaneCount = 6
)

// The constants of FIPS 180-4, sections 5.3.3 and 4.2.2.
var initialState = [8]uint32{
	0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
}

var roundConstants = [64]uint32{
	0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
	0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
	0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
	0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
	0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
	0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
	0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
	0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
}

// laneState holds each word of the SHA-256 state for all lanes.
type laneState [8][laneCount]uint32

// hashInLanes is hashLeaves for at most laneCount messages of equal lengths, unless it reports that this CPU or they do not suit it.
func hashInLanes(leaves []signing.Hash, messages []leafInput) (isHashed bool) {
	prefixBytes, bodyBytes := 1+len(messages[0].prefix), len(messages[0].body)
	if !cpu.X86.HasAVX512F || !cpu.X86.HasAVX512BW || len(messages) < minLaneCount || bodyBytes < 2*blockBytes {
		return false
	}
	// Only the blocks that contain the prefix or the padding are copied.
	start := -prefixBytes & (blockBytes - 1)
	end := bodyBytes - (bodyBytes-start)%blockBytes
	headBytes, tailBytes := prefixBytes+start, (bodyBytes-end+9+blockBytes-1)&^(blockBytes-1)
	copies := make([]byte, len(messages)*(headBytes+tailBytes))
	var heads, middles, tails [laneCount]*byte
	var state laneState
	for lane := range laneCount {
		index := min(lane, len(messages)-1)
		message, head := messages[index], copies[index*(headBytes+tailBytes):]
		tail := head[headBytes:][:tailBytes]
		copy(head[1+copy(head[1:], message.prefix):], message.body[:start])
		tail[copy(tail, message.body[end:])] = 0x80
		binary.BigEndian.PutUint64(tail[tailBytes-8:], 8*uint64(prefixBytes+bodyBytes))
		heads[lane], middles[lane], tails[lane] = &head[0], &message.body[start], &tail[0]
		for word, value := range initialState {
			state[word][lane] = value
		}
	}
	compressLanesAVX512(&state, &heads, headBytes, &roundConstants)
	compressLanesAVX512(&state, &middles, end-start, &roundConstants)
	compressLanesAVX512(&state, &tails, tailBytes, &roundConstants)
	for lane := range messages {
		for word := range state {
			binary.BigEndian.PutUint32(leaves[lane][4*word:], state[word][lane])
		}
	}
	return true
}

// compressLanesAVX512 runs SHA-256 on byteCount bytes of each lane, a positive multiple of blockBytes.
//
//go:noescape
func compressLanesAVX512(state *laneState, lanes *[laneCount]*byte, byteCount int, constants *[64]uint32)
