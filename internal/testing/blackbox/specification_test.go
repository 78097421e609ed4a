package blackbox

// This file implements docs/protocol.md from its text, with none of the product's code.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/pelletier/go-toml/v2"
)

// hexBytes holds raw bytes whose text form is hex.
type hexBytes string

func (h *hexBytes) UnmarshalText(text []byte) error {
	data, err := hex.DecodeString(string(text))
	*h = hexBytes(data)
	return err
}

func (h hexBytes) String() string { return hex.EncodeToString([]byte(h)) }

// encodeFields concatenates strings and fixed-size integers.
func encodeFields(order binary.ByteOrder, fields ...any) (data []byte) {
	for _, field := range fields {
		switch field := field.(type) {
		case string:
			data = append(data, field...)
		case hexBytes:
			data = append(data, field...)
		default:
			var err error
			if data, err = binary.Append(data, order, field); err != nil {
				panic(err)
			}
		}
	}
	return data
}

func hashFields(fields ...any) hexBytes {
	sum := sha256.Sum256(encodeFields(binary.BigEndian, fields...))
	return hexBytes(sum[:])
}

func computeMerkleRoot(leaves [][]byte) hexBytes {
	if len(leaves) == 1 {
		return hashFields("\x00", leaves[0])
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return hashFields("\x01", computeMerkleRoot(leaves[:split]), computeMerkleRoot(leaves[split:]))
}

type member struct {
	PublicKey string `toml:"public_key"`
	Full      bool
	isRemoved bool
}

type config struct {
	Members  []member `toml:"member"`
	Settings struct {
		Stripes   int
		BanRounds int `toml:"ban_rounds"`
	}
	networkID, digest hexBytes
}

func parseGenesis(text []byte) (c config, err error) {
	c.networkID, c.digest = hashFields(text), hashFields(text)
	return c, toml.Unmarshal(text, &c)
}

func (c config) encodeMessage(domain string, fields ...any) []byte {
	return encodeFields(binary.BigEndian, append([]any{"jinhollow/" + domain + "\x00\x01", c.networkID}, fields...)...)
}

// applyAmendment returns the config that follows round, which agreed on text.
func (c config) applyAmendment(round int, text string) (config, error) {
	if text == "" {
		return c, nil
	}
	var amendment struct {
		Remove, Demote []int
		Promote        []struct{ Participant int }
		Add            []member
		Settings       struct{ Stripes *int }
	}
	if err := toml.Unmarshal([]byte(text), &amendment); err != nil {
		return c, err
	}
	c.Members = slices.Concat(c.Members, amendment.Add)
	for _, participant := range slices.Concat(amendment.Remove, amendment.Demote) {
		c.Members[participant].Full, c.Members[participant].isRemoved = false, slices.Contains(amendment.Remove, participant)
	}
	for _, promotion := range amendment.Promote {
		c.Members[promotion.Participant].Full = true
	}
	if stripes := amendment.Settings.Stripes; stripes != nil {
		c.Settings.Stripes = *stripes
	}
	c.digest = hashFields(c.encodeMessage("config", c.digest, uint64(round+1), uint32(len(text)), text))
	return c, nil
}

func (c config) isSignedBy(participant int, message []byte, signature hexBytes) bool {
	key, err := hex.DecodeString(c.Members[participant].PublicKey)
	return err == nil && ed25519.Verify(key, message, []byte(signature))
}

type signatureList struct {
	Signatures []struct {
		Signer    int
		Signature hexBytes
	}
}

func (c config) verifyCertificate(message []byte, certificate signatureList) error {
	signers, fullCount := map[int]bool{}, 0
	for _, entry := range certificate.Signatures {
		if !c.isSignedBy(entry.Signer, message, entry.Signature) || !c.Members[entry.Signer].Full {
			return fmt.Errorf("signer %d is not a full node or its signature is invalid", entry.Signer)
		}
		signers[entry.Signer] = true
	}
	for _, member := range c.Members {
		if member.Full {
			fullCount++
		}
	}
	if 3*len(signers) <= 2*fullCount {
		return fmt.Errorf("%d distinct signers of %d full nodes are no quorum", len(signers), fullCount)
	}
	return nil
}

// updateID determines an update's values. The variants of one lab and round conflict.
type updateID struct{ lab, round, variant int }

// oversizedVariant has 64 times the norm of the others, so that the audit rejects it.
const oversizedVariant = 2

type block struct {
	code   int
	levels [64]int64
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
	return encodeSafetensors(values)
}

func encodeSafetensors(values []float32) []byte {
	header := fmt.Sprintf(`{"weight":{"dtype":"F32","shape":[%d],"data_offsets":[0,%d]}}`, len(values), 4*len(values))
	return encodeFields(binary.LittleEndian, uint64(len(header)), header, values)
}

func (c config) computePayloadHash(id updateID) hexBytes {
	stripeCount := c.Settings.Stripes
	pieces := make([][]byte, stripeCount)
	for index, b := range id.generateBlocks() {
		stripe, slot := index%stripeCount, index/stripeCount%8
		if slot == 0 {
			pieces[stripe] = append(pieces[stripe], make([]byte, 200)...)
		}
		group := pieces[stripe][len(pieces[stripe])-200:]
		group[slot] = byte(b.code)
		for offset, level := range b.levels {
			for plane := range 3 {
				group[8+64*plane+8*slot+offset/8] |= byte((level+7)/2>>plane&1) << (offset % 8)
			}
		}
	}
	chunkCount := min((len(pieces[0])+262143)/262144, 64/stripeCount)
	var leaves [][]byte
	for _, piece := range pieces {
		for chunk := range slices.Chunk(piece, (len(pieces[0])+chunkCount-1)/chunkCount) {
			leaves = append(leaves, c.encodeMessage("payload-chunk", uint64(id.round), uint32(id.lab), uint8(len(leaves)), chunk))
		}
	}
	return computeMerkleRoot(leaves)
}

// modelState has the shift 0 in every block, and the default outer rate and momentum.
type modelState struct {
	weights, momenta      []int32
	stripeCount, widening uint32
	referenceNorms        [64]uint64
}

func newInitialModel() *modelState {
	m := &modelState{momenta: make([]int32, 64**blockCount)}
	for index := range m.momenta {
		m.weights = append(m.weights, int32(index%201-100)<<14)
	}
	return m
}

func (m *modelState) exportWeights() (values []float32) {
	for _, weight := range m.weights {
		values = append(values, float32(weight)/(1<<24))
	}
	return values
}

func (m *modelState) computeHash() hexBytes {
	checkpoint := encodeFields(binary.LittleEndian, "JHMS", uint32(1), uint64(len(m.weights)), m.stripeCount, m.widening,
		[40]byte{}, m.referenceNorms, make([]byte, (*blockCount+63)/64*64), m.weights, m.momenta)
	var leaves [][]byte
	for chunk := range slices.Chunk(checkpoint, 262144) {
		leaves = append(leaves, encodeFields(binary.BigEndian, "jinhollow/checkpoint/v1", uint64(len(checkpoint)), uint64(len(leaves)), chunk))
	}
	return computeMerkleRoot(leaves)
}

func findMedian(values []int64) int64 { return slices.Sorted(slices.Values(values))[(len(values)-1)/2] }

// aggregateBlock returns the clipped mean of one block. It requires a median norm of more than 25 bits.
func aggregateBlock(updates [][]block, index int) (result block) {
	var roots, norms []int64
	for _, update := range updates {
		roots = append(roots, int64(math.Sqrt(float64(update[index].sumSquares()<<16))))
		norms = append(norms, decodeScale(update[index].code)*roots[len(roots)-1])
	}
	median := findMedian(norms)
	length := bits.Len64(uint64(median))
	var sums [64]int64
	var largest int64
	for lab, update := range updates {
		weight := min(decodeScale(update[index].code)>>(length-25), (median>>(length-8)+1)*(1<<25/roots[lab])>>8)
		for offset, level := range update[index].levels {
			sums[offset] += weight * level << (length - 25)
		}
	}
	for _, sum := range sums {
		largest = max(largest, sum, -sum)
	}
	count := int64(len(updates))
	for 127*decodeScale(result.code)*count < largest {
		result.code++
	}
	for offset, sum := range sums {
		result.levels[offset] = int64(math.Round(float64(sum) / float64(decodeScale(result.code)*count)))
	}
	return result
}

func (m *modelState) applyRound(updates [][]block, rejectedCount, activeCount, stripeCount int) {
	count := len(updates)
	if count < 3 && rejectedCount <= count {
		return
	}
	if m.stripeCount != uint32(stripeCount) {
		m.stripeCount, m.widening, m.referenceNorms = uint32(stripeCount), 0, [64]uint64{}
	}
	isClamped := false
	for stripe := 0; count >= 3 && stripe < stripeCount; stripe++ {
		var norms []int64
		for _, update := range updates {
			sum := new(big.Int)
			for index := stripe; index < len(update); index += stripeCount {
				scale := decodeScale(update[index].code)
				sum.Add(sum, new(big.Int).Mul(big.NewInt(scale*scale), big.NewInt(update[index].sumSquares())))
			}
			norms = append(norms, sum.Sqrt(sum).Int64())
		}
		median, previous := uint64(findMedian(norms)), m.referenceNorms[stripe]
		if m.referenceNorms[stripe] = median; 3*count <= activeCount && previous != 0 {
			m.referenceNorms[stripe] = min(max(median, (previous+1)/2), 2*previous)
			isClamped = isClamped || m.referenceNorms[stripe] != median
		}
	}
	if rejectedCount > count {
		m.widening = min(m.widening+1, 32)
	} else if !isClamped {
		m.widening = 0
	}
	const rate, decay = 45875, 58982
	for index := 0; count >= 3 && index < *blockCount; index++ {
		result := aggregateBlock(updates, index)
		for offset, level := range result.levels {
			gradient := (level*decodeScale(result.code) + 8) >> 4
			momentum := decay*int64(m.momenta[64*index+offset])/65536 + gradient
			m.momenta[64*index+offset] = int32(momentum)
			m.weights[64*index+offset] -= int32((rate*(decay*momentum/65536+gradient) + 1<<18) >> 19)
		}
	}
}
