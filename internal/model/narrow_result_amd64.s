//go:build !purego

#include "textflag.h"
#include "../codec/group_amd64.h"

// QUANTIZE_EIGHT shifts the codes of 8 sums into the low bits of codes, and adds their squares to squares and their products to Y4.
// A square is below 2^30, so a lane holds 4 of them.
#define QUANTIZE_EIGHT(offset, codes, squares) \
	VMOVDQU  offset(SI), Y5;       \
	VPABSD   Y5, Y6;               \
	VPSRLD   X10, Y6, Y6;          \
	VPCMPGTD Y5, Y12, Y5;          \
	VPCMPGTD Y11, Y6, Y7;          \
	VPMADDWD Y6, Y6, Y8;           \
	VPADDD   Y8, squares, squares; \
	VPADDD   Y6, Y4, Y4;           \
	VPADDD   Y6, Y6, Y6;           \
	VPAND    Y7, Y6, Y6;           \
	VPADDD   Y6, Y4, Y4;           \
	VPSUBD   Y7, Y13, Y7;          \
	VPSRLD   $30, Y5, Y5;          \
	VPXOR    Y5, Y7, Y7;           \
	VPSLLD   $2, codes, codes;     \
	VPOR     Y7, codes, codes

// SUM_QUADWORDS stores the sum of the 64-bit lanes of Y2. It clobbers X3.
#define SUM_QUADWORDS(result) \
	VEXTRACTI128 $1, Y2, X3;  \
	VPADDQ       X3, X2, X2;  \
	VPUNPCKHQDQ  X2, X2, X3;  \
	VPADDQ       X3, X2, X2;  \
	VMOVQ        X2, result

// func quantizeNarrowAVX2(codes *[16]byte, sums *[64]int32, shift int, threshold, zeroParity int32) (squareSum, productSum uint64)
TEXT ·quantizeNarrowAVX2(SB), NOSPLIT, $0-48
	MOVQ         codes+0(FP), DI
	MOVQ         sums+8(FP), SI
	VZEROALL
	VMOVQ        shift+16(FP), X10
	MOVL         threshold+24(FP), AX
	DECL         AX
	VMOVD        AX, X11
	VPBROADCASTD X11, Y11

	// A sum is negative if it is below its lane of Y12, which alternates between 0 and 1.
	MOVL         zeroParity+28(FP), AX
	MOVL         AX, BX
	XORL         $1, BX
	SHLQ         $32, BX
	ORQ          BX, AX
	VMOVQ        AX, X12
	VPBROADCASTQ X12, Y12
	BROADCAST(2, X13, Y13)

	ADDQ $192, SI
	MOVQ $4, CX

nextQuarter:
	QUANTIZE_EIGHT(0, Y0, Y2)
	QUANTIZE_EIGHT(32, Y1, Y3)
	SUBQ $64, SI
	DECQ CX
	JNZ  nextQuarter

	VPACKUSDW    Y1, Y0, Y0
	VPERMQ       $0xd8, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPACKUSWB    X1, X0, X0
	VMOVDQU      X0, (DI)

	// Y9 is still zero.
	VPUNPCKLDQ Y9, Y2, Y5
	VPUNPCKHDQ Y9, Y2, Y2
	VPUNPCKLDQ Y9, Y3, Y6
	VPUNPCKHDQ Y9, Y3, Y3
	VPADDQ     Y5, Y2, Y2
	VPADDQ     Y6, Y3, Y3
	VPADDQ     Y3, Y2, Y2
	SUM_QUADWORDS(squareSum+32(FP))
	VPUNPCKLDQ Y9, Y4, Y2
	VPUNPCKHDQ Y9, Y4, Y4
	VPADDQ     Y4, Y2, Y2
	SUM_QUADWORDS(productSum+40(FP))
	VZEROUPPER
	RET
