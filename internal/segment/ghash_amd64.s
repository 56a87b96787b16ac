//go:build !purego

#include "textflag.h"

DATA byteReversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA byteReversal<>+8(SB)/8, $0x0001020304050607
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16

#define STATE Z0
#define REVERSAL Z1
#define POLYNOMIAL Z2
#define LOW Z3
#define MIDDLE Z4
#define HIGH Z5
#define BLOCKS Z6

#define LOAD_BLOCKS(offset) \
	VMOVDQU64 offset(SI), BLOCKS; \
	VPSHUFB   REVERSAL, BLOCKS, BLOCKS

// Adds the carry-less products of four blocks and four powers to LOW, MIDDLE and HIGH.
#define ADD_PRODUCTS(powers) \
	VPCLMULQDQ $0x00, powers, BLOCKS, Z7; \
	VPCLMULQDQ $0x11, powers, BLOCKS, Z8; \
	VPXORQ     Z7, LOW, LOW;              \
	VPXORQ     Z8, HIGH, HIGH;            \
	VPCLMULQDQ $0x01, powers, BLOCKS, Z7; \
	VPCLMULQDQ $0x10, powers, BLOCKS, Z8; \
	VPTERNLOGQ $0x96, Z7, Z8, MIDDLE

// Adds source times x^-64 to destination: one step of a Montgomery reduction.
#define REDUCE_INTO(source, destination) \
	VPCLMULQDQ $0x00, POLYNOMIAL, source, Z7; \
	VPSHUFD    $0x4e, source, Z8;             \
	VPTERNLOGQ $0x96, Z7, Z8, destination

// func hashChunks(state *fieldElement, powers *[chunkBlockCount]fieldElement, chunks []byte)
TEXT ·hashChunks(SB), NOSPLIT, $0-40
	MOVQ            state+0(FP), DI
	MOVQ            powers+8(FP), AX
	MOVQ            chunks_base+16(FP), SI
	MOVQ            chunks_len+24(FP), CX
	SHRQ            $8, CX
	JZ              done
	VMOVDQU         (DI), X0
	VMOVDQU64       0(AX), Z9
	VMOVDQU64       64(AX), Z10
	VMOVDQU64       128(AX), Z11
	VMOVDQU64       192(AX), Z12
	VBROADCASTI32X4 byteReversal<>(SB), REVERSAL
	MOVQ            $0xc200000000000000, AX
	VPBROADCASTQ    AX, POLYNOMIAL

loop:
	VPXORQ LOW, LOW, LOW
	VPXORQ MIDDLE, MIDDLE, MIDDLE
	VPXORQ HIGH, HIGH, HIGH
	LOAD_BLOCKS(192)
	ADD_PRODUCTS(Z12)
	LOAD_BLOCKS(128)
	ADD_PRODUCTS(Z11)
	LOAD_BLOCKS(64)
	ADD_PRODUCTS(Z10)
	LOAD_BLOCKS(0)
	VPXORQ STATE, BLOCKS, BLOCKS
	ADD_PRODUCTS(Z9)
	REDUCE_INTO(LOW, MIDDLE)
	REDUCE_INTO(MIDDLE, HIGH)

	// The new state is the sum of the four lanes of HIGH. Writing X0 clears the other lanes of STATE.
	VEXTRACTI64X4 $1, HIGH, Y7
	VPXOR         Y5, Y7, Y7
	VEXTRACTI128  $1, Y7, X8
	VPXOR         X7, X8, X0
	ADDQ          $256, SI
	DECQ          CX
	JNZ           loop
	VMOVDQU       X0, (DI)
	VZEROUPPER

done:
	RET
