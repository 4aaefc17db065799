package agent_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/host/hostdir/hostdirtest"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/shim/abi"
)

func read[T any](path string) (v T, err error) {
	b, err := os.ReadFile(path)
	if err != nil {
		return v, err
	}
	return v, binary.Read(bytes.NewReader(b), binary.LittleEndian, &v)
}

func TestNewsCrossesClusters(t *testing.T) {
	f := start(t, "us", "eu")
	links := f.Dir("links.json")
	must.Do(t, config.Links{}.Save(links))
	here, there := f.agent("here", "us"), f.agent("there", "eu", "--links", links)
	awaitPage := func(what string, holds func(abi.Host) bool) {
		t.Helper()
		must.Eventually(t, what, func() error {
			if page := must.Get(read[abi.Host](filepath.Join(there.hostDir, "host"))); !holds(page) {
				return fmt.Errorf("links %v, fenced %v", page.Links[:2], page.Fenced[:2])
			}
			return nil
		})
	}

	const public, loopback = "tcp-00000000000000000000ffffc0000207-80", "tcp-00000000000000000000ffff7f000001-80"
	const neighbours = "tcp-00000000000000000000ffffc0000207-81" // a process of another host on this machine has it
	own := uint64(hostdirtest.Start(t, here.hostDir, "web").ID)
	for _, name := range []string{neighbours, loopback, public} {
		l := abi.Listener{Companion: 61007, Process: own}
		if name == neighbours {
			l.Process++
		}
		file := must.Get(os.Create(filepath.Join(here.hostDir, "listeners", name)))
		defer file.Close()
		must.Do(t, binary.Write(file, binary.LittleEndian, l))
		must.Do(t, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
	}
	must.Eventually(t, "a listener on another machine", func() error {
		l, err := read[abi.Listener](filepath.Join(there.hostDir, "listeners", public))
		if err == nil && (l.Companion != 61007 || l.Remote == 0) {
			t.Fatalf("heard of %+v", l)
		}
		return err
	})
	for _, name := range []string{neighbours, loopback} {
		if _, err := os.Stat(filepath.Join(there.hostDir, "listeners", name)); err == nil {
			t.Errorf("%s was spread to another machine", name)
		}
	}

	must.Do(t, config.Links{{From: "us", To: "eu", Delay: 40 * time.Millisecond}}.Save(links))
	awaitPage("a link", func(h abi.Host) bool { return h.Links[0].Delay == 40_000 })

	here.signal(syscall.SIGSTOP)
	must.Eventually(t, "fencing", func() error { _, err := f.us.Fence(t.Context(), "here", 1); return err })
	awaitPage("a fence", func(h abi.Host) bool { return h.Fenced[0] == hostdir.HostID("here") })
	here.signal(syscall.SIGCONT)
	awaitPage("the host's return", func(h abi.Host) bool { return h.Fenced[0] == 0 })
}
