#include "textflag.h"

TEXT ·spinUntil(SB),NOSPLIT,$0-24
	MOVQ	word+0(FP), AX
	MOVQ	times+8(FP), CX
again:
	CMPL	(AX), $0
	JNE	done
	DECQ	CX
	JNE	again
done:
	MOVQ	CX, ret+16(FP)
	RET

TEXT ·spinHolding(SB),NOSPLIT,$0-32
	MOVQ	word+0(FP), AX
	MOVQ	spinning+8(FP), BX
	MOVQ	value+16(FP), R14
	MOVQ	R14, R9
	MOVQ	R14, X15
	VINSERTF128	$1, X15, Y3, Y3
	LOCK
	INCL	(BX)
again:
	CMPL	(AX), $0
	JEQ	again
	VEXTRACTF128	$1, Y3, X3
	VZEROUPPER
	PADDQ	X15, X3
	MOVQ	X3, CX
	ADDQ	R9, CX
	ADDQ	R14, CX
	MOVQ	CX, ret+24(FP)
	RET

TEXT ·writeUntil(SB),NOSPLIT,$0-40
	MOVQ	word+0(FP), BX
	MOVQ	times+8(FP), R12
again:
	MOVL	$18, AX // pwrite64, for which no goroutine parks
	MOVQ	fd+16(FP), DI
	MOVQ	data+24(FP), SI
	MOVL	$524288, DX
	XORL	R10, R10
	SYSCALL
	CMPL	(BX), $0
	JNE	done
	DECQ	R12
	JNE	again
done:
	MOVQ	R12, ret+32(FP)
	RET

TEXT ·mix(SB),NOSPLIT,$0-16
	MOVQ	times+0(FP), CX
	MOVQ	$0x5851f42d4c957f2d, BX
	MOVQ	BX, AX
again:
	IMULQ	BX, AX
	ADDQ	CX, AX
	IMULQ	BX, AX
	ROLQ	$7, AX
	DECQ	CX
	JNE	again
	MOVQ	AX, ret+8(FP)
	RET

TEXT ·mixVector(SB),NOSPLIT,$0-16
	MOVQ	times+0(FP), CX
	MOVQ	$1664525, AX
	MOVQ	AX, X0
	MOVQ	AX, X1
again:
	PMULULQ	X1, X0
	PADDQ	X1, X0
	PMULULQ	X1, X0
	DECQ	CX
	JNE	again
	MOVQ	X0, ret+8(FP)
	RET
