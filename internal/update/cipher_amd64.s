//go:build !purego

#include "textflag.h"

// swapBytes is the VPSHUFB mask that reverses each 64-bit integer.
DATA swapBytes<>+0(SB)/8, $0x0001020304050607
DATA swapBytes<>+8(SB)/8, $0x08090a0b0c0d0e0f
GLOBL swapBytes<>(SB), RODATA|NOPTR, $16

// blockOffsets adds 0 to 3 to the counters in a register.
DATA blockOffsets<>+24(SB)/8, $1
DATA blockOffsets<>+40(SB)/8, $2
DATA blockOffsets<>+56(SB)/8, $3
GLOBL blockOffsets<>(SB), RODATA|NOPTR, $64

// fourBlocks adds 4 to a counter.
DATA fourBlocks<>+8(SB)/8, $4
GLOBL fourBlocks<>(SB), RODATA|NOPTR, $16

// func substituteWord(word uint32) uint32
TEXT ·substituteWord(SB), NOSPLIT, $0-12
	MOVL            word+0(FP), X0
	PSHUFD          $0, X0, X0
	AESKEYGENASSIST $0, X0, X0
	MOVL            X0, ret+8(FP)
	RET

// Z0 to Z7 hold the blocks, Z8 the round key, Z9 the next four counters, Z10 fourBlocks and Z11 swapBytes.
#define FOR_EACH_REGISTER(STEP) \
	STEP(Z0, 0); STEP(Z1, 64); STEP(Z2, 128); STEP(Z3, 192); \
	STEP(Z4, 256); STEP(Z5, 320); STEP(Z6, 384); STEP(Z7, 448)

#define FIRST_ROUND(blocks, offset) \
	VPSHUFB Z11, Z9, blocks; \
	VPADDQ  Z10, Z9, Z9; \
	VPXORQ  Z8, blocks, blocks

#define MIDDLE_ROUND(blocks, offset) VAESENC Z8, blocks, blocks

#define LAST_ROUND(blocks, offset) \
	VAESENCLAST Z8, blocks, blocks; \
	VPXORQ      offset(SI), blocks, blocks; \
	VMOVDQU64   blocks, offset(DI)

// func xorKeyStreamVAES(c *vectorCipher, counter *[2]uint64, destination, source *byte, byteCount int)
TEXT ·xorKeyStreamVAES(SB), NOSPLIT, $0-40
	MOVQ            c+0(FP), AX
	MOVQ            counter+8(FP), BX
	MOVQ            destination+16(FP), DI
	MOVQ            source+24(FP), SI
	MOVQ            byteCount+32(FP), CX
	VBROADCASTI32X4 (BX), Z9
	VPADDQ          blockOffsets<>(SB), Z9, Z9
	VBROADCASTI32X4 fourBlocks<>(SB), Z10
	VBROADCASTI32X4 swapBytes<>(SB), Z11

batch:
	VBROADCASTI32X4 (AX), Z8
	FOR_EACH_REGISTER(FIRST_ROUND)
	MOVQ            $16, DX

round:
	VBROADCASTI32X4 (AX)(DX*1), Z8
	FOR_EACH_REGISTER(MIDDLE_ROUND)
	ADDQ            $16, DX
	CMPQ            DX, $(14*16)
	JB              round

	VBROADCASTI32X4 (AX)(DX*1), Z8
	FOR_EACH_REGISTER(LAST_ROUND)
	ADDQ            $512, SI
	ADDQ            $512, DI
	SUBQ            $512, CX
	JG              batch

	VZEROUPPER
	RET
