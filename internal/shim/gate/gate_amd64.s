//go:build !repriselibrary

#include "go_asm.h"
#include "textflag.h"

TEXT ·Ask(SB),NOSPLIT|NOFRAME,$0-8
	MOVQ	$const_base, BX
	MOVQ	c+0(FP), AX
	MOVQ	AX, control_Call(BX)
	MOVQ	SP, control_SP(BX)
	MOVQ	BP, control_BP(BX)
	MOVQ	(TLS), AX
	MOVQ	AX, control_G(BX)

	LEAQ	control_FakeG(BX), R14
	MOVQ	R14, (TLS)
	MOVQ	$const_stackTop, AX
	MOVQ	AX, SP
	CALL	·answer(SB)

	// After an image is loaded, these are another process's.
	MOVQ	$const_base, BX
	MOVQ	control_SP(BX), SP
	MOVQ	control_BP(BX), BP
	MOVQ	control_G(BX), R14
	MOVQ	R14, (TLS)

	// Compiled code never reads a dead register, but the runtime's assembly saves them to the
	// stack without asking. Whatever the driver left in them would become part of the state.
	VZEROALL
	XORL	AX, AX
	XORL	BX, BX
	XORL	CX, CX
	XORL	DX, DX
	XORL	SI, SI
	XORL	DI, DI
	XORL	R8, R8
	XORL	R9, R9
	XORL	R10, R10
	XORL	R11, R11
	XORL	R12, R12
	XORL	R13, R13
	XORL	R15, R15
	RET

TEXT ·Due(SB),NOSPLIT|NOFRAME,$0-1
	MOVQ	$const_base, BX
	MOVB	$1, ret+0(FP)
	INCQ	control_Checks(BX)
	MOVQ	control_Checks(BX), AX
	CMPQ	AX, control_Limit(BX)
	JAE	done
	MOVB	control_Paced(BX), AX
	TESTB	AX, control_SlowSlice(BX)
	JNE	done
	CMPQ	control_Deadline(BX), $0
	JEQ	early
	RDTSC
	SHLQ	$32, DX
	ORQ	DX, AX
	CMPQ	AX, control_Deadline(BX)
	JAE	done
early:
	MOVB	$0, ret+0(FP)
done:
	XORL	AX, AX
	XORL	DX, DX
	RET

// What differs between drivers never enters a register.
TEXT ·Assembles(SB),NOSPLIT|NOFRAME,$0-8
	MOVQ	$const_base, BX
	MOVQ	bytes+0(FP), AX
	CMPB	control_Metered(BX), $0
	JEQ	done
	ADDQ	AX, control_Assembled(BX)
	SUBQ	AX, control_Allowance(BX)
	JGT	done
	MOVQ	$0, control_Limit(BX)
done:
	RET
