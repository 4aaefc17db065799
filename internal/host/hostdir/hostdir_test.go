package hostdir_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/shim/abi"
)

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, path string) *hostdir.Dir {
	d, err := hostdir.Open(path, hostdir.Config{Name: "host", RingSize: abi.MinRingSize})
	ok(t, err)
	t.Cleanup(func() { ok(t, d.Close()) })
	return d
}

func openRing(t testing.TB, d *hostdir.Dir, p *hostdirtest.Process) *hostdir.Ring {
	ring, err := d.OpenRing(p.ID)
	ok(t, err)
	t.Cleanup(func() { ok(t, ring.Close()) })
	return ring
}

var buffer [hostdir.ReadBuffer]byte

func TestOneAgentAtATime(t *testing.T) {
	d := open(t, t.TempDir())
	if _, err := hostdir.Open(d.Path(), hostdir.Config{}); err == nil || !strings.Contains(err.Error(), "another agent") {
		t.Errorf("a second agent: got %v", err)
	}
	d.SetClockOffset(12345)
	ok(t, d.SetBookmark([]byte("here")))
	ok(t, d.Close())

	next := open(t, d.Path())
	if mark, err := next.Bookmark(); string(mark) != "here" || next.ClockOffset() != 12345 {
		t.Errorf("the next agent found the offset %d, the bookmark %q and %v", next.ClockOffset(), mark, err)
	}
}

func TestRingGoesRoundAndGivesBackMemory(t *testing.T) {
	d := open(t, t.TempDir())
	p := hostdirtest.Start(t, d.Path(), "a")
	ring := openRing(t, d, p)
	var at, read uint64
	for i := 0; at < 5*abi.MinRingSize; {
		for ; p.HasRoom(i * 7919 % 500_000); i++ {
			p.Add(abi.Record{Kind: abi.Syscall, Data: bytes.Repeat([]byte{byte(i)}, i*7919%500_000)})
		}
		var err error
		at, err = ring.Read(at, ring.State().Head, &buffer, func(r *abi.Record) bool {
			if want := p.Logged[read]; r.Seq != read || r.Time != want.Time || !bytes.Equal(r.Data, want.Data) {
				t.Fatalf("record %d came back changed", read)
			}
			read++
			return true
		})
		ok(t, err)
		ring.Release(at)
	}
	var stat syscall.Stat_t
	ok(t, syscall.Stat(p.RingFile(), &stat))
	if int(read) != len(p.Logged) || stat.Blocks*512 > 2*abi.RingBlock {
		t.Errorf("read %d of %d records, and the empty ring holds %d bytes", read, len(p.Logged), stat.Blocks*512)
	}
	if !ring.Alive() {
		t.Error("a living process is taken for dead")
	}
	if p.Kill(); ring.Alive() {
		t.Error("a dead process is taken for living")
	}
}

func TestFloorStopsAPausedCommit(t *testing.T) {
	d := open(t, t.TempDir())
	p := hostdirtest.Start(t, d.Path(), "a")
	ring := openRing(t, d, p)
	paused := p.Stamp(abi.Record{Kind: abi.Clock})
	floor := d.Now() + time.Hour.Microseconds()
	ring.RaiseFloor(floor)
	if r := paused.Commit(); r.Time <= floor {
		t.Errorf("an event was committed %d µs below the floor", floor-r.Time)
	}
}

func TestRingCutShortUnderTheAgent(t *testing.T) {
	d := open(t, t.TempDir())
	p := hostdirtest.Start(t, d.Path(), "a")
	ring := openRing(t, d, p)
	ok(t, os.Truncate(p.RingFile(), 0))
	ring.RaiseFloor(1)
	ring.Release(0)
	for _, r := range []*hostdir.Ring{ring, openRing(t, d, p)} {
		if _, err := r.Read(0, r.State().Head, &buffer, nil); err == nil || !strings.Contains(err.Error(), "cut short") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAProcessOfAnotherVersionIsNamedWithWhatToDo(t *testing.T) {
	d := open(t, t.TempDir())
	p := hostdirtest.Start(t, d.Path(), "ledger")
	p.Header.Magic = abi.UnrecordedMagic - 1<<56
	ring := openRing(t, d, p)
	if _, err := ring.Read(0, 0, &buffer, nil); ring.Name != "ledger" || err == nil || !strings.Contains(err.Error(), "build it again") {
		t.Errorf("got %q, %v", ring.Name, err)
	}
}

// FuzzRing writes anything anywhere in a ring.
func FuzzRing(f *testing.F) {
	for at := uint16(0); at < 600; at += 8 {
		f.Add(at, bytes.Repeat([]byte{0xff}, 8))
		f.Add(abi.RingHeader+at, []byte{1})
	}
	f.Fuzz(func(t *testing.T, at uint16, garbage []byte) {
		d := open(t, t.TempDir())
		p := hostdirtest.Start(t, d.Path(), "a")
		p.Checkpoint()
		file, err := os.OpenFile(p.RingFile(), os.O_WRONLY, 0)
		ok(t, err)
		_, err = file.WriteAt(garbage, int64(at))
		ok(t, errors.Join(err, file.Close()))

		ring := openRing(t, d, p)
		ring.RaiseFloor(d.Now())
		end, _ := ring.Read(0, ring.State().Head, &buffer, func(*abi.Record) bool { return true })
		ring.Release(end)
	})
}

func TestImageFates(t *testing.T) {
	d := open(t, t.TempDir())
	p := hostdirtest.Start(t, d.Path(), "a")
	whole, pending, lost := p.Checkpoint(), p.BeginCheckpoint(), p.BeginCheckpoint()
	lost.Abandon()
	for seq, want := range map[uint64]error{whole.Seq: nil, pending.Seq: hostdir.ErrImagePending, lost.Seq: hostdir.ErrImageLost, 99: hostdir.ErrImageLost} {
		f, err := d.OpenImage(hostdir.Checkpoint{Process: p.ID, Seq: seq})
		if !errors.Is(err, want) {
			t.Errorf("checkpoint %d: got %v, want %v", seq, err, want)
		} else if err == nil {
			ok(t, f.Close())
		}
	}
}

func TestALostImageHasTheCauseThatItsWriterLeft(t *testing.T) {
	d := open(t, t.TempDir())
	p := hostdirtest.Start(t, d.Path(), "a")
	note, err := binary.Append(nil, binary.LittleEndian, abi.LostImage{Magic: abi.LostMagic, Cause: abi.Unallocated})
	ok(t, err)
	for seq, c := range []struct {
		part []byte
		want string
	}{{nil, "ended first"}, {[]byte{}, "killed"}, {make([]byte, 5000), "killed"}, {note, abi.Unallocated.String()}} {
		if c.part != nil {
			ok(t, os.WriteFile(filepath.Join(d.Path(), "processes", fmt.Sprintf("%v.%d.part", p.ID, seq+10)), c.part, 0o600))
		}
		_, err := d.OpenImage(hostdir.Checkpoint{Process: p.ID, Seq: uint64(seq + 10)})
		if !errors.Is(err, hostdir.ErrImageLost) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func TestNothingLeadsOutOfTheFolder(t *testing.T) {
	d := open(t, t.TempDir())
	ok(t, os.Symlink("/etc/passwd", filepath.Join(d.Path(), "binaries", "link")))
	ok(t, syscall.Mkfifo(filepath.Join(d.Path(), "binaries", "pipe"), 0o600))
	for _, name := range []string{"link", "pipe", "../host", "", "."} {
		if _, err := d.OpenBinary(1, name); err == nil {
			t.Errorf("opened the binary %q", name)
		}
	}
}

func TestTidy(t *testing.T) {
	d := open(t, t.TempDir())
	stays := map[string]bool{"binaries/used": true, "binaries/unused": false, "processes/.half": false, "processes/0000000000000001.ring": true,
		"counts/lately": true, "counts/long-ago": false}
	for file := range stays {
		path := filepath.Join(d.Path(), file)
		ok(t, os.WriteFile(path, nil, 0o600))
		ok(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	}
	ok(t, os.Chtimes(filepath.Join(d.Path(), "counts/long-ago"), time.Time{}, time.Now().Add(-25*time.Hour)))
	stays["binaries/new"] = true
	ok(t, os.WriteFile(filepath.Join(d.Path(), "binaries/new"), nil, 0o600))
	ok(t, d.Tidy([]string{"used"}))
	for file, want := range stays {
		if _, err := os.Stat(filepath.Join(d.Path(), file)); (err == nil) != want {
			t.Errorf("%s: got %v; should it stay? %v", file, err, want)
		}
	}
}

func TestListeners(t *testing.T) {
	path, shared := t.TempDir(), t.TempDir()
	ok(t, os.Symlink(shared, filepath.Join(path, "listeners"))) // as a stand-in's hosts have it
	d, err := hostdir.Open(path, hostdir.Config{})
	ok(t, err)
	defer d.Close()
	local, err := os.Create(filepath.Join(shared, "local"))
	ok(t, err)
	ok(t, errors.Join(local.Truncate(48), syscall.Flock(int(local.Fd()), syscall.LOCK_EX)))

	ok(t, errors.Join(d.PutListener("local", abi.Listener{Companion: 1}), d.PutListener("remote", abi.Listener{Companion: 2})))
	if got, err := d.Listeners(func(string) bool { return true }); err != nil || len(got) != 2 || got["local"].Companion != 0 || got["remote"].Companion != 2 {
		t.Errorf("got %v and %v, want the living process's entry untouched, and the remote one", got, err)
	}
	ok(t, errors.Join(local.Close(), d.RemoveListener("remote")))
	if got, err := d.Listeners(func(string) bool { return true }); err != nil || len(got) != 0 {
		t.Errorf("got %v and %v, want none", got, err)
	}
}

func TestServicesInTheGroupCanUseTheFolderWhateverTheUmask(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	d, err := hostdir.Open(filepath.Join(t.TempDir(), "host"), hostdir.Config{})
	ok(t, err)
	defer d.Close()
	for name, want := range map[string]os.FileMode{".": 0o051, "host": 0o040, "bell": 0o040, "processes": 0o030, "binaries": 0o030, "listeners": 0o030, "counts": 0o030} {
		info, err := os.Stat(filepath.Join(d.Path(), name))
		if ok(t, err); info.Mode()&0o077 != want {
			t.Errorf("%s has the mode %v", name, info.Mode())
		}
	}
}
