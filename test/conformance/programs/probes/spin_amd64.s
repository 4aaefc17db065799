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
