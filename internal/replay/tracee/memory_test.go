package tracee

import (
	"encoding/binary"
	"io"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

// onePage starts a shell that passes for a process with one page of memory, which holds its extents.
// Given a line, it becomes another program.
func onePage(t *testing.T) (*Process, *exec.Cmd, io.Writer) {
	sh := exec.CommandContext(t.Context(), "sh", "-c", "echo; read line; exec cat")
	in, out := must.Get(sh.StdinPipe()), must.Get(sh.StdoutPipe())
	must.Do(t, sh.Start())
	must.Get(out.Read(make([]byte, 1))) // so it has been loaded

	p := &Process{pid: sh.Process.Pid}
	maps := must.Get(must.Get(procfs.NewProc(p.pid)).ProcMaps())
	unused := maps[slices.IndexFunc(maps, func(m *procfs.ProcMap) bool { return m.Pathname == "[stack]" })].StartAddr
	p.header.Memory = uint64(unused)
	b := must.Get(binary.Append(nil, binary.LittleEndian, abi.Memory{{Start: uint64(unused), End: uint64(unused) + abi.PageSize}}))
	must.Get(unix.ProcessVMWritev(p.pid, []unix.Iovec{{Base: &b[0], Len: uint64(len(b))}}, []unix.RemoteIovec{{Base: unused, Len: len(b)}}, 0))
	return p, sh, in
}

// A process that has just been killed lists no mappings, and that is no error. Linux 6.18 then
// refuses its pagemap, which hides the mistake, so every other try takes the memory away by an exec.
// That must land between two readings, so there are many tries.
func TestMemoryThatGoesAsItIsReadIsNotAllZeros(t *testing.T) {
	for try := range 200 {
		p, sh, in := onePage(t)
		want := must.Get(p.Digest())
		time.AfterFunc(time.Duration(try)*5*time.Microsecond, func() {
			if try%2 == 0 {
				_ = sh.Process.Kill()
			} else {
				_, _ = in.Write([]byte{'\n'})
			}
		})
		got, err := want, error(nil)
		for err == nil && got == want {
			got, err = p.Digest()
		}
		_, gone := p.Extents() // or else the new program's stack is where the old one was
		_, _ = sh.Process.Kill(), sh.Wait()
		if err == nil && gone != nil {
			t.Fatalf("try %d: its digest went from %v to %v, with no error", try, want, got)
		}
	}
}
