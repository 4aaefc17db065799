#include "go_asm.h"
#include "textflag.h"

#define FUTEX(word, op) \
	MOVL	$const_SysFutex, AX; \
	LEAQ	word(BX), DI; \
	MOVL	$op, SI; \
	XORL	R10, R10; \
	SYSCALL

TEXT ·startSeat(SB),NOSPLIT|NOFRAME,$0-16
	MOVQ	s+0(FP), BX
	MOVL	$const_SysClone, AX
	MOVL	$const_cloneSeat, DI
	XORL	SI, SI
	LEAQ	Seat_id(BX), DX
	MOVQ	DX, R10
	LEAQ	(Seat_g+8)(BX), R8
	SYSCALL
	TESTQ	AX, AX
	JNZ	2(PC)
	JMP	serveSeat<>(SB)
	MOVQ	AX, ret+8(FP)
	RET

// vacateSeat leaves the stack to the new thread, which also inherits the TLS.
TEXT ·vacateSeat(SB),NOSPLIT|NOFRAME,$0-16
	MOVQ	s+0(FP), BX
	MOVL	$const_SysClone, AX
	MOVL	$const_cloneSuccessor, DI
	XORL	SI, SI
	SYSCALL
	TESTQ	AX, AX
	JLE	done
	MOVL	$const_SysArchPrctl, AX
	MOVL	$const_setFS, DI
	LEAQ	(Seat_g+8)(BX), SI
	SYSCALL
	JMP	serveSeat<>(SB)
done:
	MOVQ	AX, ret+8(FP)
	RET

// serveSeat is the loop of a seat's thread, with the Seat in BX. It does not use the stack.
TEXT serveSeat<>(SB),NOSPLIT|NOFRAME,$0
wait:
	MOVL	Seat_state(BX), DX
	CMPL	DX, $const_seatEntered
	JEQ	enter
	CMPL	DX, $const_seatWorking
	JEQ	work
	CMPL	DX, $const_seatEnded
	JEQ	end
	FUTEX(Seat_state, const_FutexWait)
	JMP	wait
enter:
	MOVQ	$const_seatIdle, Seat_state(BX)
	MOVQ	Seat_SP(BX), SP
	MOVQ	Seat_BP(BX), BP
	RET // from enterSeat
work:
	MOVQ	Seat_job(BX), R12
	MOVQ	Job_Nr(R12), AX
	MOVQ	Job_Args+0(R12), DI
	MOVQ	Job_Args+8(R12), SI
	MOVQ	Job_Args+16(R12), DX
	MOVQ	Job_Args+24(R12), R10
	MOVQ	Job_Args+32(R12), R8
	MOVQ	Job_Args+40(R12), R9
	SYSCALL
	MOVQ	AX, Job_Result(R12)
	MOVQ	$const_seatIdle, Seat_state(BX)
	MOVQ	$const_JobDone, Job_State(R12)
	LOCK
	INCQ	Job_Ringing(R12)
	MOVL	$const_SysWrite, AX
	MOVQ	Job_Bell(R12), DI
	LEAQ	Job_One(R12), SI
	MOVL	$8, DX
	SYSCALL
	LOCK
	DECQ	Job_Ringing(R12)
	JMP	wait
end:
	MOVL	$const_SysExit, AX
	XORL	DI, DI
	SYSCALL
	INT	$3

TEXT ·enterSeat(SB),NOSPLIT|NOFRAME,$0-8
	MOVQ	s+0(FP), BX
	MOVQ	SP, Seat_SP(BX)
	MOVQ	BP, Seat_BP(BX)
	MOVQ	(TLS), AX
	MOVQ	AX, Seat_g(BX)
	MOVQ	$const_seatEntered, Seat_state(BX)
	MOVL	$1, DX
	FUTEX(Seat_state, const_FutexWake)
wait:
	MOVL	Seat_left(BX), DX
	TESTL	DX, DX
	JNZ	back
	FUTEX(Seat_left, const_FutexWait)
	JMP	wait
back:
	MOVQ	Seat_SP(BX), SP
	MOVQ	Seat_BP(BX), BP
	RET // from leaveSeat

TEXT ·leaveSeat(SB),NOSPLIT|NOFRAME,$0-8
	MOVQ	s+0(FP), BX
	MOVQ	SP, Seat_SP(BX)
	MOVQ	BP, Seat_BP(BX)
	MOVQ	$1, Seat_left(BX)
	MOVL	$1, DX
	FUTEX(Seat_left, const_FutexWake)
	JMP	serveSeat<>(SB)
