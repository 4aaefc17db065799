#include "textflag.h"

TEXT ·moveByte(SB),NOSPLIT,$0-16
	MOVQ	to+0(FP), DI
	MOVQ	from+8(FP), SI
	MOVSB
	RET
