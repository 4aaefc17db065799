#include "go_asm.h"
#include "textflag.h"

TEXT ·runRelayed(SB),NOSPLIT|NOFRAME,$0-25
	MOVQ	r+0(FP), R12
	MOVQ	j+8(FP), BX
	MOVQ	then+16(FP), R13
	MOVQ	SP, Relay_SP(R12)
	MOVQ	BP, Relay_BP(R12)
	MOVB	$0, ret+24(FP)
	MOVQ	Job_Nr(BX), AX
	MOVQ	Job_Args+0(BX), DI
	MOVQ	Job_Args+8(BX), SI
	MOVQ	Job_Args+16(BX), DX
	MOVQ	Job_Args+24(BX), R10
	MOVQ	Job_Args+32(BX), R8
	MOVQ	Job_Args+40(BX), R9

	// From here on the stack may belong to another thread.
	MOVQ	Relay_Phase(R12), R15
	INCQ	R15
	MOVQ	R15, Relay_Phase(R12)
	SYSCALL
	MOVQ	AX, Job_Result(BX)
	MOVQ	R15, AX
	ADDQ	$2, R15
	LOCK
	CMPXCHGQ	R15, Relay_Phase(R12)
	JNE	replaced
	MOVB	$1, ret+24(FP)
	RET

replaced:
	LOCK
	INCQ	Job_Ringing(BX)
	MOVQ	Job_Bell(BX), DI
	MOVQ	$const_JobDone, Job_State(BX)
	MOVL	$const_SysWrite, AX
	LEAQ	Job_One(BX), SI
	MOVL	$8, DX
	SYSCALL
	LOCK
	DECQ	Job_Ringing(BX)
	JMP	afterwards<>(SB)

TEXT ·takeOver(SB),NOSPLIT|NOFRAME,$0-16
	MOVQ	r+0(FP), R12
	MOVL	$const_SysArchPrctl, AX
	MOVL	$0x1002, DI // ARCH_SET_FS
	MOVQ	tls+8(FP), SI
	SYSCALL
	MOVQ	$-1, R13
	JMP	afterwards<>(SB)

TEXT ·handBack(SB),NOSPLIT|NOFRAME,$0-16
	MOVQ	r+0(FP), R12
	MOVQ	then+8(FP), R13
	MOVQ	SP, Relay_SP(R12)
	MOVQ	BP, Relay_BP(R12)
	MOVQ	$const_relayResume, Relay_Return(R12)
	MOVL	$const_SysFutex, AX
	LEAQ	Relay_Return(R12), DI
	MOVL	$const_FutexWake, SI
	MOVL	$1, DX
	SYSCALL
	JMP	afterwards<>(SB)

// R12 is the Relay, and R13 an Afterwards, or -1 to return from the function in which another thread
// left the stack. This has no stack.
TEXT afterwards<>(SB),NOSPLIT|NOFRAME,$0
	CMPQ	R13, $const_EndThread
	JEQ	end
	TESTQ	R13, R13
	JLT	resume
await:
	CMPQ	Relay_Return(R12), $const_relayResume
	JEQ	returned
	JGT	call
	MOVL	$const_SysFutex, AX
	LEAQ	Relay_Return(R12), DI
	MOVL	$const_FutexWait, SI
	XORL	DX, DX
	XORL	R10, R10
	SYSCALL
	JMP	await
call:
	MOVQ	Relay_job(R12), BX
	MOVQ	Job_Nr(BX), AX
	MOVQ	Job_Args+0(BX), DI
	MOVQ	Job_Args+8(BX), SI
	MOVQ	Job_Args+16(BX), DX
	MOVQ	Job_Args+24(BX), R10
	MOVQ	Job_Args+32(BX), R8
	MOVQ	Job_Args+40(BX), R9
	SYSCALL
	MOVQ	$0, Relay_Return(R12)
	JMP	await
returned:
	MOVQ	$0, Relay_Return(R12)
resume:
	MOVQ	Relay_SP(R12), SP
	MOVQ	Relay_BP(R12), BP
	RET
end:
	MOVL	$const_SysExit, AX
	XORL	DI, DI
	SYSCALL
	INT	$3
