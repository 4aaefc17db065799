package sandbox

import (
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// filter returns a seccomp program that allows the listed system calls and kills for any other.
//
// It must also allow the exec that follows it, and no later one. That call has a sixth
// argument which the kernel ignores, and the filter wants the random ticket there. Exec
// clears the registers, so the program never learns it.
func filter(s Spec, ticket uint64) []unix.SockFilter {
	allow, kill := returns(unix.SECCOMP_RET_ALLOW), returns(unix.SECCOMP_RET_KILL_PROCESS)
	rules := []rule{onUnsafeMemoryCall(kill)}
	for _, number := range s.Syscalls {
		rules = append(rules, onCall(number, allow))
	}
	const atTicket = atArguments + 5*8
	withTicket := onWord(atTicket, bpf.JumpEqual, uint32(ticket), onWord(atTicket+4, bpf.JumpEqual, uint32(ticket>>32), allow))
	rules = append(rules, onCall(unix.SYS_EXECVEAT, append(withTicket, kill...)))
	otherwise := kill
	if s.Starting {
		otherwise = returns(unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS))
	}
	return assemble(append(rules, otherwise))
}
