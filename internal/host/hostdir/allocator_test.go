package hostdir

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
)

func TestAllocations(t *testing.T) {
	t.Chdir(t.TempDir())
	d, err := Open("host", Config{Name: "a", Allocates: true})
	must.Do(t, err)
	defer d.Close()
	file, err := os.Create(filepath.Join("host", processesFolder, "image"))
	must.Do(t, err)
	defer file.Close()
	elsewhere, err := unix.MemfdCreate("elsewhere", unix.MFD_CLOEXEC)
	must.Do(t, err)
	defer unix.Close(elsewhere)

	granted := func(a abi.Allocation, files ...int) bool {
		conn, err := net.DialUnix("unixpacket", nil, &net.UnixAddr{Name: filepath.Join("host", abi.AllocatorFile)})
		must.Do(t, err)
		defer conn.Close()
		_, _, _ = conn.WriteMsgUnix(kernel.BytesOf(&a), unix.UnixRights(files...), nil) // if it fails, nothing is granted
		n, _ := conn.Read(make([]byte, 1))
		return n == 1
	}
	good, fd := abi.Allocation{Count: 1, Spans: [256]abi.Span{{Start: 1 << 20, End: 2 << 20}}}, int(file.Fd())
	for name, wrongly := range map[string]bool{
		"no file":                 granted(good),
		"two files":               granted(good, fd, fd),
		"another file system":     granted(good, elsewhere),
		"too many spans":          granted(abi.Allocation{Count: 257}, fd),
		"a span that is reversed": granted(abi.Allocation{Count: 1, Spans: [256]abi.Span{{Start: 2, End: 1}}}, fd),
		"a span that is huge":     granted(abi.Allocation{Count: 1, Spans: [256]abi.Span{{End: 1 << 63}}}, fd),
	} {
		if wrongly {
			t.Errorf("a request with %s was granted", name)
		}
	}
	ok := granted(good, fd)
	var stat unix.Stat_t
	must.Do(t, unix.Fstat(fd, &stat))
	if !ok || stat.Size != 0 || 512*stat.Blocks < 1<<20 {
		t.Errorf("granted is %v, and the file has a size of %d and %d blocks; want 1 MB allocated beyond its end", ok, stat.Size, stat.Blocks)
	}
}
