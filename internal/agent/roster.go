package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/hostdir"
	"reprise.dev/reprise/internal/recorder/board"
	"reprise.dev/reprise/internal/recorder/client"
	"reprise.dev/reprise/internal/roster"
)

// rejoinEvery is how often a host makes sure that it is on the roster, unprompted.
const rejoinEvery = time.Minute

// join puts the host and its incarnation on the roster.
func (a *agent) join(ctx context.Context) (roster.Roster, error) {
	r, err := a.cluster.Apply(ctx, roster.Applicant{
		Host: a.Host, Incarnation: a.incarnation, Asked: a.clock.Now(), Peers: a.readPeers(), Early: a.early, Idle: a.idle(), Ran: a.ran,
		Succeeds: a.succeeds, Claimed: a.addresses(), Forgotten: a.witness.forgotten, ForgottenSince: a.witness.since,
	})
	if err == nil && !slices.Contains(r.Present(), roster.Key(a.Host, a.incarnation)) {
		err = errors.New("another agent has just joined under this host's name")
	}
	if err == nil {
		a.early, a.ran = 0, 0
		a.hasJoined.Store(true)
		a.dropEarlyNote()
		a.dropStartNotice()
	}
	return r, err
}

// addresses lists the first few of the machine's addresses, unless the fleet has only one machine.
func (a *agent) addresses() (list []string) {
	if timeToSpread(a.Config) == 0 || a.Config.Network != nil {
		return nil
	}
	machine, _ := machineAddresses() // spreadListeners reports a failure, and the next join tries again
	for _, ip := range machine[:min(len(machine), roster.MostAddresses)] {
		list = append(list, ip.String())
	}
	return list
}

// idle reports whether the host's last summary is a farewell, and no service has come to its folder since.
func (a *agent) idle() bool {
	last := a.sink.last()
	return last != nil && last.Farewell && !hostdir.HasServices(a.HostDir)
}

// noteEarly has the next join say since when the host's services have run, if they began without a
// recorder. The fleet's time must be known.
func (a *agent) noteEarly() {
	since, err := hostdir.RunningSince(a.HostDir, a.ServiceUsers...)
	a.troubles.note("looking for services that began before the host joined", err)
	if since != 0 {
		a.early = since + a.clock.Offset()
	}
	if noted := a.readEarlyNote(since != 0); noted != 0 {
		a.early = min(cmp.Or(a.early, noted), noted)
	}
}

// joinAfterRestart puts a new incarnation on the roster before its services can record, since its host
// may have left or been removed. If no recorder answers soon, stayOnRoster goes on trying.
func (a *agent) joinAfterRestart(ctx context.Context) {
	if a.sink.latest.Incarnation == a.incarnation {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, memberPatience/2)
	defer cancel()
	a.noteEarly()
	if r, err := a.join(ctx); err == nil {
		member, _ := r.Latest(a.Host)
		client.Sleep(ctx, time.Duration(member.Since+1-a.clock.Now())*time.Microsecond)
	}
}

// joinAfterFarewell is enlist for a host that may have left. A summary that came before its join would
// disprove its removal, and take back the time that was sealed meanwhile. So it waits for the join,
// unless services are already running in the folder that it left.
func (a *agent) joinAfterFarewell(ctx context.Context) (joined int64, ok bool) {
	last := a.sink.latest
	sameFolder := last.Incarnation == a.incarnation
	for ; ctx.Err() == nil; client.Pause(ctx) {
		if sameFolder && !a.idle() {
			a.ran = last.Time // in case the roster has forgotten the host
			return 0, true
		}
		a.noteEarly()
		r, err := a.join(ctx)
		if a.troubles.note("joining the roster", err); err != nil {
			continue
		}
		member, _ := r.Latest(a.Host)
		client.Sleep(ctx, time.Duration(member.Since+1-a.clock.Now())*time.Microsecond)
		switch {
		case member.Since <= last.Time: // it had not left yet
		case sameFolder && !a.idle(): // a service began during the join, which stayOnRoster repeats
			a.ran = member.Since
		case slices.Contains(r.Incarnations, roster.Incarnation{Host: a.Host, ID: a.incarnation, Since: member.Since}):
			joined = member.Since // no other folder has been in use since then
		}
		return joined, ctx.Err() == nil
	}
	return 0, false
}

// stayOnRoster joins again whenever the roster lacks this incarnation: it was fenced, removed or
// presumed replaced, or the recorders have all lost their disks.
func (a *agent) stayOnRoster(ctx context.Context) {
	var joined time.Time
	var remembered []string
	own := roster.Key(a.Host, a.incarnation)
	check := func() {
		notice := string(a.board.Read(board.Present)[a.Cluster])
		present := strings.Split(notice, "\n")[1:]
		listed := slices.Contains(present, own)
		if listed && !slices.Equal(present, remembered) && a.checkForgotten(ctx, present) && a.writePeers(present) == nil {
			remembered = present
		}
		if listed && slices.Equal(present, remembered) {
			a.witness.looked = a.clock.Now()
		}
		var twin error
		if listed && slices.ContainsFunc(present, func(key string) bool { return key != own && hostOf(key) == a.Host }) {
			twin = errors.New("another machine runs an agent under this name; give each its own --host")
		}
		a.troubles.note("keeping the host's name unique", twin)
		if time.Since(joined) < rejoinEvery && (listed || notice == "") {
			return
		}
		_, err := a.join(ctx)
		if ctx.Err() == nil {
			a.troubles.note("joining the roster", err)
		}
		if err == nil {
			joined = time.Now()
		}
	}
	check()
	every(ctx, time.Second, check)
}

// hostOf returns the host in a roster.Key.
func hostOf(key string) string { return key[:max(0, strings.LastIndexByte(key, ' '))] }

// The agent keeps the names on the roster in a file, from which a cluster that has lost all its
// recorders' disks learns whom to wait for. Each line is a name, a tab and the name's CRC-32. Up to 0.3
// a line had only the name.

// peersHeading is an empty line, which is no host's name. With the tabs, it makes the two forms differ in more than one byte.
const peersHeading = "\n"

func (a *agent) peersFile() string { return filepath.Join(a.Dir, "peers") }

func (a *agent) writePeers(present []string) error {
	var text strings.Builder
	text.WriteString(peersHeading)
	for _, key := range present {
		text.WriteString(peerLine(hostOf(key)) + "\n")
	}
	return a.writeFile(a.peersFile(), text.String())
}

func peerLine(name string) string {
	return fmt.Sprintf("%s\t%08x", name, crc32.ChecksumIEEE([]byte(name)))
}

// writeFile replaces a file of the data folder as a whole.
func (a *agent) writeFile(path, text string) error {
	f, err := a.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write([]byte(text))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return a.FS.Rename(path+".new", path)
}

func (a *agent) readPeers() []string {
	f, err := a.FS.Open(a.peersFile())
	if err != nil {
		return nil
	}
	defer f.Close()
	text, _ := io.ReadAll(f) // any whole line is of use
	lines := strings.Split(string(text), "\n")
	checked := strings.HasPrefix(string(text), peersHeading) || strings.Contains(string(text), "\t")
	var names []string
	for _, line := range lines[:len(lines)-1] {
		// A name that damage has made invalid could not be sent, and so would prevent every join.
		name, _, _ := strings.Cut(line, "\t")
		if utf8.ValidString(name) && (!checked || line == peerLine(name)) {
			names = append(names, name)
		}
	}
	return names
}
