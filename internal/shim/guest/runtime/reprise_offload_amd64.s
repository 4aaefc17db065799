//go:build reprise

#include "go_asm.h"
#include "textflag.h"

// repriseEnterStretch is gogo for a stretch. It is called on a driver's stack, and repriseGate returns from it.
// It clears the registers, since what a driver left in them could otherwise be saved to Go's memory.
TEXT ·repriseEnterStretch<ABIInternal>(SB),NOSPLIT|NOFRAME,$0-8
	MOVQ	SP, repriseStretch_SP(AX)
	MOVQ	BP, repriseStretch_BP(AX)
	MOVQ	R14, repriseStretch_G(AX)
	MOVQ	repriseStretch_Goroutine(AX), R14
	MOVQ	R14, (TLS)
	MOVQ	(g_sched+gobuf_sp)(R14), SP
	MOVQ	(g_sched+gobuf_bp)(R14), BP
	MOVQ	(g_sched+gobuf_pc)(R14), BX
	VZEROALL
	XORL	AX, AX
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
	JMP	BX

TEXT ·repriseGate<ABIInternal>(SB),NOSPLIT|NOFRAME,$0-0
	MOVQ	g_repriseGate(R14), AX
	MOVQ	$0, g_repriseGate(R14)
	CMPQ	AX, $const_repriseArmed
	JLS	serial
	MOVQ	0(SP), BX
	MOVQ	BX, (g_sched+gobuf_pc)(R14)
	LEAQ	8(SP), BX
	MOVQ	BX, (g_sched+gobuf_sp)(R14)
	MOVQ	BP, (g_sched+gobuf_bp)(R14)
	JMP	leaveStretch<>(SB)
serial:
	RET

// leaveStretch is apart from repriseGate, since no traceback passes a function that writes to SP.
TEXT leaveStretch<>(SB),NOSPLIT|NOFRAME,$0-0
	MOVQ	repriseStretch_G(AX), R14
	MOVQ	R14, (TLS)
	MOVQ	repriseStretch_SP(AX), SP
	MOVQ	repriseStretch_BP(AX), BP
	XORPS	X15, X15
	RET

TEXT ·repriseStretchDue<ABIInternal>(SB),NOSPLIT|NOFRAME,$0-1
	MOVQ	g_repriseGate(R14), BX
	INCQ	repriseStretch_Checks(BX)
	MOVQ	repriseStretch_Checks(BX), CX
	XORL	AX, AX
	CMPQ	CX, repriseStretch_Limit(BX)
	SETCC	AX
	MOVB	AX, repriseStretch_Stopped(BX)
	RET

// repriseCatchInStretch ends repriseCatch, for a fault of the goroutine in CX.
TEXT ·repriseCatchInStretch(SB),NOSPLIT,$32-0
	MOVQ	CX, 24(SP)
	MOVQ	CX, AX
	MOVQ	g_repriseGate(AX), R14
	MOVQ	repriseStretch_G(R14), R14
	MOVQ	R14, (TLS)
	MOVQ	SI, BX
	MOVQ	DX, CX
	XORPS	X15, X15
	CALL	·repriseStretchFaults<ABIInternal>(SB)
	MOVQ	24(SP), AX
	MOVQ	AX, (TLS)
	MOVL	$1, AX
	RET
