#include "textflag.h"

// A sampledBlock is four quadwords: three planes, then the scale and the weight.
// Row k holds, for plane i of the first block and plane (i+k) mod 3 of the second, the shift that weighs their
// differences. A shift of 64 clears the fourth quadword. The last row holds each plane's share of codec.MaxLevelSquareSum.
DATA rows<>+0(SB)/8, $1; DATA rows<>+8(SB)/8, $3; DATA rows<>+16(SB)/8, $5; DATA rows<>+24(SB)/8, $64
DATA rows<>+32(SB)/8, $2; DATA rows<>+40(SB)/8, $4; DATA rows<>+48(SB)/8, $3; DATA rows<>+56(SB)/8, $64
DATA rows<>+64(SB)/8, $3; DATA rows<>+72(SB)/8, $2; DATA rows<>+80(SB)/8, $4; DATA rows<>+88(SB)/8, $64
DATA rows<>+96(SB)/8, $448; DATA rows<>+104(SB)/8, $896; DATA rows<>+112(SB)/8, $1792; DATA rows<>+120(SB)/8, $0
GLOBL rows<>(SB), RODATA|NOPTR, $128

TEXT ·multiplySamplesAVX512(SB), NOSPLIT, $0-28
	MOVQ            first+0(FP), AX
	MOVQ            second+8(FP), BX
	MOVQ            pairCount+16(FP), CX
	VBROADCASTI64X4 rows<>+0(SB), Z8
	VBROADCASTI64X4 rows<>+32(SB), Z9
	VBROADCASTI64X4 rows<>+64(SB), Z10
	VBROADCASTI64X4 rows<>+96(SB), Z11
	VPXORQ          Z0, Z0, Z0

pair:
	VMOVDQU64   (AX), Z1
	VMOVDQU64   (BX), Z2
	VPERMQ      $0xc9, Z2, Z3
	VPERMQ      $0xd2, Z2, Z4
	VPERMQ      $0xff, Z1, Z5
	VPERMQ      $0xff, Z2, Z6
	VPXORQ      Z1, Z2, Z2
	VPXORQ      Z1, Z3, Z3
	VPXORQ      Z1, Z4, Z4
	VPOPCNTQ    Z2, Z2
	VPOPCNTQ    Z3, Z3
	VPOPCNTQ    Z4, Z4
	VPSLLVQ     Z8, Z2, Z2
	VPSLLVQ     Z9, Z3, Z3
	VPSLLVQ     Z10, Z4, Z4
	VPSUBD      Z2, Z11, Z2
	VPADDD      Z3, Z4, Z3
	VPSUBD      Z3, Z2, Z2
	VCVTDQ2PS   Z2, Z2
	VMULPS      Z5, Z6, Z5
	VPSRLQ      $32, Z5, Z5
	VFMADD231PS Z2, Z5, Z0
	ADDQ        $64, AX
	ADDQ        $64, BX
	DECQ        CX
	JNZ         pair

	VEXTRACTF64X4 $1, Z0, Y1
	VADDPS        Y1, Y0, Y0
	VEXTRACTF128  $1, Y0, X1
	VADDPS        X1, X0, X0
	VPSHUFD       $2, X0, X1
	VADDSS        X1, X0, X0
	VZEROUPPER
	MOVSS         X0, ret+24(FP)
	RET

// ADD_LEVELS adds to 16 values. Z0 is -7 times the factor, and Z1 to Z3 are 2, 4 and 8 times the factor.
#define ADD_LEVELS(part) \
	KMOVW   (2*part)(AX), K1;       \
	KMOVW   (8+2*part)(AX), K2;     \
	KMOVW   (16+2*part)(AX), K3;    \
	VADDPS  (64*part)(BX), Z0, Z4;  \
	VADDPS  Z1, Z4, K1, Z4;         \
	VADDPS  Z2, Z4, K2, Z4;         \
	VADDPS  Z3, Z4, K3, Z4;         \
	VMOVUPS Z4, (64*part)(BX)

TEXT ·addLevelsAVX512(SB), NOSPLIT, $0-24
	MOVQ         block+0(FP), AX
	VBROADCASTSS factor+8(FP), Z0
	MOVQ         values+16(FP), BX
	VADDPS       Z0, Z0, Z1
	VADDPS       Z1, Z1, Z2
	VADDPS       Z2, Z2, Z3
	VSUBPS       Z3, Z0, Z0
	ADD_LEVELS(0)
	ADD_LEVELS(1)
	ADD_LEVELS(2)
	ADD_LEVELS(3)
	VZEROUPPER
	RET

TEXT ·skipFarPrefixesAVX512(SB), NOSPLIT, $0-40
	MOVQ            prefixes+0(FP), AX
	MOVQ            groupCount+8(FP), CX
	MOVQ            target+16(FP), BX
	VPBROADCASTQ    maxDifferences+24(FP), Z1
	VBROADCASTI64X2 (BX), Z0
	XORL            DX, DX

group:
	VPXORQ   (AX), Z0, Z2
	VPOPCNTQ Z2, Z2
	VPSHUFD  $0x4e, Z2, Z3
	VPADDQ   Z2, Z3, Z2
	VPCMPQ   $2, Z1, Z2, K1
	KORTESTB K1, K1
	JNZ      done
	ADDQ     $64, AX
	INCQ     DX
	CMPQ     DX, CX
	JLT      group

done:
	VZEROUPPER
	MOVQ DX, ret+32(FP)
	RET

TEXT ·compareSketchesAVX512(SB), NOSPLIT, $0-24
	MOVQ      first+0(FP), AX
	MOVQ      second+8(FP), BX
	VMOVDQU64 (AX), Z0
	VMOVDQU64 64(AX), Z1
	VPXORQ    (BX), Z0, Z0
	VPXORQ    64(BX), Z1, Z1
	VPOPCNTQ  Z0, Z0
	VPOPCNTQ  Z1, Z1
	VPADDQ    Z0, Z1, Z0
	VPMOVQB   Z0, X0
	VPXOR     X1, X1, X1
	VPSADBW   X0, X1, X0
	VMOVQ     X0, AX
	VZEROUPPER
	MOVQ      AX, ret+16(FP)
	RET
