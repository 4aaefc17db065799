#include "go_asm.h"
#include "textflag.h"

TEXT ·Add(SB),NOSPLIT|NOFRAME,$0-40
	MOVQ	$const_queueAt, BX
	CMPQ	Queue_open(BX), $0
	JEQ	done
claim:
	MOVQ	Queue_tail(BX), DX
	MOVQ	Queue_head(BX), AX
	ADDQ	Queue_mask(BX), DX
	CMPQ	AX, DX
	JHI	full
	LEAQ	1(AX), CX
	LOCK
	CMPXCHGQ	CX, Queue_head(BX)
	JNE	claim

	ANDQ	Queue_mask(BX), AX
	IMULQ	$slot__size, AX
	LEAQ	Queue_slots(BX)(AX*1), CX
	MOVQ	goroutine+8(FP), AX
	MOVQ	AX, slot_Goroutine(CX)
	MOVQ	object+16(FP), AX
	MOVQ	AX, slot_Object(CX)
	MOVQ	other+24(FP), AX
	MOVQ	AX, slot_Other(CX)
	MOVQ	site+32(FP), AX
	MOVQ	AX, slot_Site(CX)
	MOVQ	kind+0(FP), AX
	MOVQ	AX, slot_Kind(CX)
	JMP	done
full:
	MOVQ	$1, Queue_lost(BX)
done:
	// As in the gate, no register may show which path was taken.
	XORL	AX, AX
	XORL	CX, CX
	XORL	DX, DX
	RET
