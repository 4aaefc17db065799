//go:build root

package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// The service may not search the path to its host folder, and the agent is down.
func TestAStrangerCannotKeepAServiceFromLeavingANote(t *testing.T) {
	t.Parallel()
	for name, interfere := range map[string]func(*testing.T, *tenancy, abi.ClaimKey){
		"by passing for the agent": func(t *testing.T, _ *tenancy, key abi.ClaimKey) {
			s, ended := newStranger(t), make(chan struct{})
			t.Cleanup(func() { <-ended })
			s.lock(unix.F_RDLCK, key.Watch(), 1)
			go func() {
				defer close(ended)
				for checks := int64(2); t.Context().Err() == nil; checks++ {
					s.lock(unix.F_RDLCK, key.Watch(), checks)
					time.Sleep(time.Millisecond)
				}
			}()
		},
		"by taking the note's name": func(t *testing.T, n *tenancy, key abi.ClaimKey) {
			note := fmt.Sprintf("%s/%s%016x.%d", abi.NotesFolder, abi.NotePrefix, uint64(key), serviceUser)
			run(t, n.as(neighbourUser, nil, "install", "-m", "600", "/dev/null", note)).expect(t, 0)
			d := openHost(t, n.host)
			sighted(t, d) // that is a hole, but only once
			must(t, d.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newUnreachableTenancy(t)
			must(t, openHost(t, n.host).Close())
			interfere(t, n, abi.PathKey([]byte(n.host)))
			run(t, n.as(serviceUser, nil, n.program, "-for", "1ms", "timers")).expect(t, 0, "not recording")
			wantOneSighting(t, n.host)
		})
	}
}

func newUnreachableTenancy(t *testing.T) *tenancy {
	n := newTenancy(t)
	closed := filepath.Join(n.dir, "closed") // on this file system no other test's folder had the inode, and so the key
	must(t, os.Mkdir(closed, 0o700))
	n.host = filepath.Join(closed, "host")
	removeNotes(t, n.host)
	return n
}

// A service cannot tell the agent from a stranger, so it leaves its note under a running agent too.
func TestANoteThatWasLeftUnderARunningAgentIsNoHoleLater(t *testing.T) {
	t.Parallel()
	n := newUnreachableTenancy(t)
	d := openHost(t, n.host)
	c := n.as(serviceUser, nil, n.program, "closer")
	input, err := c.StdinPipe()
	must(t, err)
	must(t, c.Start())
	notes := fmt.Sprintf("%s/%s%016x.*", abi.NotesFolder, abi.NotePrefix, uint64(abi.PathKey([]byte(n.host))))
	pollUntil(t, "it has left a note", func() bool {
		sighted(t, d)
		found, _ := filepath.Glob(notes) // the pattern is sound
		if len(found) == 0 {
			return false
		}
		note, err := os.Stat(found[0])
		return err == nil && note.Size() > 0
	})
	if !sighted(t, d) {
		t.Error("it is running, and is not a hole")
	}
	must(t, input.Close())
	must(t, c.Wait())
	must(t, d.Close())
	awaitNoClaim(t, n.host)
	if sighted(t, openHost(t, n.host)) {
		t.Error("the next agent learnt of it again")
	}
}
