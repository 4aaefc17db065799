package kernel

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFilterIsJudgedByItsAnswer(t *testing.T) {
	for answer, want := range map[uint32]Judgement{
		unix.SECCOMP_RET_ALLOW: Allowed, unix.SECCOMP_RET_LOG: Allowed, unix.SECCOMP_RET_ERRNO | 1: Failed,
		unix.SECCOMP_RET_KILL_THREAD: Fatal, unix.SECCOMP_RET_KILL_PROCESS: Fatal, unix.SECCOMP_RET_TRAP: Fatal,
		unix.SECCOMP_RET_TRACE: Fatal, unix.SECCOMP_RET_USER_NOTIF: Fatal,
	} {
		f := Filter{
			{Code: unix.BPF_LD | unix.BPF_ABS, Operand: 4}, {Code: unix.BPF_JMP | unix.BPF_JEQ, Operand: unix.AUDIT_ARCH_X86_64, IfFalse: 4},
			{Code: unix.BPF_LD | unix.BPF_ABS}, {Code: unix.BPF_JMP | unix.BPF_JEQ, Operand: SysOpenat, IfTrue: 1},
			{Code: unix.BPF_RET, Operand: unix.SECCOMP_RET_ALLOW}, {Code: unix.BPF_RET, Operand: answer},
		}
		if got := f.Worst(SysRead, SysOpenat); got != want || f.Worst(SysRead) != Allowed {
			t.Errorf("the answer %#x is judged %d, not %d", answer, got, want)
		}
	}
	for _, broken := range []Filter{nil, {{Code: unix.BPF_JMP, Operand: 1 << 31}}, {{Code: unix.BPF_LD | unix.BPF_ABS, Operand: 64}}} {
		if broken.Worst(SysRead) != Fatal {
			t.Errorf("%v is taken to spare a call", broken)
		}
	}
}

// randomFilter computes with the arguments of getppid, and allows or fails that call by the result. It allows all others.
func randomFilter(dice *rand.Rand) Filter {
	const length = 30
	allow := Instruction{Code: unix.BPF_RET, Operand: unix.SECCOMP_RET_ALLOW}
	f := Filter{{Code: unix.BPF_LD | unix.BPF_ABS}, {Code: unix.BPF_JMP | unix.BPF_JEQ, Operand: unix.SYS_GETPPID, IfTrue: 1}, allow, {Code: unix.BPF_ST}}
	pick := func(codes ...uint16) uint16 { return codes[dice.IntN(len(codes))] }
	for left := length; left > 0; left-- {
		in := Instruction{Operand: 1 + dice.Uint32N(31)}
		switch dice.IntN(5) {
		case 0:
			in = Instruction{Code: unix.BPF_LD | unix.BPF_ABS, Operand: 16 + 4*dice.Uint32N(12)}
		case 1:
			in.Code = unix.BPF_ALU | pick(unix.BPF_DIV, unix.BPF_LSH, unix.BPF_RSH, unix.BPF_NEG)
		case 2:
			in.Code = unix.BPF_ALU | pick(unix.BPF_ADD, unix.BPF_SUB, unix.BPF_MUL, unix.BPF_OR, unix.BPF_AND, unix.BPF_XOR) | pick(unix.BPF_K, unix.BPF_X)
		case 3:
			in.Code = unix.BPF_JMP | pick(unix.BPF_JEQ, unix.BPF_JGT, unix.BPF_JGE, unix.BPF_JSET) | pick(unix.BPF_K, unix.BPF_X)
			in.IfTrue, in.IfFalse = uint8(dice.IntN(min(left, 3))), uint8(dice.IntN(min(left, 3)))
		default:
			in = Instruction{Code: pick(unix.BPF_ST, unix.BPF_STX, unix.BPF_LD|unix.BPF_MEM, unix.BPF_LDX|unix.BPF_MEM, unix.BPF_MISC|unix.BPF_TAX, unix.BPF_MISC|unix.BPF_TXA)}
		}
		f = append(f, in)
	}
	return append(f, Instruction{Code: unix.BPF_JMP | unix.BPF_JSET, Operand: 2, IfTrue: 1}, allow, Instruction{Code: unix.BPF_RET, Operand: unix.SECCOMP_RET_ERRNO | EPERM})
}

// A filter cannot be removed, so each is tried in a child.
func TestAFilterIsJudgedAsLinuxJudgesIt(t *testing.T) {
	seed, err := strconv.ParseUint(os.Getenv("FILTER_SEED"), 10, 64)
	if err != nil {
		for seed := range 40 {
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
			child.Env = append(os.Environ(), "FILTER_SEED="+strconv.Itoa(seed))
			if out, err := child.CombinedOutput(); err != nil {
				t.Errorf("seed %d: %v\n%s", seed, err, out)
			}
		}
		return
	}
	runtime.LockOSThread()
	dice := rand.New(rand.NewPCG(seed, 0))
	f := randomFilter(dice)
	program := [2]uintptr{uintptr(len(f)), Addr(&f[0])}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		t.Fatal(err)
	}
	if result := Call3(SysSeccomp, unix.SECCOMP_SET_MODE_FILTER, 0, Addr(&program)); result != 0 {
		t.Fatalf("Linux answers %d to %v", result, f)
	}
	for range 200 {
		var a [6]uintptr
		for i := range a {
			a[i] = uintptr(dice.Uint64() >> dice.IntN(64))
		}
		failed := Call(unix.SYS_GETPPID, a[0], a[1], a[2], a[3], a[4], a[5]) == -EPERM
		if judged := f.Judge(unix.SYS_GETPPID, &a); judged == Fatal || failed != (judged == Failed) {
			t.Fatalf("%v: with %x, it is judged %d, and whether it failed is %v", f, a, judged, failed)
		}
	}
}
