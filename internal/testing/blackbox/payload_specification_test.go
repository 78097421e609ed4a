package blackbox

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// updateID determines an update's values. The variants of one lab and round conflict.
type updateID struct{ lab, round, variant int }

// oversizedVariant has 64 times the norm of the others, so that the aggregate clips it.
const oversizedVariant = 2

const scoreKindCount = 4

type block struct {
	code   int
	levels [64]int64
	// clippedScale is set by the aggregate.
	clippedScale int64
}

func decodeScale(code int) int64 { return int64(min(code, 1)*(8+code%8)) << (code / 8) }

func (b block) sumSquares() (sum int64) {
	for _, level := range b.levels {
		sum += level * level
	}
	return sum
}

// generateBlocks returns an update in its encoded form. Level 0 of each block is 7.
func (id updateID) generateBlocks() []block {
	random := rand.New(rand.NewPCG(uint64(id.lab<<8|id.variant), uint64(id.round)))
	blocks := make([]block, *blockCount)
	for index := range blocks {
		blocks[index].code = 128 + random.IntN(8) + 48*(id.variant/oversizedVariant)
		for offset := range 64 {
			blocks[index].levels[offset] = 2*random.Int64N(8) - 7
		}
		blocks[index].levels[0] = 7
	}
	return blocks
}

// encodeBody returns the PUT body that the encoder turns into generateBlocks.
func (id updateID) encodeBody() []byte {
	var values []float32
	for _, b := range id.generateBlocks() {
		b.levels[0] = 8 // The encoder's scale is an eighth of the largest magnitude.
		for _, level := range b.levels {
			values = append(values, float32(level*decodeScale(b.code))/(1<<31))
		}
	}
	return encodeSafetensors(values, encodeScores(id.lab))
}

// encodeScores returns only a lab's score of itself, which is ignored. Without any score the node would add its own.
func encodeScores(lab int) []byte { return append(make([]byte, scoreKindCount*lab), 128) }

func encodeSafetensors(values []float32, scores []byte) []byte {
	header := fmt.Sprintf(`{"__metadata__":{"scores":%q},"weight":{"dtype":"F32","shape":[%d],"data_offsets":[0,%d]}}`,
		base64.StdEncoding.EncodeToString(scores), len(values), 4*len(values))
	return encodeFields(binary.LittleEndian, uint64(len(header)), header, values)
}

func (b block) computeRoot() int64 { return int64(math.Sqrt(float64(b.sumSquares() << 16))) }

func computeKey(value int64) int64 {
	if value == 0 {
		return 0
	}
	length := bits.Len64(uint64(value))
	return int64(128*(length-1)) + value<<8>>length
}

func (b block) computeKey() int64 { return computeKey(decodeScale(b.code) * b.computeRoot()) }

func (b block) encodePlanes() (planes [3]uint64) {
	for offset, level := range b.levels {
		for plane := range planes {
			planes[plane] |= uint64((level+7)/2>>plane&1) << offset
		}
	}
	return planes
}

type piece struct {
	blocks             []block
	typicalKey, key    int64
	valueProof, scores []byte
	// reduction is set by the aggregate.
	reduction int64
}

// findTypicalKey returns the median block key, each weighted by the norm that it stands for.
func findTypicalKey(blocks []block) int64 {
	decodeKey := func(key int64) int64 { return (128 + key%128) << (key / 128) }
	var keys []int64
	var total, sum int64
	for _, b := range blocks {
		keys, total = append(keys, b.computeKey()), total+decodeKey(b.computeKey())
	}
	slices.Sort(keys)
	return keys[slices.IndexFunc(keys, func(key int64) bool {
		sum += decodeKey(key)
		return 2*sum >= total
	})]
}

func (id updateID) generatePieces(stripeCount int) []piece {
	blocks, pieces := id.generateBlocks(), make([]piece, stripeCount)
	typicalKey := findTypicalKey(blocks)
	for stripe := range pieces {
		p, sum := &pieces[stripe], new(big.Int)
		for index := stripe; index < len(blocks); index += stripeCount {
			scale := decodeScale(blocks[index].code)
			sum.Add(sum, new(big.Int).Mul(big.NewInt(scale*scale), big.NewInt(blocks[index].sumSquares())))
			p.blocks = append(p.blocks, blocks[index])
		}
		p.scores = encodeScores(id.lab)
		p.typicalKey, p.key = typicalKey, computeKey(256*sum.Sqrt(sum).Int64())
	}
	addValueProofs(pieces)
	return pieces
}

// addValueProofs assumes that every piece has blocks, and that none is zero.
func addValueProofs(pieces []piece) {
	nodes := slices.Repeat([]hexBytes{zeroHash[:16]}, 1<<bits.Len(uint(len(pieces)-1)))
	for stripe, p := range pieces {
		nodes[stripe] = hashFields("\x00", encodeFields(binary.LittleEndian, p.sumProducts(stripe, len(pieces))))[:16]
	}
	for level := 0; len(nodes) > 1; level++ {
		for stripe := range pieces {
			pieces[stripe].valueProof = append(pieces[stripe].valueProof, nodes[stripe>>level^1]...)
		}
		for index := range len(nodes) / 2 {
			children := nodes[2*index] + nodes[2*index+1]
			if nodes[index] = children[:16]; children != zeroHash {
				nodes[index] = hashFields("\x01", children)[:16]
			}
		}
		nodes = nodes[:len(nodes)/2]
	}
}

// encodeTrailer has a step count of 0, as encodeBody reports none.
func (p piece) encodeTrailer(memberCount int) []byte {
	return encodeFields(binary.LittleEndian, p.scores, make([]byte, scoreKindCount*memberCount-len(p.scores)), uint32(0), uint16(p.typicalKey), uint16(p.key))
}

func (p piece) encodePlaintext(memberCount int) []byte {
	data := make([]byte, (len(p.blocks)+7)/8*200)
	for index, b := range p.blocks {
		group := data[index/8*200:]
		group[index%8] = byte(b.code)
		for plane, word := range b.encodePlanes() {
			binary.LittleEndian.PutUint64(group[8+64*plane+index%8*8:], word)
		}
	}
	return encodeFields(binary.LittleEndian, data, p.valueProof, p.encodeTrailer(memberCount))
}

// sumProducts returns the sums of the folded products, which is the fingerprint term, of their high halves and of their low halves.
func (p piece) sumProducts(stripe, stripeCount int) (sums [3]uint64) {
	foldProduct := func(first, second uint64) uint64 {
		high, low := bits.Mul64(first, second)
		return high ^ low
	}
	for index, b := range p.blocks {
		planes, position := b.encodePlanes(), uint64((index*stripeCount+stripe)<<8|b.code)
		high, low := bits.Mul64(
			foldProduct(planes[0]^0xa0761d6478bd642f, planes[1]^0xe7037ed1a0b428db),
			foldProduct(planes[2]^0x8ebc6af09c88c6e3, position^0x589965cc75374cc3))
		sums = [3]uint64{sums[0] + (high ^ low), sums[1] + high, sums[2] + low}
	}
	return sums
}

// sumNode is a hash whose last 6 bytes are replaced by a sum of fingerprint terms.
type sumNode struct {
	hash hexBytes
	sum  uint64
}

func newSumNode(sum uint64, fields ...any) sumNode {
	return sumNode{hashFields(fields...)[:26] + hexBytes(binary.LittleEndian.AppendUint64(nil, sum)[:6]), sum}
}

func (c config) encodeOriginMessage(id updateID, domain string, fields ...any) []byte {
	return c.encodeMessage(domain, append([]any{uint64(id.round), uint32(id.lab)}, fields...)...)
}

func (c config) deriveSealKey(round int, key ed25519.PrivateKey) hexBytes {
	return hashFields(key.Seed(), c.encodeMessage("seal-key", uint64(round)))
}

func (c config) encryptPiece(id updateID, sealKey hexBytes, stripe int, p piece) []byte {
	data := p.encodePlaintext(len(c.Members))
	blockCipher, _ := aes.NewCipher([]byte(hashFields(c.encodeOriginMessage(id, "seal-cipher", sealKey))))
	cipher.NewCTR(blockCipher, encodeFields(binary.BigEndian, uint64(stripe), uint64(0))).XORKeyStream(data, data)
	return data
}

// computePayloadHash seals the update with its lab's private key.
func (c config) computePayloadHash(id updateID, key ed25519.PrivateKey) hexBytes {
	sealKey := c.deriveSealKey(id.round, key)
	pieces := id.generatePieces(c.Settings.Stripes)
	largestSize := len(pieces[0].encodePlaintext(len(c.Members)))
	chunkCount := min((largestSize+32767)/32768, 64/len(pieces))
	segmentCount := chunkCount * ((largestSize + 262144*chunkCount - 1) / (262144 * chunkCount))
	segmentSize := (largestSize + segmentCount - 1) / segmentCount
	var nodes []sumNode
	for stripe, p := range pieces {
		data, term := c.encryptPiece(id, sealKey, stripe, p), p.sumProducts(stripe, len(pieces))[0]
		for range segmentCount {
			size := min(segmentSize, len(data))
			nodes = append(nodes, newSumNode(term, "\x00", c.encodeOriginMessage(id, "sealed-segment", uint32(len(nodes)), data[:size])))
			data, term = data[size:], 0
		}
	}
	for bits.OnesCount(uint(len(nodes))) > 1 {
		nodes = append(nodes, sumNode{hash: zeroHash})
	}
	for len(nodes) > 1 {
		nodes = append(nodes[2:], newSumNode(nodes[0].sum+nodes[1].sum, "\x01", nodes[0].hash, nodes[1].hash))
	}
	commitment := hashFields(c.encodeOriginMessage(id, "seal", sealKey))
	return newSumNode(nodes[0].sum, c.encodeOriginMessage(id, "payload", nodes[0].hash, commitment)).hash
}
