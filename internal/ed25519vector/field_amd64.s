#include "textflag.h"

// Each routine takes and returns elements whose limbs are below 2^52, which is the width of an IFMA operand.

#define MASK Z30
#define NINETEEN Z31

#define LOAD(offset, base, z0, z1, z2, z3, z4) \
	VMOVDQU64 (offset+0)(base), z0; \
	VMOVDQU64 (offset+64)(base), z1; \
	VMOVDQU64 (offset+128)(base), z2; \
	VMOVDQU64 (offset+192)(base), z3; \
	VMOVDQU64 (offset+256)(base), z4

#define STORE(offset, base, z0, z1, z2, z3, z4) \
	VMOVDQU64 z0, (offset+0)(base); \
	VMOVDQU64 z1, (offset+64)(base); \
	VMOVDQU64 z2, (offset+128)(base); \
	VMOVDQU64 z3, (offset+192)(base); \
	VMOVDQU64 z4, (offset+256)(base)

#define SPLIT(z, carry) \
	VPSRLQ $51, z, carry; \
	VPANDQ MASK, z, z

// CARRY_AND_STORE writes the limbs Z0 to Z4, which may have 64 bits, to (DI). The results are below 2^51 + 2^18.
#define CARRY_AND_STORE \
	VPBROADCASTQ constants<>+0(SB), MASK; \
	VPBROADCASTQ constants<>+8(SB), NINETEEN; \
	SPLIT(Z0, Z5); SPLIT(Z1, Z6); SPLIT(Z2, Z7); SPLIT(Z3, Z8); SPLIT(Z4, Z9); \
	VPMADD52LUQ NINETEEN, Z9, Z0; \
	VPADDQ Z5, Z1, Z1; \
	VPADDQ Z6, Z2, Z2; \
	VPADDQ Z7, Z3, Z3; \
	VPADDQ Z8, Z4, Z4; \
	STORE(0, DI, Z0, Z1, Z2, Z3, Z4); \
	VZEROUPPER

// 2^51 - 1, 19, the first and the other limbs of 4p, and those of 2p.
DATA constants<>+0(SB)/8, $0x7ffffffffffff
DATA constants<>+8(SB)/8, $19
DATA constants<>+16(SB)/8, $0x1fffffffffffb4
DATA constants<>+24(SB)/8, $0x1ffffffffffffc
DATA constants<>+32(SB)/8, $0xfffffffffffda
DATA constants<>+40(SB)/8, $0xffffffffffffe
GLOBL constants<>(SB), RODATA|NOPTR, $48

// func add(result, a, b *elements)
TEXT ·add(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD(0, SI, Z0, Z1, Z2, Z3, Z4)
	VPADDQ 0(DX), Z0, Z0
	VPADDQ 64(DX), Z1, Z1
	VPADDQ 128(DX), Z2, Z2
	VPADDQ 192(DX), Z3, Z3
	VPADDQ 256(DX), Z4, Z4
	CARRY_AND_STORE
	RET

#define SUBTRACT(offset, bias, z) \
	VPADDQ.BCST constants<>+bias(SB), z, z; \
	VPSUBQ offset(DX), z, z

// func subtract(result, a, b *elements)
TEXT ·subtract(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD(0, SI, Z0, Z1, Z2, Z3, Z4)
	SUBTRACT(0, 16, Z0)
	SUBTRACT(64, 24, Z1)
	SUBTRACT(128, 24, Z2)
	SUBTRACT(192, 24, Z3)
	SUBTRACT(256, 24, Z4)
	CARRY_AND_STORE
	RET

#define CLEAR(z0, z1, z2, z3, z4) \
	VPXORQ z0, z0, z0; VPXORQ z1, z1, z1; VPXORQ z2, z2, z2; VPXORQ z3, z3, z3; VPXORQ z4, z4, z4

#define PRODUCT(a, b, low, high) \
	VPMADD52LUQ a, b, low; \
	VPMADD52HUQ a, b, high

// ROW adds the products of a limb of b and the limbs of a, which are Z20 to Z24.
#define ROW(offset, l0, l1, l2, l3, l4, h0, h1, h2, h3, h4) \
	VMOVDQU64 offset(DX), Z25; \
	PRODUCT(Z20, Z25, l0, h0); PRODUCT(Z21, Z25, l1, h1); PRODUCT(Z22, Z25, l2, h2); PRODUCT(Z23, Z25, l3, h3); PRODUCT(Z24, Z25, l4, h4)

// A high half has the weight 2^52, so it counts twice in the next limb.
#define ADD_HIGH(high, z) \
	VPADDQ high, high, high; \
	VPADDQ high, z, z

// FOLD adds 19 times upper to z, because 2^255 = 19 modulo p.
#define FOLD(upper, z) \
	VPADDQ upper, z, z; \
	VPSLLQ $4, upper, Z25; \
	VPADDQ upper, upper, upper; \
	VPADDQ Z25, upper, upper; \
	VPADDQ upper, z, z

// func multiply(result, a, b *elements)
//
// Z0 to Z8 sum the low halves of the products, and Z10 to Z18 the high ones. A limb is below 15 * 2^52 before FOLD, and below 2^61 after it.
TEXT ·multiply(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD(0, SI, Z20, Z21, Z22, Z23, Z24)
	CLEAR(Z0, Z1, Z2, Z3, Z4)
	CLEAR(Z5, Z6, Z7, Z8, Z9)
	CLEAR(Z10, Z11, Z12, Z13, Z14)
	CLEAR(Z15, Z16, Z17, Z18, Z19)
	ROW(0, Z0, Z1, Z2, Z3, Z4, Z10, Z11, Z12, Z13, Z14)
	ROW(64, Z1, Z2, Z3, Z4, Z5, Z11, Z12, Z13, Z14, Z15)
	ROW(128, Z2, Z3, Z4, Z5, Z6, Z12, Z13, Z14, Z15, Z16)
	ROW(192, Z3, Z4, Z5, Z6, Z7, Z13, Z14, Z15, Z16, Z17)
	ROW(256, Z4, Z5, Z6, Z7, Z8, Z14, Z15, Z16, Z17, Z18)
	ADD_HIGH(Z10, Z1); ADD_HIGH(Z11, Z2); ADD_HIGH(Z12, Z3); ADD_HIGH(Z13, Z4); ADD_HIGH(Z14, Z5)
	ADD_HIGH(Z15, Z6); ADD_HIGH(Z16, Z7); ADD_HIGH(Z17, Z8); ADD_HIGH(Z18, Z9)
	FOLD(Z5, Z0); FOLD(Z6, Z1); FOLD(Z7, Z2); FOLD(Z8, Z3); FOLD(Z9, Z4)
	CARRY_AND_STORE
	RET

#define LOAD_MASKED(offset, z0, z1, z2, z3, z4) \
	VMOVDQU64 (offset+0)(SI), K1, z0; \
	VMOVDQU64 (offset+64)(SI), K1, z1; \
	VMOVDQU64 (offset+128)(SI), K1, z2; \
	VMOVDQU64 (offset+192)(SI), K1, z3; \
	VMOVDQU64 (offset+256)(SI), K1, z4

// NEGATE negates one limb of an addend in the lanes of K2. The limb of t2d is below that of 2p, as every result of CARRY_AND_STORE is.
#define NEGATE(plus, minus, t2d, bias) \
	VMOVDQA64 plus, Z22; \
	VMOVDQA64 minus, K2, plus; \
	VMOVDQA64 Z22, K2, minus; \
	VPBROADCASTQ constants<>+bias(SB), Z22; \
	VPSUBQ t2d, Z22, K2, t2d

// func selectMultiple(result *addend, table *multiples, digits *[LaneCount]int8)
TEXT ·selectMultiple(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ table+8(FP), SI
	MOVQ digits+16(FP), DX
	VPMOVSXBQ (DX), Z20
	VPABSQ Z20, Z21
	VPCMPQ $4, Z20, Z21, K2 // not equal
	LOAD(0, SI, Z0, Z1, Z2, Z3, Z4)
	LOAD(320, SI, Z5, Z6, Z7, Z8, Z9)
	LOAD(640, SI, Z10, Z11, Z12, Z13, Z14)
	LOAD(960, SI, Z15, Z16, Z17, Z18, Z19)
	MOVQ $1, CX

next:
	ADDQ $1280, SI
	VPBROADCASTQ CX, Z22
	VPCMPEQQ Z21, Z22, K1
	LOAD_MASKED(0, Z0, Z1, Z2, Z3, Z4)
	LOAD_MASKED(320, Z5, Z6, Z7, Z8, Z9)
	LOAD_MASKED(640, Z10, Z11, Z12, Z13, Z14)
	LOAD_MASKED(960, Z15, Z16, Z17, Z18, Z19)
	INCQ CX
	CMPQ CX, $8
	JLE  next

	NEGATE(Z0, Z5, Z15, 32)
	NEGATE(Z1, Z6, Z16, 40)
	NEGATE(Z2, Z7, Z17, 40)
	NEGATE(Z3, Z8, Z18, 40)
	NEGATE(Z4, Z9, Z19, 40)
	STORE(0, DI, Z0, Z1, Z2, Z3, Z4)
	STORE(320, DI, Z5, Z6, Z7, Z8, Z9)
	STORE(640, DI, Z10, Z11, Z12, Z13, Z14)
	STORE(960, DI, Z15, Z16, Z17, Z18, Z19)
	VZEROUPPER
	RET
