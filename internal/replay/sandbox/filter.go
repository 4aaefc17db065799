package sandbox

import "golang.org/x/sys/unix"

// Offsets in the kernel's seccomp_data.
const (
	atNumber    = 0
	atArch      = 4
	atArguments = 16
)

func load(at uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: at}
}

// jump skips yes rules if the test holds of the loaded word, and no rules otherwise.
func jump(test uint16, k uint32, yes, no uint8) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_JMP | test | unix.BPF_K, K: k, Jt: yes, Jf: no}
}

func verdict(action uint32) unix.SockFilter {
	return unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: action}
}

// filter returns a seccomp program that allows the listed system calls and kills for any other.
//
// It must also allow the exec that follows it, and no later one. That call has a sixth
// argument which the kernel ignores, and the filter wants the random ticket there. Exec
// clears the registers, so the program never learns it.
func filter(s Spec, ticket uint64) []unix.SockFilter {
	allow, kill := verdict(unix.SECCOMP_RET_ALLOW), verdict(unix.SECCOMP_RET_KILL_PROCESS)

	// The same numbers mean other calls at the 32-bit door.
	rules := []unix.SockFilter{load(atArch), jump(unix.BPF_JEQ, unix.AUDIT_ARCH_X86_64, 1, 0), kill, load(atNumber)}
	for _, number := range s.Syscalls {
		unless := func(argument uint32, test uint16, k uint32) {
			rules = append(rules, jump(unix.BPF_JEQ, number, 0, 4), load(atArguments+argument*8), jump(test, k, 0, 1), kill, allow)
		}
		switch number {
		case unix.SYS_MADVISE: // under root, the advice from MADV_HWPOISON up takes pages away from the machine
			unless(2, unix.BPF_JGE, unix.MADV_HWPOISON)
		case unix.SYS_MMAP: // the guard would not see such memory
			unless(3, unix.BPF_JSET, unix.MAP_SHARED|unix.MAP_HUGETLB)
		default:
			rules = append(rules, jump(unix.BPF_JEQ, number, 0, 1), allow)
		}
	}
	if s.Starting {
		rules = append(rules, jump(unix.BPF_JEQ, unix.SYS_EXECVEAT, 1, 0), verdict(unix.SECCOMP_RET_ERRNO|uint32(unix.ENOSYS)))
	}
	return append(rules,
		jump(unix.BPF_JEQ, unix.SYS_EXECVEAT, 0, 5),
		load(atArguments+5*8), jump(unix.BPF_JEQ, uint32(ticket), 0, 3),
		load(atArguments+5*8+4), jump(unix.BPF_JEQ, uint32(ticket>>32), 0, 1),
		allow, kill)
}
