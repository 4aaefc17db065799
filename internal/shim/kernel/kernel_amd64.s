#include "go_asm.h"
#include "textflag.h"

TEXT ·Pass(SB),NOSPLIT,$0-64
	MOVQ	nr+0(FP), AX
	MOVQ	a1+8(FP), DI
	MOVQ	a2+16(FP), SI
	MOVQ	a3+24(FP), DX
	MOVQ	a4+32(FP), R10
	MOVQ	a5+40(FP), R8
	MOVQ	a6+48(FP), R9
	SYSCALL
	MOVQ	AX, ret+56(FP)
	RET

// The frame is the C function's stack.
TEXT ·callC(SB),0,$4096-24
	MOVQ	fn+0(FP), AX
	MOVQ	a1+8(FP), DI
	MOVQ	a2+16(FP), SI
	MOVQ	SP, R12
	LEAQ	4080(SP), BX
	ANDQ	$~15, BX
	MOVQ	BX, SP
	CALL	AX
	MOVQ	R12, SP
	RET

TEXT sigreturn<>(SB),NOSPLIT|NOFRAME,$0
	MOVL	$15, AX
	SYSCALL
	INT	$3

TEXT ·sigreturnAddress(SB),NOSPLIT,$0-8
	LEAQ	sigreturn<>(SB), AX
	MOVQ	AX, ret+0(FP)
	RET

TEXT ·CRC(SB),NOSPLIT,$0-36
	MOVL	sum+0(FP), AX
	MOVQ	b_base+8(FP), SI
	MOVQ	b_len+16(FP), CX
	NOTL	AX
words:
	CMPQ	CX, $8
	JB	bytes
	CRC32Q	(SI), AX
	ADDQ	$8, SI
	SUBQ	$8, CX
	JMP	words
bytes:
	JCXZQ	done
	CRC32B	(SI), AX
	INCQ	SI
	DECQ	CX
	JMP	bytes
done:
	NOTL	AX
	MOVL	AX, ret+32(FP)
	RET

TEXT ·Ticks(SB),NOSPLIT,$0-8
	RDTSC
	SHLQ	$32, DX
	ORQ	DX, AX
	MOVQ	AX, ret+0(FP)
	RET

TEXT ·CPUID(SB),NOSPLIT,$0-24
	MOVL	leaf+0(FP), AX
	MOVL	subleaf+4(FP), CX
	CPUID
	MOVL	AX, eax+8(FP)
	MOVL	BX, ebx+12(FP)
	MOVL	CX, ecx+16(FP)
	MOVL	DX, edx+20(FP)
	RET

TEXT ·XGETBV(SB),NOSPLIT,$0-4
	XORL	CX, CX
	XGETBV
	MOVL	AX, ret+0(FP)
	RET

TEXT ·Prefetch(SB),NOSPLIT|NOFRAME,$0-16
	MOVQ	addr+0(FP), AX
	MOVQ	size+8(FP), CX
line:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX)
	ADDQ	$64, AX
	SUBQ	$64, CX
	JGT	line
	RET

TEXT ·Pause(SB),NOSPLIT|NOFRAME,$0-0
	PAUSE
	RET

TEXT ·Load(SB),NOSPLIT,$0-16
	MOVQ	p+0(FP), AX
	MOVQ	(AX), AX
	MOVQ	AX, ret+8(FP)
	RET

TEXT ·Swap(SB),NOSPLIT,$0-25
	MOVQ	p+0(FP), BX
	MOVQ	old+8(FP), AX
	MOVQ	next+16(FP), CX
	LOCK
	CMPXCHGQ	CX, (BX)
	SETEQ	ret+24(FP)
	RET

TEXT ·startWorker(SB),NOSPLIT|NOFRAME,$0-16
	MOVQ	j+0(FP), BX
	MOVL	$const_SysClone, AX
	MOVL	$const_cloneBare, DI
	XORL	SI, SI
	LEAQ	Job_Thread(BX), DX
	MOVQ	DX, R10
	SYSCALL
	TESTQ	AX, AX
	JZ	wait
	MOVQ	AX, ret+8(FP)
	RET
wait:
	MOVL	Job_State(BX), DX
	CMPL	DX, $const_JobAsked
	JEQ	work
	MOVL	$const_SysFutex, AX
	LEAQ	Job_State(BX), DI
	MOVL	$const_FutexWait, SI
	XORL	R10, R10
	SYSCALL
	JMP	wait
work:
	MOVQ	Job_Nr(BX), AX
	MOVQ	Job_Args+0(BX), DI
	MOVQ	Job_Args+8(BX), SI
	MOVQ	Job_Args+16(BX), DX
	MOVQ	Job_Args+24(BX), R10
	MOVQ	Job_Args+32(BX), R8
	MOVQ	Job_Args+40(BX), R9
	SYSCALL
	MOVQ	AX, Job_Result(BX)
	MOVQ	$const_JobDone, Job_State(BX)
	LOCK
	INCQ	Job_Ringing(BX)
	MOVL	$const_SysWrite, AX
	MOVQ	Job_Bell(BX), DI
	LEAQ	Job_One(BX), SI
	MOVL	$8, DX
	SYSCALL
	LOCK
	DECQ	Job_Ringing(BX)
	JMP	wait

TEXT ·startThread(SB),NOSPLIT|NOFRAME,$0-48
	MOVL	$const_SysClone, AX
	MOVL	$const_cloneThread, DI
	ORQ	flags+32(FP), DI
	MOVQ	stack+0(FP), SI
	MOVQ	id+8(FP), DX
	MOVQ	DX, R10
	MOVQ	tls+16(FP), R8
	MOVQ	life+24(FP), BX
	SYSCALL
	TESTQ	AX, AX
	JZ	live
	MOVQ	AX, ret+40(FP)
	RET
live:
	MOVQ	-8(R8), R14
	XORPS	X15, X15
	XORL	BP, BP
	MOVQ	BX, DX
	MOVQ	(DX), AX
	CALL	AX
	MOVL	$const_SysExit, AX
	XORL	DI, DI
	SYSCALL
	INT	$3

TEXT ·Vfork(SB),NOSPLIT|NOFRAME,$0-56
	MOVQ	scratch+32(FP), R12
	MOVQ	top+40(FP), BX
	SUBQ	SP, BX
	MOVQ	(TLS), R13
	MOVQ	SP, SI
	MOVQ	R12, DI
	MOVQ	BX, CX
	REP; MOVSB
	MOVQ	nr+0(FP), AX
	MOVQ	a1+8(FP), DI
	MOVQ	a2+16(FP), SI
	MOVQ	a3+24(FP), DX
	XORL	R10, R10
	XORL	R8, R8
	SYSCALL
	TESTQ	AX, AX
	JZ	done
	MOVQ	R12, SI
	MOVQ	SP, DI
	MOVQ	BX, CX
	REP; MOVSB
	MOVQ	TLS, CX
	MOVQ	R13, 0(CX)(TLS*1)
done:
	MOVQ	AX, ret+48(FP)
	RET
