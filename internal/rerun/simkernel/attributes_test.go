package simkernel

import (
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestANewFileHasItsModeAndTheTimeOfItsLastWrite(t *testing.T) {
	_, p, now := afterLiveChanges(t, false, func(fileLog) {})
	fd := p.model(now, question(unix.SYS_OPENAT, unix.AT_FDCWD, "new", 0, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o600)).Result
	check := func(want uint32, second uint64) {
		t.Helper()
		stat, _, _ := abi.NextPiece(p.model(now, question(unix.SYS_FSTAT, fd, "")).Data)
		if mode, at := binary.LittleEndian.Uint32(stat[modeAt:]), binary.LittleEndian.Uint64(stat[modifiedAt:]); mode != unix.S_IFREG|want || at != second {
			t.Errorf("its mode is %o and its time %d, want %o and %d", mode, at, want, second)
		}
	}
	p.last.Mono, p.last.Wall = 5e6, 1000e6
	p.model(now, question(unix.SYS_WRITE, fd, "text"))
	check(0o600, 1005)
	p.model(now, question(unix.SYS_FCHMOD, fd, "", 0o755))
	check(0o755, 1005)
	p.model(now, question(unix.SYS_FCHMODAT, unix.AT_FDCWD, "new", 0, 0o640))
	check(0o640, 1005)
}

func TestAFolderHasTheTimeOfTheLastChangeToItsNames(t *testing.T) {
	_, p, now := afterLiveChanges(t, false, func(fileLog) {})
	for i, q := range []*Question{
		question(unix.SYS_MKDIRAT, unix.AT_FDCWD, "/spool", 0, 0o700),
		question(unix.SYS_OPENAT, unix.AT_FDCWD, "/spool/job", 0, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC, 0o600),
		question(unix.SYS_UNLINKAT, unix.AT_FDCWD, "/spool/job"),
		question(unix.SYS_BIND, p.newSocket(now, unix.AF_UNIX, unix.SOCK_STREAM), "\x01\x00/spool/door\x00"),
	} {
		p.last.Mono, p.last.Wall = int64(i)*1e6, 1000e6
		p.model(now, q)
		stat, _, _ := abi.NextPiece(p.model(now, question(unix.SYS_NEWFSTATAT, unix.AT_FDCWD, "/spool")).Data)
		if at := binary.LittleEndian.Uint64(stat[modifiedAt:]); at != uint64(1000+i) {
			t.Errorf("after %s its time is %d, want %d", callName(q.Op), at, 1000+i)
		}
	}
}
