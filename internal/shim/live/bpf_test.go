package live

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFilterAllowsOnlyWhatItIsSureTo(t *testing.T) {
	const load, jump = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_K
	allow, kill := bpfInstruction{code: unix.BPF_RET, operand: unix.SECCOMP_RET_ALLOW}, bpfInstruction{code: unix.BPF_RET, operand: unix.SECCOMP_RET_KILL_PROCESS}
	filter := seccompFilter{
		{code: load, operand: 4},
		{code: jump | unix.BPF_JEQ, operand: unix.AUDIT_ARCH_X86_64, ifTrue: 1},
		kill,
		{code: load},
		{code: jump | unix.BPF_JGE, operand: 100, ifFalse: 1},
		kill,
		{code: jump | unix.BPF_JEQ, operand: 7, ifFalse: 1},
		{code: unix.BPF_RET, operand: unix.SECCOMP_RET_ERRNO | 1},
		{code: jump | unix.BPF_JEQ, operand: 8, ifTrue: 1},
		{code: jump | unix.BPF_JA, operand: 1},
		{code: load, operand: 16}, // the first argument
		allow,
	}
	for call, want := range map[uint32]bool{0: true, 7: false, 8: false, 99: true, 100: false, 101: false} {
		if got := filter.allows(call); got != want {
			t.Errorf("call %d is allowed: %v", call, got)
		}
	}
	if filterAt(8).allows(0) || filter[:4].allows(0) {
		t.Error("a filter that the kernel would refuse allows a call")
	}
}
