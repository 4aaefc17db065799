#include "textflag.h"

TEXT ·pollInAssembly(SB),NOSPLIT,$0-24
	MOVL	$7, AX // poll
	MOVQ	fd+0(FP), DI
	MOVL	$1, SI
	MOVQ	ms+8(FP), DX
	SYSCALL
	MOVQ	AX, ready+16(FP)
	RET
