#include "textflag.h"

#define SYS_vfork 58
#define SYS_exit_group 231

// func vfork(calls *call) int
//
// The child borrows the parent's stack, so it keeps to registers.
TEXT ·vfork(SB), NOSPLIT, $0-16
	MOVQ	calls+0(FP), R12
	MOVQ	$SYS_vfork, AX
	SYSCALL
	TESTQ	AX, AX
	JEQ	next
	MOVQ	AX, ret+8(FP)
	RET

next:
	MOVQ	0(R12), AX
	MOVQ	8(R12), DI
	MOVQ	16(R12), SI
	MOVQ	24(R12), DX
	MOVQ	32(R12), R10
	MOVQ	40(R12), R8
	MOVQ	48(R12), R9
	SYSCALL
	TESTQ	AX, AX
	JLT	failed
	ADDQ	$56, R12
	JMP	next

failed:
	MOVQ	AX, 0(R12)
	MOVQ	$1, DI
	MOVQ	$SYS_exit_group, AX
	SYSCALL
	INT	$3
