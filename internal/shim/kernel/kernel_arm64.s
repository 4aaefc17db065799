#include "textflag.h"

TEXT ·callNative(SB),NOSPLIT|NOFRAME,$0-64
	MOVD	nr+0(FP), R8
	MOVD	a1+8(FP), R0
	MOVD	a2+16(FP), R1
	MOVD	a3+24(FP), R2
	MOVD	a4+32(FP), R3
	MOVD	a5+40(FP), R4
	MOVD	a6+48(FP), R5
	SVC
	MOVD	R0, ret+56(FP)
	RET

TEXT ·CRC(SB),NOSPLIT|NOFRAME,$0-36
	MOVWU	sum+0(FP), R0
	MOVD	b_base+8(FP), R1
	MOVD	b_len+16(FP), R2
	MVNW	R0, R0
words:
	CMP	$8, R2
	BLO	bytes
	MOVD.P	8(R1), R3
	CRC32CX	R3, R0
	SUB	$8, R2
	B	words
bytes:
	CBZ	R2, done
	MOVBU.P	1(R1), R3
	CRC32CB	R3, R0
	SUB	$1, R2
	B	bytes
done:
	MVNW	R0, R0
	MOVW	R0, ret+32(FP)
	RET

// The ring's protocol counts on amd64's order of memory, so Load and Swap are full barriers on both sides.
#define BARRIER DMB $0xb

// Only a process on one thread gains by this, and none is here.
TEXT ·Prefetch(SB),NOSPLIT|NOFRAME,$0-16
	RET

TEXT ·Pause(SB),NOSPLIT|NOFRAME,$0-0
	YIELD
	RET

TEXT ·Load(SB),NOSPLIT|NOFRAME,$0-16
	MOVD	p+0(FP), R0
	BARRIER
	LDAR	(R0), R0
	MOVD	R0, ret+8(FP)
	RET

TEXT ·Swap(SB),NOSPLIT|NOFRAME,$0-25
	MOVD	p+0(FP), R0
	MOVD	old+8(FP), R1
	MOVD	next+16(FP), R2
	BARRIER
again:
	LDAXR	(R0), R3
	CMP	R1, R3
	BNE	done
	STLXR	R2, (R0), R4
	CBNZ	R4, again
done:
	BARRIER
	CSET	EQ, R0
	MOVB	R0, ret+24(FP)
	RET

// The rest serve only exact recording, which arm64 does not have. The linker still wants them.
#define ABSENT(name) TEXT name(SB),NOSPLIT|NOFRAME,$0; UNDEF

ABSENT(·callC)
ABSENT(·sigreturnAddress)
ABSENT(·Ticks)
ABSENT(·CPUID)
ABSENT(·XGETBV)
ABSENT(·startWorker)
ABSENT(·startThread)
ABSENT(·Vfork)
ABSENT(·startSeat)
ABSENT(·enterSeat)
ABSENT(·leaveSeat)
ABSENT(·vacateSeat)
ABSENT(·runRelayed)
ABSENT(·takeOver)
ABSENT(·handBack)
