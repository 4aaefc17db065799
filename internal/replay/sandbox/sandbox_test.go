package sandbox

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// A hostile program need not be Go, nor start as Go does. These are a few instructions in an ELF file.
const (
	base   = 0x400000
	textAt = base + 0x100 // a string for the program's use
	codeAt = base + 0x800
)

func sys(number uint32, args ...int32) []byte {
	code := binary.LittleEndian.AppendUint32([]byte{0xb8}, number) // mov eax
	movs := [][]byte{{0x48, 0xc7, 0xc7}, {0x48, 0xc7, 0xc6}, {0x48, 0xc7, 0xc2}, {0x49, 0xc7, 0xc2}, {0x49, 0xc7, 0xc0}}
	for i, arg := range args {
		code = binary.LittleEndian.AppendUint32(append(code, movs[i]...), uint32(arg))
	}
	return append(code, 0x0f, 0x05)
}

// program writes an executable that runs code and then exits with 0.
func program(t testing.TB, text string, code ...[]byte) string {
	body := slices.Concat(append(code, sys(unix.SYS_EXIT_GROUP, 0))...)
	size := uint64(codeAt - base + len(body))
	var headers bytes.Buffer
	_ = binary.Write(&headers, binary.LittleEndian, elf.Header64{
		Ident: [16]byte{0x7f, 'E', 'L', 'F', 2, 1, 1}, Type: uint16(elf.ET_EXEC), Machine: uint16(elf.EM_X86_64),
		Version: 1, Entry: codeAt, Phoff: 64, Ehsize: 64, Phentsize: 56, Phnum: 1,
	})
	_ = binary.Write(&headers, binary.LittleEndian, elf.Prog64{
		Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_W | elf.PF_X), Vaddr: base, Filesz: size, Memsz: size,
	})
	file := make([]byte, size)
	copy(file, headers.Bytes())
	copy(file[textAt-base:], text)
	copy(file[codeAt-base:], body)
	path := filepath.Join(t.TempDir(), "hostile")
	if err := os.WriteFile(path, file, 0o755); err != nil {
		t.Fatal(err)
	}
	return path
}

func confine(t testing.TB, path string) (pid int, channel *os.File) { return confineAs(t, path, false) }

func confineAs(t testing.TB, path string, starting bool) (pid int, channel *os.File) {
	f, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(pair[1])
	pid, err = Start(Spec{Program: f, Env: []string{"A=b"}, Channel: pair[1], As: abi.TapeFD, Syscalls: abi.TapeSyscalls[:], Starting: starting})
	if err != nil {
		t.Fatal(err)
	}
	return pid, os.NewFile(uintptr(pair[0]), "channel")
}

func wait(t testing.TB, pid int) (status unix.WaitStatus) {
	if _, err := unix.Wait4(pid, &status, 0, nil); err != nil {
		t.Fatal(err)
	}
	return status
}

func TestHostileProgramsAreKilled(t *testing.T) {
	target := filepath.Join(t.TempDir(), "target")
	harmless := program(t, "")
	for name, path := range map[string]string{
		"open":     program(t, target, sys(unix.SYS_OPEN, textAt, unix.O_CREAT|unix.O_WRONLY, 0o600)),
		"openat":   program(t, target, sys(unix.SYS_OPENAT, unix.AT_FDCWD, textAt, unix.O_CREAT|unix.O_WRONLY, 0o600)),
		"x32 open": program(t, target, sys(1<<30|unix.SYS_OPEN, textAt, unix.O_CREAT|unix.O_WRONLY, 0o600)),
		"socket":   program(t, "", sys(unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_STREAM, 0)),
		"io_uring": program(t, "", sys(unix.SYS_IO_URING_SETUP, 1, textAt)),
		"fork":     program(t, "", sys(unix.SYS_FORK)),
		"kill":     program(t, "", sys(unix.SYS_KILL, 1, 0)),
		"execve":   program(t, harmless, sys(unix.SYS_EXECVE, textAt, 0, 0)),
		"execveat": program(t, harmless, sys(unix.SYS_EXECVEAT, unix.AT_FDCWD, textAt, 0, 0, 0)),
		"share":    program(t, "", sys(unix.SYS_MMAP, 0, 4096, unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS, -1)),
		"poison":   program(t, "", sys(unix.SYS_MADVISE, 0, 0, unix.MADV_HWPOISON)),
	} {
		pid, channel := confine(t, path)
		if status := wait(t, pid); status.Signal() != unix.SIGSYS {
			t.Errorf("%s: ended with status %#x, want SIGSYS", name, status)
		}
		channel.Close()
		if _, err := os.Stat(target); err == nil {
			t.Fatalf("%s: the program made a file", name)
		}

		// The same program, unconfined, shows that the sandbox is what stopped it.
		if err := exec.Command(path).Run(); err != nil {
			t.Errorf("%s: unconfined: %v", name, err)
		}
		if err := os.Remove(target); err != nil && strings.HasPrefix(name, "open") {
			t.Errorf("%s: unconfined, it made no file: %v", name, err)
		}
	}
}

func TestAStartingProgramOutlivesACallThatIsNotMade(t *testing.T) {
	target := filepath.Join(t.TempDir(), "target")
	pid, channel := confineAs(t, program(t, target, sys(unix.SYS_OPENAT, unix.AT_FDCWD, textAt, unix.O_CREAT|unix.O_WRONLY, 0o600)), true)
	defer channel.Close()
	status := wait(t, pid)
	if _, err := os.Stat(target); err == nil || status != 0 {
		t.Errorf("it ended with status %#x, and of its file: %v", status, err)
	}
}

// At the 32-bit door, the number of mmap is that of link.
func TestThe32BitDoorIsShut(t *testing.T) {
	call := sys(unix.SYS_MMAP)
	copy(call[len(call)-2:], []byte{0xcd, 0x80})
	pid, channel := confine(t, program(t, "", call))
	defer channel.Close()
	if status := wait(t, pid); !status.Signaled() { // SIGSEGV on a kernel built without the door
		t.Errorf("ended with status %#x, want a signal", status)
	}
}

func talker(t *testing.T) string {
	return program(t, "hello", sys(unix.SYS_WRITE, abi.TapeFD, textAt, 5), []byte{0xeb, 0xfe}) // then spins
}

func TestOnlyTheChannelIsInherited(t *testing.T) {
	leaked, err := unix.Dup(1) // without close-on-exec, as from a careless shell
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(leaked)
	pid, channel := confine(t, talker(t))
	defer channel.Close()
	defer wait(t, pid)
	defer func() { _ = unix.Kill(pid, unix.SIGKILL) }()
	if _, err := io.ReadFull(channel, make([]byte, 5)); err != nil {
		t.Fatal(err)
	}
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil || len(open) != 1 || open[0].Name() != "3" {
		t.Errorf("its descriptors are %v (%v), want only 3", open, err)
	}
}

func TestAGluttonIsKilledAndNoOther(t *testing.T) {
	defer func(usual *guard) { theGuard = usual }(theGuard)
	theGuard = &guard{allowance: func() uint64 { return 32 << 20 }}
	modest, channel := confine(t, talker(t))
	defer channel.Close()
	defer wait(t, modest)
	defer func() { _ = unix.Kill(modest, unix.SIGKILL) }()

	take := sys(unix.SYS_MMAP, 0, 128<<20, unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE, -1)
	glutton, idle := confine(t, program(t, "", take, sys(unix.SYS_READ, abi.TapeFD, textAt, 1)))
	defer idle.Close()
	defer time.AfterFunc(time.Minute, func() { _, _ = idle.Write([]byte{0}) }).Stop()
	if status := wait(t, glutton); status.Signal() != unix.SIGKILL {
		t.Errorf("the glutton ended with status %#x, want SIGKILL", status)
	}
	if pid, _ := unix.Wait4(modest, nil, unix.WNOHANG, nil); pid != 0 {
		t.Fatal("the other was killed too")
	}
}

func TestChildrenDieWithTheirParent(t *testing.T) {
	if path := os.Getenv("SANDBOX_TEST_PROGRAM"); path != "" {
		pid, channel := confine(t, path)
		_, _ = io.ReadFull(channel, make([]byte, 5))
		fmt.Println(pid)
		_ = unix.Kill(os.Getpid(), unix.SIGKILL)
	}
	parent := exec.Command(os.Args[0], "-test.run", t.Name())
	parent.Env = append(os.Environ(), "SANDBOX_TEST_PROGRAM="+talker(t))
	out, _ := parent.Output()
	var pid int
	if _, err := fmt.Sscan(string(out), &pid); err != nil {
		t.Fatalf("the parent said %q", out)
	}
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)); err != nil || bytes.Contains(stat, []byte(") Z ")) {
			return
		}
	}
	_ = unix.Kill(pid, unix.SIGKILL)
	t.Error("the child outlived its parent")
}

func BenchmarkStart(b *testing.B) {
	path := program(b, "")
	for b.Loop() {
		pid, channel := confine(b, path)
		wait(b, pid)
		channel.Close()
	}
}
