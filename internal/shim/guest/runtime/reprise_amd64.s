//go:build reprise

#include "go_asm.h"
#include "textflag.h"

// Each stub leaves the general registers as its instruction would. The caller is assembly that
// may use any of them, and the port clears them all. The first 80 bytes of a frame are for the
// call into Go.

#define SAVE \
	MOVQ BX, 80(SP); MOVQ CX, 88(SP); MOVQ DX, 96(SP); MOVQ SI, 104(SP); MOVQ DI, 112(SP); \
	MOVQ R8, 120(SP); MOVQ R9, 128(SP); MOVQ R10, 136(SP); MOVQ R11, 144(SP); \
	MOVQ R12, 152(SP); MOVQ R13, 160(SP); MOVQ R14, 168(SP); MOVQ R15, 176(SP)

#define RESTORE \
	MOVQ 80(SP), BX; MOVQ 88(SP), CX; MOVQ 96(SP), DX; MOVQ 104(SP), SI; MOVQ 112(SP), DI; \
	MOVQ 120(SP), R8; MOVQ 128(SP), R9; MOVQ 136(SP), R10; MOVQ 144(SP), R11; \
	MOVQ 152(SP), R12; MOVQ 160(SP), R13; MOVQ 168(SP), R14; MOVQ 176(SP), R15

// ASK leaves the answer for AX, BX, CX and DX at 24(SP).
#define ASK(which) \
	SAVE; \
	MOVQ $which, 0(SP); MOVL AX, AX; MOVQ AX, 8(SP); MOVL CX, CX; MOVQ CX, 16(SP); \
	CALL ·repriseInstruction(SB); \
	RESTORE; \
	MOVL 24(SP), AX; MOVL 36(SP), DX

TEXT ·repriseSYSCALL(SB),NOSPLIT,$184-0
	CMPB	·repriseOn(SB), $0
	JNE	port
	SYSCALL
	RET
port:
	SAVE
	MOVQ	AX, 0(SP)
	MOVQ	DI, 8(SP)
	MOVQ	SI, 16(SP)
	MOVQ	DX, 24(SP)
	MOVQ	R10, 32(SP)
	MOVQ	R8, 40(SP)
	MOVQ	R9, 48(SP)
	CALL	·repriseRawSyscall(SB)
	RESTORE
	MOVQ	56(SP), AX
	RET

TEXT ·repriseCPUID(SB),NOSPLIT,$184-0
	CMPB	·repriseOn(SB), $0
	JNE	port
	CPUID
	RET
port:
	ASK(const_repriseAskCPUID)
	MOVL	28(SP), BX
	MOVL	32(SP), CX
	RET

TEXT ·repriseXGETBV(SB),NOSPLIT,$184-0
	CMPB	·repriseOn(SB), $0
	JNE	port
	XGETBV
	RET
port:
	ASK(const_repriseAskXGETBV)
	RET

TEXT ·repriseRDTSC(SB),NOSPLIT,$184-0
	CMPB	·repriseOn(SB), $0
	JNE	port
	RDTSC
	RET
port:
	ASK(const_repriseAskRDTSC)
	RET

TEXT ·repriseRDTSCP(SB),NOSPLIT,$184-0
	CMPB	·repriseOn(SB), $0
	JNE	port
	RDTSCP
	RET
port:
	ASK(const_repriseAskRDTSC)
	XORL	CX, CX // the one thread is always on processor 0
	RET
