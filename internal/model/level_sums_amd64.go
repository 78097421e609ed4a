//go:build !purego

package model

import (
	"golang.org/x/sys/cpu"

	"github.com/jinhollow/jinhollow/internal/codec"
)

// hasVNNI selects accumulateLevelsVNNI. It is a variable so that tests cover the AVX2 kernel too.
var hasVNNI = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VNNI

// A quad is 4 consecutive updates. quadBytes is the size of one plane of their groups.
const quadBytes = 4 * codec.GroupBlocks * codec.BlockSize / 8

// vnniConstants holds the vector constants of the VNNI kernels.
type vnniConstants struct {
	// byteOrder sorts the bytes of a quad's coefficients by block, then by significance, then by update.
	byteOrder [64]uint8
	// Lane i sums bit i/2 of a plane's even or odd byte. laneOrder sorts the lanes by position.
	bitMasks, bitIndexes, laneOrder [16]uint32
}

var vnniTables = func() (c vnniConstants) {
	for index := range uint8(len(c.byteOrder)) {
		c.byteOrder[index] = index%4*16 + index/4
	}
	for lane := range uint32(len(c.laneOrder)) {
		c.bitMasks[lane], c.bitIndexes[lane], c.laneOrder[lane] = 0x01010101<<(lane/2), lane/2, lane%8*2+lane/8
	}
	return c
}()

// accumulateLevelsVNNI is accumulateLevels with one dot product of bytes per 64 bits and coefficient byte. It overwrites k.coefficients.
func (k *groupKernel) accumulateLevelsVNNI(data []byte, stride int, totalCoefficients *[codec.GroupBlocks]uint32) {
	count := len(k.keys)
	quadCount := (count + 3) / 4
	k.interleavedPlanes = resizeSlice(k.interleavedPlanes, int(k.width)*quadCount*quadBytes)
	for plane := range int(k.width) {
		interleavePlaneAVX512(&k.interleavedPlanes[(int(k.width)-1-plane)*quadCount*quadBytes], &data[codec.GroupBlocks+plane*quadBytes/4], stride, count)
	}
	splitCoefficientsAVX512(&k.coefficients[0], quadCount, &vnniTables)
	for lane := range k.sums {
		offset := uint32(k.width.GetMaxLevel()) * totalCoefficients[lane]
		accumulateBlockVNNI(&k.sums[lane], &k.interleavedPlanes[lane%2*128+lane/2*16], &k.coefficients[:4][lane/2][lane%2*4], quadCount, k.width, offset, &vnniTables)
	}
}

// accumulateLevelsAVX2 is accumulateLevels with one dot product of words per 16 codes.
func (k *groupKernel) accumulateLevelsAVX2(data []byte, stride int, totalCoefficients *[codec.GroupBlocks]uint32) {
	for firstLane := 0; firstLane < codec.GroupBlocks; firstLane += 4 {
		for firstBit := range 4 {
			var codeSums [2][4][8]uint32
			accumulateCodesAVX2(&data[codec.GroupBlocks+8*firstLane], stride, len(k.keys), &k.coefficients[0][firstLane], firstBit, &codeSums, k.width)
			for block := range 4 {
				sums, offset := &k.sums[firstLane+block], uint32(k.width.GetMaxLevel())*totalCoefficients[firstLane+block]
				for nibble := range 4 {
					words, index := (*[4]uint32)(codeSums[block%2][nibble][block/2*4:]), (4*nibble+firstBit)&15
					sums[index], sums[index+16] = int32(2*words[0]-offset), int32(2*words[1]-offset)
					sums[index+32], sums[index+48] = int32(2*words[2]-offset), int32(2*words[3]-offset)
				}
			}
		}
	}
}

// interleavePlaneAVX512 writes quadBytes per quad. Byte j of block b of the quad's update u
// goes to b%2*128 + j/4*64 + b/2*16 + j%4*4 + u. The last update also stands for the padding rows.
//
//go:noescape
func interleavePlaneAVX512(interleaved, plane *byte, stride, count int)

// splitCoefficientsAVX512 rewrites each coefficient as 256*high + low, with signed bytes in the order of byteOrder.
//
//go:noescape
func splitCoefficientsAVX512(coefficients *[codec.GroupBlocks]uint16, quadCount int, constants *vnniConstants)

// accumulateBlockVNNI sets sums to 2 * the sum of coefficient * code, minus offset. planes starts with the most significant one.
//
//go:noescape
func accumulateBlockVNNI(sums *[codec.BlockSize]int32, planes *byte, coefficients *uint16, quadCount int, width codec.Width, offset uint32,
	constants *vnniConstants)
