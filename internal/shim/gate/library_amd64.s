//go:build repriselibrary

#include "go_asm.h"
#include "textflag.h"

// In a library-only build, signals may arrive in the driver. So it runs as the thread's own goroutine, whose
// bounds the caller has set to those of the driver's stack.
TEXT ·Ask(SB),NOSPLIT|NOFRAME,$0-8
	MOVQ	$const_base, BX
	MOVQ	c+0(FP), AX
	MOVQ	AX, control_Call(BX)
	MOVQ	SP, control_SP(BX)
	MOVQ	$const_stackTop, AX
	MOVQ	AX, SP
	CALL	·answer(SB)
	MOVQ	$const_base, BX
	MOVQ	control_SP(BX), SP
	RET
