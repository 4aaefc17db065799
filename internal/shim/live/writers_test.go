package live

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/kernel"
	"reprise.dev/reprise/internal/shim/port"
)

func TestTimesThatAJobOfTheProcessSetsAreNoChange(t *testing.T) {
	f, err := os.Create(filepath.Join(t.TempDir(), "table"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	d := new(driver)
	w := &d.writers
	w.count, w.files[0] = 1, watchedFile{id: identify(int64(f.Fd()), new(kernel.Stat)), fd: int64(f.Fd())}
	seenAsChange := func(seconds int64) bool {
		if err := os.Chtimes(f.Name(), time.Time{}, time.Unix(seconds, 0)); err != nil {
			t.Fatal(err)
		}
		d.lookForWriters()
		return w.doubted > 0
	}
	d.afterCall(&exchange{call: &port.Call{Op: syscall.SYS_UTIMENSAT}, record: abi.Record{Kind: abi.Pending}})
	if seenAsChange(1) {
		t.Error("the job was taken for another process")
	}
	d.afterCall(&exchange{call: &port.Call{Op: syscall.SYS_UTIMENSAT, Flags: abi.Collect}})
	if !seenAsChange(2) {
		t.Error("a change after the job was missed")
	}
}
