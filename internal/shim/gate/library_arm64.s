#include "go_asm.h"
#include "textflag.h"

// This is as in library_amd64.s. The link register is kept in the Control's G.
TEXT ·Ask(SB),NOSPLIT|NOFRAME,$0-8
	MOVD	$const_base, R1
	MOVD	c+0(FP), R0
	MOVD	R0, control_Call(R1)
	MOVD	RSP, R0
	MOVD	R0, control_SP(R1)
	MOVD	R29, control_BP(R1)
	MOVD	R30, control_G(R1)
	MOVD	$(const_stackTop-32), R0
	MOVD	R0, RSP
	BL	·answer(SB)
	MOVD	$const_base, R1
	MOVD	control_G(R1), R30
	MOVD	control_BP(R1), R29
	MOVD	control_SP(R1), R0
	MOVD	R0, RSP
	RET
