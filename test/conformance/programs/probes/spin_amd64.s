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
	MOVL	$1, AX // write
	MOVQ	fd+16(FP), DI
	MOVQ	data+24(FP), SI
	MOVL	$524288, DX
	SYSCALL
	CMPL	(BX), $0
	JNE	done
	DECQ	R12
	JNE	again
done:
	MOVQ	R12, ret+32(FP)
	RET
