//go:build !purego

#include "textflag.h"

DATA byteSwap<>+0(SB)/8, $0x0405060700010203
DATA byteSwap<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL byteSwap<>(SB), RODATA|NOPTR, $16

// LOAD_BLOCK loads the big-endian words of a lane's block at offset DX.
#define LOAD_BLOCK(lane, row) \
	MOVQ       (8*lane)(SI), AX; \
	PREFETCHT0 256(AX)(DX*1);    \
	VMOVDQU32  (AX)(DX*1), row;  \
	VPSHUFB    Z15, row, row

#define UNPACK(low, high, a, b) low b, a, Z8; high b, a, b; VMOVDQA32 Z8, a
#define SHUFFLE(a, b) VSHUFI32X4 $0x88, b, a, Z8; VSHUFI32X4 $0xdd, b, a, b; VMOVDQA32 Z8, a

// LOAD_BLOCKS loads 4 lanes, and transposes each 128 bits of them. a, c, b and d then hold the words 0, 1, 2 and 3 modulo 4.
#define LOAD_BLOCKS(lane, a, b, c, d) \
	LOAD_BLOCK((lane+0), a);                \
	LOAD_BLOCK((lane+1), b);                \
	LOAD_BLOCK((lane+2), c);                \
	LOAD_BLOCK((lane+3), d);                \
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, a, b);   \
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, c, d);   \
	UNPACK(VPUNPCKLQDQ, VPUNPCKHQDQ, a, c); \
	UNPACK(VPUNPCKLQDQ, VPUNPCKHQDQ, b, d)

// TRANSPOSE transposes a matrix of 4 by 4 elements of 128 bits.
#define TRANSPOSE(a, b, c, d) SHUFFLE(a, b); SHUFFLE(c, d); SHUFFLE(a, c); SHUFFLE(b, d)

// ADD_SIGMA adds to sum the XOR of two rotations of x, and of lastShift, which is a rotation or a shift.
#define ADD_SIGMA(x, first, second, lastShift, third, sum) \
	VPRORD     $first, x, Z8;      \
	VPRORD     $second, x, Z9;     \
	lastShift  $third, x, Z10;     \
	VPTERNLOGD $0x96, Z10, Z9, Z8; \
	VPADDD     Z8, sum, sum

#define ADD_LOGIC(table, x, y, z, sum) VMOVDQA32 x, Z8; VPTERNLOGD $table, z, y, Z8; VPADDD Z8, sum, sum

// ROUND runs one round with the word w0, and replaces that with the word of 16 rounds later.
#define ROUND(index, a, b, c, d, e, f, g, h, w0, w1, w9, w14) \
	VPADDD.BCST (4*index)(BX), w0, Z8;  \
	VPADDD      Z8, h, h;               \
	ADD_LOGIC(0xca, e, f, g, h);        \
	ADD_SIGMA(e, 6, 11, VPRORD, 25, h); \
	VPADDD      h, d, d;                \
	ADD_LOGIC(0xe8, a, b, c, h);        \
	ADD_SIGMA(a, 2, 13, VPRORD, 22, h); \
	VPADDD      w9, w0, w0;             \
	ADD_SIGMA(w1, 7, 18, VPSRLD, 3, w0); \
	ADD_SIGMA(w14, 17, 19, VPSRLD, 10, w0)

#define ADD_STATE(index, word) VPADDD (64*index)(DI), word, word; VMOVDQU32 word, (64*index)(DI)

// func compressLanesAVX512(state *laneState, lanes *[16]*byte, byteCount int, constants *[64]uint32)
TEXT ·compressLanesAVX512(SB), NOSPLIT, $0-32
	MOVQ            state+0(FP), DI
	MOVQ            lanes+8(FP), SI
	XORL            DX, DX
	VBROADCASTI32X4 byteSwap<>(SB), Z15
	VMOVDQU32       0(DI), Z0
	VMOVDQU32       64(DI), Z1
	VMOVDQU32       128(DI), Z2
	VMOVDQU32       192(DI), Z3
	VMOVDQU32       256(DI), Z4
	VMOVDQU32       320(DI), Z5
	VMOVDQU32       384(DI), Z6
	VMOVDQU32       448(DI), Z7

nextBlock:
	LOAD_BLOCKS(0, Z16, Z17, Z18, Z19)
	LOAD_BLOCKS(4, Z20, Z21, Z22, Z23)
	LOAD_BLOCKS(8, Z24, Z25, Z26, Z27)
	LOAD_BLOCKS(12, Z28, Z29, Z30, Z31)
	TRANSPOSE(Z16, Z20, Z24, Z28)
	TRANSPOSE(Z17, Z21, Z25, Z29)
	TRANSPOSE(Z18, Z22, Z26, Z30)
	TRANSPOSE(Z19, Z23, Z27, Z31)
	MOVQ constants+24(FP), BX
	MOVL $4, CX

nextRounds:
	ROUND(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, Z18, Z26, Z29)
	ROUND(1, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z18, Z17, Z25, Z31)
	ROUND(2, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z17, Z19, Z27, Z16)
	ROUND(3, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, Z20, Z28, Z18)
	ROUND(4, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, Z22, Z30, Z17)
	ROUND(5, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z22, Z21, Z29, Z19)
	ROUND(6, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z21, Z23, Z31, Z20)
	ROUND(7, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, Z24, Z16, Z22)
	ROUND(8, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, Z26, Z18, Z21)
	ROUND(9, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z26, Z25, Z17, Z23)
	ROUND(10, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z25, Z27, Z19, Z24)
	ROUND(11, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, Z28, Z20, Z26)
	ROUND(12, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, Z30, Z22, Z25)
	ROUND(13, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z30, Z29, Z21, Z27)
	ROUND(14, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z29, Z31, Z23, Z28)
	ROUND(15, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, Z16, Z24, Z30)
	ADDQ $64, BX
	DECL CX
	JNZ  nextRounds

	ADD_STATE(0, Z0)
	ADD_STATE(1, Z1)
	ADD_STATE(2, Z2)
	ADD_STATE(3, Z3)
	ADD_STATE(4, Z4)
	ADD_STATE(5, Z5)
	ADD_STATE(6, Z6)
	ADD_STATE(7, Z7)
	ADDQ $64, DX
	CMPQ DX, byteCount+16(FP)
	JLT  nextBlock
	VZEROUPPER
	RET
