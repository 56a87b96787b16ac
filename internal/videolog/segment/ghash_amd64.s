//go:build !purego

#include "textflag.h"

DATA byteReversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA byteReversal<>+8(SB)/8, $0x0001020304050607
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16

DATA polynomial<>+0(SB)/8, $0xc200000000000000
GLOBL polynomial<>(SB), RODATA|NOPTR, $8

#define STATE Y0
#define REVERSAL Y1
#define POLYNOMIAL Y2
#define LOW Y3
#define MIDDLE Y4
#define HIGH Y5
#define BLOCKS Y6
#define POWERS Y9

#define LOAD_BLOCKS(offset) \
	VMOVDQU offset(AX), POWERS; \
	VMOVDQU offset(SI), BLOCKS; \
	VPSHUFB REVERSAL, BLOCKS, BLOCKS

// Adds the carry-less products of two blocks and two powers to LOW, MIDDLE and HIGH.
#define ADD_PRODUCTS \
	VPCLMULQDQ $0x00, POWERS, BLOCKS, Y7; \
	VPCLMULQDQ $0x11, POWERS, BLOCKS, Y8; \
	VPXOR      Y7, LOW, LOW;              \
	VPXOR      Y8, HIGH, HIGH;            \
	VPCLMULQDQ $0x01, POWERS, BLOCKS, Y7; \
	VPCLMULQDQ $0x10, POWERS, BLOCKS, Y8; \
	VPXOR      Y7, Y8, Y8;                \
	VPXOR      Y8, MIDDLE, MIDDLE

#define HASH_BLOCKS(offset) \
	LOAD_BLOCKS(offset); \
	ADD_PRODUCTS

// Adds source times x^-64 to destination: one step of a Montgomery reduction.
#define REDUCE_INTO(source, destination) \
	VPCLMULQDQ $0x00, POLYNOMIAL, source, Y7; \
	VPSHUFD    $0x4e, source, Y8;             \
	VPXOR      Y8, destination, destination;  \
	VPXOR      Y7, destination, destination

// func hashChunks(state *fieldElement, powers *[chunkBlockCount]fieldElement, chunks []byte)
TEXT ·hashChunks(SB), NOSPLIT, $0-40
	MOVQ           state+0(FP), DI
	MOVQ           powers+8(FP), AX
	MOVQ           chunks_base+16(FP), SI
	MOVQ           chunks_len+24(FP), CX
	SHRQ           $8, CX
	JZ             done
	VMOVDQU        (DI), X0
	VBROADCASTI128 byteReversal<>(SB), REVERSAL
	VPBROADCASTQ   polynomial<>(SB), POLYNOMIAL

loop:
	VPXOR LOW, LOW, LOW
	VPXOR MIDDLE, MIDDLE, MIDDLE
	VPXOR HIGH, HIGH, HIGH
	HASH_BLOCKS(32)
	HASH_BLOCKS(64)
	HASH_BLOCKS(96)
	HASH_BLOCKS(128)
	HASH_BLOCKS(160)
	HASH_BLOCKS(192)
	HASH_BLOCKS(224)
	LOAD_BLOCKS(0)
	VPXOR STATE, BLOCKS, BLOCKS
	ADD_PRODUCTS
	REDUCE_INTO(LOW, MIDDLE)
	REDUCE_INTO(MIDDLE, HIGH)

	// The new state is the sum of the two lanes of HIGH. Writing X0 clears the other lane of STATE.
	VEXTRACTI128 $1, HIGH, X7
	VPXOR        X5, X7, X0
	ADDQ         $256, SI
	DECQ         CX
	JNZ          loop
	VMOVDQU      X0, (DI)
	VZEROUPPER

done:
	RET
