//go:build !purego

#include "textflag.h"
#include "group_amd64.h"

// ADD_PRODUCTS adds the products of the 32-bit lanes of terms and Y1 to the
// 64-bit lanes of sum. Y3 holds the odd lanes of Y1.
#define ADD_PRODUCTS(terms, sum) \
	VPMULUDQ Y1, terms, Y5;     \
	VPADDQ   Y5, sum, sum;      \
	VPSRLQ   $32, terms, terms; \
	VPMULUDQ Y3, terms, Y5;     \
	VPADDQ   Y5, sum, sum

// func sumSquaresAVX2(groups *byte, groupCount int, width Width, low, high *[4]uint64)
TEXT ·sumSquaresAVX2(SB), NOSPLIT, $0-40
	MOVQ groups+0(FP), SI
	MOVQ groupCount+8(FP), CX
	MOVQ width+16(FP), BX
	MOVQ BX, DX
	SHLQ $6, DX
	LOAD_GROUP_CONSTANTS
	LOAD_MAX_SQUARE_SUM(BX)
	BROADCAST(15, X6, Y6)
	BROADCAST(1, X7, Y7)
	VPXOR Y8, Y8, Y8
	VPXOR Y9, Y9, Y9

loop:
	LEVEL_SQUARE_SUMS(SI, BX)
	DECODE_SCALES(SI)
	VPMULLW  Y2, Y2, Y2
	VPSLLD   $3, Y2, Y2
	VPMADDWD Y2, Y0, Y0 // mantissa^2 * LevelSquareSum
	VPCMPGTD Y6, Y1, Y4
	VPANDN   Y0, Y4, Y2 // the terms with an exponent below 16
	VPAND    Y0, Y4, Y0 // the others
	VPAND    Y6, Y1, Y1
	VPADDD   Y1, Y1, Y1
	VPSLLVD  Y1, Y7, Y1 // 4^(exponent mod 16)
	VPSRLQ   $32, Y1, Y3
	ADD_PRODUCTS(Y2, Y8)
	ADD_PRODUCTS(Y0, Y9)
	LEAQ     8(SI)(DX*1), SI
	DECQ     CX
	JNZ      loop

	MOVQ    low+24(FP), DI
	VMOVDQU Y8, (DI)
	MOVQ    high+32(FP), DI
	VMOVDQU Y9, (DI)
	VZEROUPPER
	RET

// func sumProductsAVX2(values *[64]float32, threshold uint32, sums *laneSums)
TEXT ·sumProductsAVX2(SB), NOSPLIT, $0-24
	MOVQ         values+0(FP), SI
	MOVL         threshold+8(FP), AX
	VMOVD        AX, X5
	VPBROADCASTD X5, Y5
	MOVQ         sums+16(FP), DI
	BROADCAST(0x7fffffff, X4, Y4)
	VPXOR        Y0, Y0, Y0
	VPXOR        Y1, Y1, Y1
	XORL         CX, CX

loop:
	VPAND    (SI)(CX*1), Y4, Y2
	VMULPS   Y2, Y2, Y3
	VADDPS   Y3, Y0, Y0
	VPCMPGTD Y2, Y5, Y3
	VPANDN   Y2, Y3, Y3 // the magnitudes from threshold on
	VADDPS   Y3, Y3, Y3
	VADDPS   Y3, Y2, Y2
	VADDPS   Y2, Y1, Y1
	ADDQ     $32, CX
	CMPQ     CX, $256
	JNE      loop

	VMOVUPS Y0, (DI)
	VMOVUPS Y1, 32(DI)
	VZEROUPPER
	RET

// func findMaxMagnitudeAVX2(values *[64]float32) uint32
TEXT ·findMaxMagnitudeAVX2(SB), NOSPLIT, $0-12
	MOVQ values+0(FP), SI
	BROADCAST(0x7fffffff, X4, Y4)
	VPXOR Y0, Y0, Y0
	MOVL  $224, CX

loop:
	VPAND   (SI)(CX*1), Y4, Y1
	VPMAXUD Y1, Y0, Y0
	SUBQ    $32, CX
	JGE     loop

	REDUCE_MAXIMUM
	MOVL AX, ret+8(FP)
	VZEROUPPER
	RET

// SHIFT_IN_SIGNS shifts the 8 sign bits of vector into the low end of mask.
#define SHIFT_IN_SIGNS(vector, mask) VMOVMSKPS vector, AX; SHLQ $8, mask; ORQ AX, mask

#define SHIFT_IN_BELOW(threshold, mask) VPCMPGTD Y0, threshold, Y1; SHIFT_IN_SIGNS(Y1, mask)

#define STORE_INVERTED(mask, offset) NOTQ mask; MOVQ mask, offset(DI)

// func compareMagnitudesAVX2(values *[64]float32, thresholds *[4]uint32, masks *[5]uint64)
TEXT ·compareMagnitudesAVX2(SB), NOSPLIT, $0-24
	MOVQ         values+0(FP), SI
	MOVQ         thresholds+8(FP), DX
	MOVQ         masks+16(FP), DI
	BROADCAST(0x7fffffff, X4, Y4)
	VPBROADCASTD (DX), Y5
	VPBROADCASTD 4(DX), Y6
	VPBROADCASTD 8(DX), Y7
	VPBROADCASTD 12(DX), Y8
	MOVL         $224, CX

	// The 8 iterations shift out the initial contents of R8 to R12.
loop:
	VMOVDQU (SI)(CX*1), Y0
	SHIFT_IN_SIGNS(Y0, R8)
	VPAND   Y4, Y0, Y0
	SHIFT_IN_BELOW(Y5, R9)
	SHIFT_IN_BELOW(Y6, R10)
	SHIFT_IN_BELOW(Y7, R11)
	SHIFT_IN_BELOW(Y8, R12)
	SUBQ    $32, CX
	JGE     loop

	MOVQ R8, (DI)
	STORE_INVERTED(R9, 8)
	STORE_INVERTED(R10, 16)
	STORE_INVERTED(R11, 24)
	STORE_INVERTED(R12, 32)
	VZEROUPPER
	RET
