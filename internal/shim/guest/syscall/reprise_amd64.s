//go:build reprise

#include "textflag.h"

TEXT ·repriseDirect(SB),NOSPLIT,$0-64
	JMP	runtime·repriseDirect(SB)

TEXT ·gettimeofday(SB),NOSPLIT,$0-16
	CMPB	runtime·repriseOn(SB), $0
	JEQ	2(PC)
	JMP	·repriseGettimeofday(SB)
	JMP	·repriseStockGettimeofday(SB)
