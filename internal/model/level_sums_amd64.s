//go:build !purego

#include "textflag.h"
#include "go_asm.h"

// LOAD_ROW loads the plane at SI, and advances SI unless that is the last row, R8.
#define LOAD_ROW(result) VMOVDQU64 (SI), result; ADDQ DX, SI; CMPQ SI, R8; CMOVQHI R8, SI

// func interleavePlaneAVX512(interleaved, plane *byte, stride, count int)
TEXT ·interleavePlaneAVX512(SB), NOSPLIT, $0-32
	MOVQ  interleaved+0(FP), DI
	MOVQ  plane+8(FP), SI
	MOVQ  stride+16(FP), DX
	MOVQ  count+24(FP), CX
	LEAQ  -1(CX), R8
	IMULQ DX, R8
	ADDQ  SI, R8

nextQuad:
	LOAD_ROW(Z0)
	LOAD_ROW(Z1)
	LOAD_ROW(Z2)
	LOAD_ROW(Z3)
	VPUNPCKLBW Z1, Z0, Z4
	VPUNPCKHBW Z1, Z0, Z5
	VPUNPCKLBW Z3, Z2, Z6
	VPUNPCKHBW Z3, Z2, Z7
	VPUNPCKLWD Z6, Z4, Z0
	VPUNPCKHWD Z6, Z4, Z1
	VPUNPCKLWD Z7, Z5, Z2
	VPUNPCKHWD Z7, Z5, Z3
	VMOVDQU64  Z0, (DI)
	VMOVDQU64  Z1, 64(DI)
	VMOVDQU64  Z2, 128(DI)
	VMOVDQU64  Z3, 192(DI)
	ADDQ       $const_quadBytes, DI
	SUBQ       $4, CX
	JGT        nextQuad
	VZEROUPPER
	RET

// func splitCoefficientsAVX512(coefficients *[8]uint16, quadCount int, constants *vnniConstants)
TEXT ·splitCoefficientsAVX512(SB), NOSPLIT, $0-24
	MOVQ         coefficients+0(FP), DI
	MOVQ         quadCount+8(FP), CX
	MOVQ         constants+16(FP), BX
	VMOVDQU64    vnniConstants_byteOrder(BX), Z2
	MOVL         $128, AX
	VPBROADCASTW AX, Z1

nextQuad:
	// high is (coefficient + 128) >> 8, and low is the coefficient's own low byte.
	VPADDW    (DI), Z1, Z0
	VPXORD    Z1, Z0, Z0
	VPERMB    Z0, Z2, Z0
	VMOVDQU64 Z0, (DI)
	ADDQ      $64, DI
	DECQ      CX
	JNZ       nextQuad
	VZEROUPPER
	RET

// ADD_BITS adds the products of 16 positions of a quad. A bit stays at its index in the byte, which scales the
// lane by at most 2^7. Each sum is then below 2^7 * 2^7 * 7 * MaxUpdateCount.
#define ADD_BITS(offset, lowSums, highSums) \
	VPANDQ.BCST offset(SI), Z11, Z10; \
	VPDPBUSD    Z8, Z10, lowSums;     \
	VPDPBUSD    Z9, Z10, highSums

#define DOUBLE_SUMS(lowSums, highSums) VPADDD lowSums, lowSums, lowSums; VPADDD highSums, highSums, highSums

// STORE_SUMS takes sums that are already doubled.
#define STORE_SUMS(offset, lowSums, highSums) \
	VPSRAVD   Z12, lowSums, lowSums;      \
	VPSRAVD   Z12, highSums, highSums;    \
	VPSLLD    $8, highSums, highSums;     \
	VPADDD    highSums, lowSums, lowSums; \
	VPSUBD    Z14, lowSums, lowSums;      \
	VPERMD    lowSums, Z13, lowSums;      \
	VMOVDQU32 lowSums, offset(DI)

// func accumulateBlockVNNI(sums *[64]int32, planes *byte, coefficients *uint16, quadCount int, width Width, offset uint32, constants *vnniConstants)
TEXT ·accumulateBlockVNNI(SB), NOSPLIT, $0-56
	MOVQ         sums+0(FP), DI
	MOVQ         planes+8(FP), SI
	MOVQ         width+32(FP), DX
	MOVL         offset+40(FP), AX
	MOVQ         constants+48(FP), BX
	VMOVDQU32    vnniConstants_bitMasks(BX), Z11
	VMOVDQU32    vnniConstants_bitIndexes(BX), Z12
	VMOVDQU32    vnniConstants_laneOrder(BX), Z13
	VPBROADCASTD AX, Z14
	VPXOR        X0, X0, X0
	VPXOR        X1, X1, X1
	VPXOR        X2, X2, X2
	VPXOR        X3, X3, X3
	VPXOR        X4, X4, X4
	VPXOR        X5, X5, X5
	VPXOR        X6, X6, X6
	VPXOR        X7, X7, X7

nextPlane:
	MOVQ coefficients+16(FP), BX
	MOVQ quadCount+24(FP), CX

nextQuad:
	VPBROADCASTD (BX), Z8
	VPBROADCASTD 4(BX), Z9
	ADD_BITS(0, Z0, Z1)
	ADD_BITS(8, Z2, Z3)
	ADD_BITS(64, Z4, Z5)
	ADD_BITS(72, Z6, Z7)
	ADDQ         $const_quadBytes, SI
	ADDQ         $64, BX
	DECQ         CX
	JNZ          nextQuad

	DOUBLE_SUMS(Z0, Z1)
	DOUBLE_SUMS(Z2, Z3)
	DOUBLE_SUMS(Z4, Z5)
	DOUBLE_SUMS(Z6, Z7)
	DECQ DX
	JNZ  nextPlane

	STORE_SUMS(0, Z0, Z1)
	STORE_SUMS(64, Z2, Z3)
	STORE_SUMS(128, Z4, Z5)
	STORE_SUMS(192, Z6, Z7)
	VZEROUPPER
	RET
