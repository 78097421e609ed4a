//go:build !purego

#include "textflag.h"
#include "go_asm.h"

#define INTERLEAVE_WORDS(offset) \
	VMOVDQU    offset(SI), Y0;      \
	VMOVDQU    offset(R8), Y1;      \
	VPUNPCKLWD Y1, Y0, Y2;          \
	VPUNPCKHWD Y1, Y0, Y3;          \
	VMOVDQU    Y2, (2*offset)(DI);  \
	VMOVDQU    Y3, (2*offset+32)(DI)

// func interleavePairsAVX2(interleaved, plane *byte, stride, count int, coefficients *[8]uint16)
TEXT ·interleavePairsAVX2(SB), NOSPLIT, $0-40
	MOVQ interleaved+0(FP), DI
	MOVQ plane+8(FP), SI
	MOVQ stride+16(FP), DX
	MOVQ count+24(FP), CX
	MOVQ coefficients+32(FP), BX

nextPair:
	// An odd last update is paired with itself, under the padding row's coefficient 0.
	LEAQ       (SI)(DX*1), R8
	CMPQ       CX, $1
	CMOVQEQ    SI, R8
	INTERLEAVE_WORDS(0)
	INTERLEAVE_WORDS(32)
	VMOVDQU    (BX), X0
	VPUNPCKLWD 16(BX), X0, X2
	VPUNPCKHWD 16(BX), X0, X3
	VMOVDQU    X2, (BX)
	VMOVDQU    X3, 16(BX)
	LEAQ       (SI)(DX*2), SI
	ADDQ       $const_pairBytes, DI
	ADDQ       $32, BX
	SUBQ       $2, CX
	JGT        nextPair
	VZEROUPPER
	RET

// ADD_BYTE adds the products of one byte of both updates. Lane i keeps bit i at its index, so its sum is scaled by 2^i.
#define ADD_BYTE(offset, sums) \
	VPBROADCASTD offset(SI), Y9; \
	VPAND        Y10, Y9, Y9;    \
	VPMADDWD     Y8, Y9, Y9;     \
	VPADDD       Y9, sums, sums

#define STORE_SUMS(offset, sums) \
	VPSRLVD Y11, sums, sums;  \
	VPADDD  sums, sums, sums; \
	VPSUBD  Y8, sums, sums;   \
	VMOVDQU sums, offset(DI)

// func accumulateBitsAVX2(sums *[64]int32, planes *byte, coefficients *uint16, pairCount int, totalCoefficient uint32)
TEXT ·accumulateBitsAVX2(SB), NOSPLIT, $0-36
	MOVQ         sums+0(FP), DI
	MOVQ         planes+8(FP), SI
	MOVQ         coefficients+16(FP), BX
	MOVQ         pairCount+24(FP), CX
	MOVQ         $0x0706050403020100, AX
	VMOVQ        AX, X11
	VPMOVZXBD    X11, Y11
	MOVL         $0x00010001, AX
	VMOVD        AX, X10
	VPBROADCASTD X10, Y10
	VPSLLVD      Y11, Y10, Y10
	VPXOR        Y0, Y0, Y0
	VPXOR        Y1, Y1, Y1
	VPXOR        Y2, Y2, Y2
	VPXOR        Y3, Y3, Y3
	VPXOR        Y4, Y4, Y4
	VPXOR        Y5, Y5, Y5
	VPXOR        Y6, Y6, Y6
	VPXOR        Y7, Y7, Y7

nextPair:
	VPBROADCASTD (BX), Y8
	ADD_BYTE(0, Y0)
	ADD_BYTE(1, Y1)
	ADD_BYTE(4, Y2)
	ADD_BYTE(5, Y3)
	ADD_BYTE(8, Y4)
	ADD_BYTE(9, Y5)
	ADD_BYTE(12, Y6)
	ADD_BYTE(13, Y7)
	ADDQ         $const_pairBytes, SI
	ADDQ         $32, BX
	DECQ         CX
	JNZ          nextPair

	MOVL         totalCoefficient+32(FP), AX
	VMOVD        AX, X8
	VPBROADCASTD X8, Y8
	STORE_SUMS(0, Y0)
	STORE_SUMS(32, Y1)
	STORE_SUMS(64, Y2)
	STORE_SUMS(96, Y3)
	STORE_SUMS(128, Y4)
	STORE_SUMS(160, Y5)
	STORE_SUMS(192, Y6)
	STORE_SUMS(224, Y7)
	VZEROUPPER
	RET
