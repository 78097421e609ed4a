//go:build !purego

#include "textflag.h"

// swapBytes is the VPSHUFB mask that reverses each 64-bit integer.
DATA swapBytes<>+0(SB)/8, $0x0001020304050607
DATA swapBytes<>+8(SB)/8, $0x08090a0b0c0d0e0f
GLOBL swapBytes<>(SB), RODATA|NOPTR, $16

// secondBlock adds 1 to the counter in the upper half of a register.
DATA secondBlock<>+24(SB)/8, $1
GLOBL secondBlock<>(SB), RODATA|NOPTR, $32

// twoBlocks adds 2 to a counter.
DATA twoBlocks<>+8(SB)/8, $2
GLOBL twoBlocks<>(SB), RODATA|NOPTR, $16

// func queryVAES() bool
TEXT ·queryVAES(SB), NOSPLIT, $0-1
	MOVL  $7, AX
	XORL  CX, CX
	CPUID
	BTL   $9, CX
	SETCS ret+0(FP)
	RET

// func substituteWord(word uint32) uint32
TEXT ·substituteWord(SB), NOSPLIT, $0-12
	MOVL            word+0(FP), X0
	PSHUFD          $0, X0, X0
	AESKEYGENASSIST $0, X0, X0
	MOVL            X0, ret+8(FP)
	RET

// Y0 to Y7 hold the blocks, Y8 the round key, Y9 the next two counters, Y10 twoBlocks and Y11 swapBytes.
#define FOR_EACH_REGISTER(STEP) \
	STEP(Y0, 0); STEP(Y1, 32); STEP(Y2, 64); STEP(Y3, 96); \
	STEP(Y4, 128); STEP(Y5, 160); STEP(Y6, 192); STEP(Y7, 224)

#define FIRST_ROUND(blocks, offset) \
	VPSHUFB Y11, Y9, blocks; \
	VPADDQ  Y10, Y9, Y9; \
	VPXOR   Y8, blocks, blocks

#define MIDDLE_ROUND(blocks, offset) VAESENC Y8, blocks, blocks

#define LAST_ROUND(blocks, offset) \
	VAESENCLAST Y8, blocks, blocks; \
	VPXOR       offset(SI), blocks, blocks; \
	VMOVDQU     blocks, offset(DI)

// func xorKeyStreamVAES(c *vectorCipher, counter *[2]uint64, destination, source *byte, byteCount int)
TEXT ·xorKeyStreamVAES(SB), NOSPLIT, $0-40
	MOVQ           c+0(FP), AX
	MOVQ           counter+8(FP), BX
	MOVQ           destination+16(FP), DI
	MOVQ           source+24(FP), SI
	MOVQ           byteCount+32(FP), CX
	VBROADCASTI128 (BX), Y9
	VPADDQ         secondBlock<>(SB), Y9, Y9
	VBROADCASTI128 twoBlocks<>(SB), Y10
	VBROADCASTI128 swapBytes<>(SB), Y11

batch:
	VBROADCASTI128 (AX), Y8
	FOR_EACH_REGISTER(FIRST_ROUND)
	MOVQ           $16, DX

round:
	VBROADCASTI128 (AX)(DX*1), Y8
	FOR_EACH_REGISTER(MIDDLE_ROUND)
	ADDQ           $16, DX
	CMPQ           DX, $(14*16)
	JB             round

	VBROADCASTI128 (AX)(DX*1), Y8
	FOR_EACH_REGISTER(LAST_ROUND)
	ADDQ           $256, SI
	ADDQ           $256, DI
	SUBQ           $256, CX
	JG             batch

	VZEROUPPER
	RET
