//go:build !purego

#include "textflag.h"
#include "../codec/group_amd64.h"

// STORE_WORDS stores the 32-bit lanes of a register, which are below 2^16, as 16-bit words. It clobbers X5.
#define STORE_WORDS(xName, yName, address) \
	VEXTRACTI128 $1, yName, X5; \
	VPACKUSDW    X5, xName, X5; \
	VMOVDQU      X5, address

// func computeKeysAVX2(groups *byte, stride, count int, width Width, table *[512]uint32, keys *keyRow, inverses *[8]uint16, maxKeys *keyRow)
TEXT ·computeKeysAVX2(SB), NOSPLIT, $0-64
	MOVQ groups+0(FP), SI
	MOVQ stride+8(FP), DX
	MOVQ count+16(FP), CX
	MOVQ width+24(FP), R10
	MOVQ table+32(FP), BX
	MOVQ keys+40(FP), DI
	MOVQ inverses+48(FP), R8
	LEAQ (DX)(DX*2), R9
	LOAD_GROUP_CONSTANTS
	LOAD_MAX_SQUARE_SUM(R10)
	BROADCAST(126, X6, Y6)
	VPXOR Y7, Y7, Y7

loop:
	// The hardware prefetcher does not follow a stride of several pages.
	PREFETCHT0 (SI)(R9*4)
	PREFETCHT0 71(SI)(R9*4)

	// All blocks of width 1 have the square sum 64, so they need no gather.
	VPBROADCASTD 32(BX), Y4
	CMPQ       R10, $1
	JEQ        storeInverses
	PREFETCHT0 135(SI)(R9*4)
	PREFETCHT0 199(SI)(R9*4)
	LEVEL_SQUARE_SUMS(SI, R10)
	VPCMPEQD   Y3, Y3, Y3
	VPGATHERDD Y3, (BX)(Y0*4), Y4

storeInverses:
	VPSRLD     $16, Y4, Y3
	STORE_WORDS(X3, Y3, (R8))
	DECODE_SCALES(SI)
	VPMADDWD   Y2, Y4, Y4 // mantissa * root

	// AVX2 cannot count leading zeros. The product is below 2^18, so its
	// conversion is exact, and the top 16 bits are bit length + 126 and 7 mantissa bits.
	VCVTDQ2PS Y4, Y4
	VPSRLD    $16, Y4, Y4
	VPSUBD    Y6, Y1, Y1
	VPSLLD    $7, Y1, Y1
	VPADDD    Y4, Y1, Y1
	VPSIGND   Y2, Y1, Y1
	VPMAXSD   Y1, Y7, Y7
	STORE_WORDS(X1, Y1, (DI))
	ADDQ      DX, SI
	ADDQ      $16, DI
	ADDQ      $16, R8
	DECQ      CX
	JNZ       loop

	MOVQ maxKeys+56(FP), DI
	STORE_WORDS(X7, Y7, (DI))
	VZEROUPPER
	RET

// The key is built from its top bit down, for all 8 columns at once: a bit
// stays set if the keys below the candidate weigh at most rank.
//
// func selectReferencesAVX2(keys *keyRow, weights *uint16, quadCount, rank int, references *keyRow, bitCount int)
TEXT ·selectReferencesAVX2(SB), NOSPLIT, $0-48
	MOVQ keys+0(FP), SI
	MOVQ quadCount+16(FP), CX
	ADDQ CX, CX

interleaveRows:
	// Each 32-bit lane gets one column's keys of two rows.
	VPMOVZXWD (SI), Y0
	VPMOVZXWD 16(SI), Y1
	VPSLLD    $16, Y1, Y1
	VPOR      Y1, Y0, Y0
	VMOVDQU   Y0, (SI)
	ADDQ      $32, SI
	DECQ      CX
	JNZ       interleaveRows

	MOVQ         rank+24(FP), AX
	VMOVD        AX, X8
	VPBROADCASTD X8, Y8
	BROADCAST(1<<28|1<<12, X9, Y9)
	VPXOR        Y0, Y0, Y0
	MOVQ         bitCount+40(FP), DX

nextBit:
	VPOR  Y0, Y9, Y1
	VPXOR Y2, Y2, Y2
	VPXOR Y3, Y3, Y3
	MOVQ  keys+0(FP), SI
	MOVQ  weights+8(FP), BX
	MOVQ  quadCount+16(FP), CX

nextQuad:
	VPCMPGTW     (SI), Y1, Y4
	VPCMPGTW     32(SI), Y1, Y5
	VPBROADCASTD (BX), Y6
	VPBROADCASTD 4(BX), Y7
	VPMADDWD     Y6, Y4, Y4
	VPMADDWD     Y7, Y5, Y5
	VPSUBD       Y4, Y2, Y2
	VPSUBD       Y5, Y3, Y3
	ADDQ         $64, SI
	ADDQ         $8, BX
	DECQ         CX
	JNZ          nextQuad

	VPADDD    Y3, Y2, Y2
	VPCMPGTD  Y8, Y2, Y2
	VPBLENDVB Y2, Y0, Y1, Y0
	VPSRLW    $1, Y9, Y9
	DECQ      DX
	JNZ       nextBit

	MOVQ   references+32(FP), DI
	VPSRLD $16, Y0, Y0
	STORE_WORDS(X0, Y0, (DI))
	VZEROUPPER
	RET

// func computeCoefficientsAVX2(groups *byte, stride, count int, bounds *keyRow, inverses, coefficients *[8]uint16, totals, masses *[8]uint32, shares *uint16)
TEXT ·computeCoefficientsAVX2(SB), NOSPLIT, $0-72
	MOVQ      groups+0(FP), SI
	MOVQ      stride+8(FP), DX
	MOVQ      count+16(FP), CX
	MOVQ      bounds+24(FP), BX
	MOVQ      inverses+32(FP), R8
	MOVQ      coefficients+40(FP), DI
	MOVQ      masses+56(FP), R9
	MOVQ      shares+64(FP), R10
	LOAD_GROUP_CONSTANTS
	VPMOVZXWD (BX), Y8
	BROADCAST(127, X0, Y0)
	VPAND     Y0, Y8, Y9
	BROADCAST(129, X0, Y0)
	VPADDD    Y0, Y9, Y9
	VPSIGND   Y8, Y9, Y9 // clipping bound, or 0 for key 0
	VPSRLD    $7, Y8, Y8
	BROADCAST(25-16, X0, Y0)
	VPSUBD    Y0, Y8, Y8
	BROADCAST(1<<13, X6, Y6)
	VPXOR     Y7, Y7, Y7

loop:
	// The unclipped coefficient is (mantissa << 16) >> (length - 9 - exponent). A
	// negative count becomes 0, which gives a value above every clipped coefficient.
	DECODE_SCALES(SI)
	VPSLLD    $16, Y2, Y2
	VPSUBD    Y1, Y8, Y1
	VPMAXSD   Y10, Y1, Y1
	VPSRLVD   Y1, Y2, Y2
	VPMOVZXWD (R8), Y3
	VPMADDWD  Y9, Y3, Y3
	VPSRLD    $8, Y3, Y3
	VPMINUD   Y3, Y2, Y2
	VPADDD    (R9), Y2, Y3
	VMOVDQU   Y3, (R9)

	// The high words of Y2 are 0, so each lane has one product.
	VPBROADCASTW (R10), Y3
	VPMADDWD  Y3, Y2, Y2
	VPADDD    Y6, Y2, Y2
	VPSRLD    $14, Y2, Y2
	VPADDD    Y2, Y7, Y7
	STORE_WORDS(X2, Y2, (DI))
	ADDQ      $2, R10
	ADDQ      $32, R9
	ADDQ      DX, SI
	ADDQ      $16, R8
	ADDQ      $16, DI
	DECQ      CX
	JNZ       loop

	MOVQ    totals+48(FP), DI
	VMOVDQU Y7, (DI)
	VZEROUPPER
	RET

// coefficientShuffles spreads the coefficient pairs of blocks 0 and 2, and of blocks 1 and 3, over the halves of a vector.
DATA coefficientShuffles<>+0(SB)/8, $0x0302010003020100
DATA coefficientShuffles<>+8(SB)/8, $0x0302010003020100
DATA coefficientShuffles<>+16(SB)/8, $0x0b0a09080b0a0908
DATA coefficientShuffles<>+24(SB)/8, $0x0b0a09080b0a0908
DATA coefficientShuffles<>+32(SB)/8, $0x0706050407060504
DATA coefficientShuffles<>+40(SB)/8, $0x0706050407060504
DATA coefficientShuffles<>+48(SB)/8, $0x0f0e0d0c0f0e0d0c
DATA coefficientShuffles<>+56(SB)/8, $0x0f0e0d0c0f0e0d0c
GLOBL coefficientShuffles<>(SB), RODATA|NOPTR, $64

#define LOAD_BITS(address, result) VMOVDQU address, result; VPSRLVD Y14, result, result; VPAND Y15, result, result

// ADD_PLANE adds bit number plane of the codes to result. It clobbers Y13, and keeps the flags.
#define ADD_PLANE(plane, plane0, result) LOAD_BITS((64*plane)(plane0), Y13); VPSLLD $plane, Y13, Y13; VPOR Y13, result, result

// ADD_NIBBLES adds coefficient * (word >> 4q) of both updates to sumQ. Y10 holds the
// updates' interleaved words and Y12 their interleaved coefficients. The higher
// nibbles are not masked: STORE_NIBBLES subtracts them, modulo 2^32.
#define ADD_NIBBLES(shuffleOffset, sum0, sum1, sum2, sum3) \
	VPSHUFB  shuffleOffset(R10), Y12, Y11; \
	VPMADDWD Y11, Y10, Y13;                \
	VPADDD   Y13, sum0, sum0;              \
	VPSRLW   $4, Y10, Y13;                 \
	VPMADDWD Y11, Y13, Y13;                \
	VPADDD   Y13, sum1, sum1;              \
	VPSRLW   $8, Y10, Y13;                 \
	VPMADDWD Y11, Y13, Y13;                \
	VPADDD   Y13, sum2, sum2;              \
	VPSRLW   $12, Y10, Y13;                \
	VPMADDWD Y11, Y13, Y13;                \
	VPADDD   Y13, sum3, sum3

#define STORE_NIBBLE(sum, higherSum, offset) VPSLLD $4, higherSum, Y13; VPSUBD Y13, sum, Y13; VMOVDQU Y13, (offset)(DI)

#define STORE_NIBBLES(offset, sum0, sum1, sum2, sum3) \
	STORE_NIBBLE(sum0, sum1, offset);    \
	STORE_NIBBLE(sum1, sum2, offset+32); \
	STORE_NIBBLE(sum2, sum3, offset+64); \
	VMOVDQU sum3, (offset+96)(DI)

// func accumulateCodesAVX2(plane0 *byte, stride, count int, coefficients *uint16, firstBit int, sums *[2][4][8]uint32, width Width)
TEXT ·accumulateCodesAVX2(SB), NOSPLIT, $0-56
	MOVQ         plane0+0(FP), SI
	MOVQ         stride+8(FP), DX
	MOVQ         count+16(FP), CX
	MOVQ         coefficients+24(FP), BX
	MOVQ         sums+40(FP), DI
	MOVQ         width+48(FP), R9
	LEAQ         coefficientShuffles<>(SB), R10
	VZEROALL
	MOVQ         firstBit+32(FP), AX
	VMOVD        AX, X14
	VPBROADCASTD X14, Y14
	BROADCAST(0x11111111, X15, Y15)

loop:
	// An odd last update is paired with itself, under the padding row's coefficient 0.
	LEAQ         (SI)(DX*1), R8
	CMPQ         CX, $1
	CMOVQEQ      SI, R8
	LOAD_BITS((SI), Y8)
	LOAD_BITS((R8), Y9)
	CMPQ         R9, $2
	JLT          multiply
	ADD_PLANE(1, SI, Y8)
	ADD_PLANE(1, R8, Y9)
	JEQ          multiply
	ADD_PLANE(2, SI, Y8)
	ADD_PLANE(2, R8, Y9)

multiply:
	// Y8 and Y9 hold every fourth code of 4 blocks in their nibbles.
	VPBROADCASTQ (BX), Y12
	VPBROADCASTQ 16(BX), Y13
	VPUNPCKLWD   Y13, Y12, Y12
	VPUNPCKLWD   Y9, Y8, Y10
	ADD_NIBBLES(0, Y0, Y1, Y2, Y3)
	VPUNPCKHWD   Y9, Y8, Y10
	ADD_NIBBLES(32, Y4, Y5, Y6, Y7)
	LEAQ         (SI)(DX*2), SI
	ADDQ         $32, BX
	SUBQ         $2, CX
	JGT          loop

	STORE_NIBBLES(0, Y0, Y1, Y2, Y3)
	STORE_NIBBLES(128, Y4, Y5, Y6, Y7)
	VZEROUPPER
	RET

// STEP_VALUES steps the 8 parameters at offset, whose levels are in the top nibbles of the lanes of Y0.
#define STEP_VALUES(offset) \
	VPSRAD    $28, Y0, Y0;                \
	VCVTDQ2PS Y0, Y0;                     \
	VMULPS    Y8, Y0, Y0;                 \
	VMULPS    offset(DX)(CX*4), Y10, Y1;  \
	VADDPS    Y0, Y1, Y1;                 \
	VANDPS    Y12, Y1, Y2;                \
	VPCMPGTD  Y2, Y11, Y2;                \
	VANDNPS   Y1, Y2, Y1;                 \
	VMOVUPS   Y1, offset(DX)(CX*4);       \
	VMULPS    Y10, Y1, Y1;                \
	VADDPS    Y0, Y1, Y1;                 \
	VMULPS    Y9, Y1, Y1;                 \
	VMOVUPS   offset(DI)(CX*4), Y2;       \
	VSUBPS    Y1, Y2, Y2;                 \
	VMOVUPS   Y2, offset(DI)(CX*4)

// func stepBlockAVX2(weights, momenta *[256]byte, levels *[32]byte, unit, rate, decay, minMomentum float32)
TEXT ·stepBlockAVX2(SB), NOSPLIT, $0-40
	MOVQ         weights+0(FP), DI
	MOVQ         momenta+8(FP), DX
	MOVQ         levels+16(FP), SI
	VBROADCASTSS unit+24(FP), Y8
	VBROADCASTSS rate+28(FP), Y9
	VBROADCASTSS decay+32(FP), Y10
	VBROADCASTSS minMomentum+36(FP), Y11
	BROADCAST(0x7fffffff, X12, Y12)
	XORL         CX, CX

loop:
	VPMOVZXBD (SI)(CX*1), Y3
	VPSLLD    $28, Y3, Y0
	STEP_VALUES(0)
	VPSLLD    $24, Y3, Y0
	STEP_VALUES(128)
	ADDQ      $8, CX
	CMPQ      CX, $32
	JNE       loop
	VZEROUPPER
	RET

// func findMaxSumAVX2(sums *[64]int32) int32
TEXT ·findMaxSumAVX2(SB), NOSPLIT, $0-12
	MOVQ  sums+0(FP), SI
	VPXOR Y0, Y0, Y0
	MOVL  $224, CX

loop:
	VPABSD  (SI)(CX*1), Y1
	VPMAXSD Y1, Y0, Y0
	SUBQ    $32, CX
	JGE     loop

	REDUCE_MAXIMUM
	MOVL AX, ret+8(FP)
	VZEROUPPER
	RET

#define COUNT_LIMIT(limit, result) VPCMPGTD limit, Y3, Y4; VPSUBD Y4, result, result

// COMPUTE_LEVELS leaves the levels of 8 sums in result. Y8 to Y14 hold the limits.
#define COMPUTE_LEVELS(address, result) \
	VPABSD  address, Y3;             \
	VPXOR   result, result, result;  \
	COUNT_LIMIT(Y8, result);         \
	COUNT_LIMIT(Y9, result);         \
	COUNT_LIMIT(Y10, result);        \
	COUNT_LIMIT(Y11, result);        \
	COUNT_LIMIT(Y12, result);        \
	COUNT_LIMIT(Y13, result);        \
	COUNT_LIMIT(Y14, result);        \
	VPSIGND address, result, result; \
	VPAND   Y15, result, result

// func quantizeSumsAVX2(levels *[32]byte, sums *[64]int32, limits *[7]int32)
TEXT ·quantizeSumsAVX2(SB), NOSPLIT, $0-24
	MOVQ         levels+0(FP), DI
	MOVQ         sums+8(FP), SI
	MOVQ         limits+16(FP), DX
	VPBROADCASTD (DX), Y8
	VPBROADCASTD 4(DX), Y9
	VPBROADCASTD 8(DX), Y10
	VPBROADCASTD 12(DX), Y11
	VPBROADCASTD 16(DX), Y12
	VPBROADCASTD 20(DX), Y13
	VPBROADCASTD 24(DX), Y14
	BROADCAST(15, X15, Y15)
	MOVL         $24, CX

loop:
	COMPUTE_LEVELS((SI)(CX*4), Y0)
	COMPUTE_LEVELS(128(SI)(CX*4), Y1)
	VPSLLD       $4, Y1, Y1
	VPOR         Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSDW    X1, X0, X0
	VPACKUSWB    X0, X0, X0
	VMOVQ        X0, (DI)(CX*1)
	SUBQ         $8, CX
	JGE          loop
	VZEROUPPER
	RET

// COUNT_DIFFERENT_BITS leaves the bit count of each byte of the exclusive or of two vectors in result.
#define COUNT_DIFFERENT_BITS(offset, result) \
	VMOVDQU offset(SI), result;         \
	VPXOR   offset(DI), result, result; \
	COUNT_BITS(result)

// func countDifferencesAVX2(first, second *uint64, wordCount, limit int) int
TEXT ·countDifferencesAVX2(SB), NOSPLIT, $0-40
	MOVQ first+0(FP), SI
	MOVQ second+8(FP), DI
	MOVQ wordCount+16(FP), CX
	MOVQ limit+24(FP), DX
	LOAD_GROUP_CONSTANTS
	XORL BX, BX

loop:
	COUNT_DIFFERENT_BITS(0, Y0)
	COUNT_DIFFERENT_BITS(32, Y1)
	COUNT_DIFFERENT_BITS(64, Y2)
	COUNT_DIFFERENT_BITS(96, Y3)
	VPADDB       Y1, Y0, Y0
	VPADDB       Y3, Y2, Y2
	VPADDB       Y2, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPADDB       X1, X0, X0
	VPSADBW      X10, X0, X0
	VMOVQ        X0, AX
	VPEXTRQ      $1, X0, R8
	ADDQ         AX, BX
	ADDQ         R8, BX
	CMPQ         BX, DX
	JGT          done
	ADDQ         $128, SI
	ADDQ         $128, DI
	SUBQ         $16, CX
	JNZ          loop

done:
	MOVQ BX, ret+32(FP)
	VZEROUPPER
	RET
