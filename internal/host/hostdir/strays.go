package hostdir

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// A stray (see abi.StrayKey) that has had traffic with one of this host's processes is an orphan of this
// host from then until it ends.
type stray struct {
	pid, user int64                     // as the kernel gave them with its datagram; pid is 0 if none came
	keys      map[abi.ClaimKey]*contact // those in its datagrams
	met       bool                      // it has had traffic with this host
	disputed  bool                      // more than one user has sent its tag
	sighted   bool
	ended     bool
	flushes   int // how many have begun since it ended
}

// A contact is a claim that came in a datagram.
type contact struct {
	dialled int64 // the Unix time in seconds, or 0 if the stray serves there
	flushes int   // how many have begun since a claim to serve was withdrawn
}

// A noteID tells an abi.ContactNote from an earlier one of the same name.
type noteID struct {
	inode uint64
	made  int64
}

// A Dialled is an address with which one of the host's processes has had traffic.
type Dialled struct {
	netip.AddrPort
	Stream bool // it surely did so only over TCP
}

const (
	word           = 8
	longestContact = 4 * word
	// mostStrays bounds those that are known only by their datagrams, for each of mostUsers.
	mostStrays = 1024
	mostUsers  = 16
	// These bound a look for notes, since any user can fill abi.NotesFolder.
	mostEntries, mostNotes = 1 << 16, 8 * abi.ContactSlots
	// strayOutlives is how many flushes an ended stray or a withdrawn claim is kept into. The first may have been
	// read before that end, and the second may take several summaries.
	strayOutlives = 3
	// entryLag allows for a listener whose entry is written after its first connection.
	entryLag = 100 * time.Millisecond
)

// openContacts does nothing if no socket can be had. Strays are then found only while they live.
func (d *Dir) openContacts() {
	c := &d.claims
	c.notePrefix = fmt.Sprintf("%s%016x.", abi.ContactNote, ownNetwork())
	d.readContactNotes() // with no bit yet, this passes over those that were left for earlier agents
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	RefuseFiles(fd)
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PASSCRED, 1) == nil {
		for n := range abi.ContactSockets {
			if unix.Bind(fd, &unix.SockaddrUnix{Name: fmt.Sprint(abi.ContactSocket, n)}) == nil {
				c.contacts, c.contactBit = os.NewFile(uintptr(fd), "contacts"), 1<<(n%64)
				return
			}
		}
	}
	_ = unix.Close(fd) // nothing was written
}

// readContacts takes the datagrams that are waiting, and then the notes of those that found no room.
func (d *Dir) readContacts() {
	c := &d.claims
	if c.contacts == nil {
		return
	}
	if waiting, _ := unix.Poll([]unix.PollFd{{Fd: int32(c.contacts.Fd()), Events: unix.POLLIN}}, 0); waiting != 0 { // or it was interrupted
		WithoutLingering(d.takeContacts)
	}
	if c.notesDue {
		c.notesDue = !d.readContactNotes()
	}
}

// takeContacts has room for no descriptor beside the sender's ids.
func (d *Dir) takeContacts() {
	c := &d.claims
	message, control := make([]byte, longestContact), make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	for range mostStrays {
		n, m, _, _, err := unix.Recvmsg(int(c.contacts.Fd()), message, control, unix.MSG_DONTWAIT)
		if err != nil {
			return
		}
		c.contacted, c.notesDue = true, true
		parts, _ := unix.ParseSocketControlMessage(control[:m]) // a failure leaves none
		if len(parts) == 0 {
			continue
		}
		if sender, err := unix.ParseUnixCredentials(&parts[0]); err == nil {
			d.addContact(message[:n], int64(sender.Pid), sender.Uid)
		}
	}
}

// readContactNotes takes the notes that are new and meant for this agent, and reports whether it could read them all.
func (d *Dir) readContactNotes() bool {
	c := &d.claims
	names, crowded, err := c.listContactNotes(abi.NotesFolder)
	if err != nil {
		return false
	}
	if crowded && c.users == nil && c.contactBit != 0 { // a note may be anyone's, under any name
		d.sight(0, unknownUser)
	}
	read, all := map[noteID]bool{}, true
	for _, name := range names {
		stat, note, err := readContactNote(filepath.Join(abi.NotesFolder, name))
		if err != nil {
			all = all && errors.Is(err, fs.ErrNotExist)
			continue
		}
		id := noteID{stat.Ino, stat.Ctim.Nano()}
		if !c.trusts(stat.Uid) || read[id] {
			continue
		}
		read[id] = true
		if !c.notesRead[id] && len(note) > 2*word && binary.LittleEndian.Uint64(note[word:])&c.contactBit != 0 {
			c.contacted = true
			d.addContact(note[2*word:], int64(binary.LittleEndian.Uint32(note)), stat.Uid)
		}
	}
	if !all || crowded && c.users != nil {
		maps.Copy(read, c.notesRead)
	}
	c.notesRead = read
	return all
}

// listContactNotes names the notes in a folder. If that is too crowded, it names the slots of the users who may run services instead.
func (c *claims) listContactNotes(folder string) (names []string, crowded bool, err error) {
	prefix, entries := []byte(c.notePrefix), 0
	err = eachName(folder, func(name []byte, kind uint8) bool {
		if kind == unix.DT_LNK && bytes.HasPrefix(name, prefix) {
			names = append(names, string(name))
		}
		entries++
		crowded = entries >= mostEntries || len(names) > mostNotes
		return !crowded
	})
	if err != nil || !crowded {
		return names, false, err
	}
	names = nil
	for _, user := range c.users {
		for slot := range abi.ContactSlots {
			names = append(names, fmt.Sprintf("%s%08x.%d", c.notePrefix, user, slot))
		}
	}
	return names, true, nil
}

// readContactNote never follows the link, and takes the owner and the target from the same one.
func readContactNote(path string) (stat unix.Stat_t, note []byte, err error) {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return stat, nil, err
	}
	defer unix.Close(fd)
	text := make([]byte, hex.EncodedLen(2*word+longestContact))
	n, err := unix.Readlinkat(fd, "", text)
	if err != nil {
		return stat, nil, err
	}
	note, _ = hex.DecodeString(string(text[:n])) // a malformed one is cut short
	err = unix.Fstat(fd, &stat)
	return stat, note, err
}

// addContact takes a stray's datagram. If other users' may have taken its room, there is a sighting instead.
func (d *Dir) addContact(message []byte, pid int64, user uint32) {
	c := &d.claims
	if len(message) < 3*word || len(message)%word != 0 || !c.trusts(user) {
		return
	}
	tag := abi.ClaimTag(binary.LittleEndian.Uint64(message))
	if c.strays[tag] == nil && len(c.strays) >= mostUsers*mostStrays {
		d.sight(pid, int64(user))
		return
	}
	if c.strays[tag] == nil && len(c.strays) >= mostStrays && c.straysOf(user) >= mostStrays {
		return
	}
	s := c.stray(tag)
	s.disputed = s.disputed || len(s.keys) > 0 && s.user != int64(user)
	s.pid, s.user, s.flushes = pid, int64(user), 0
	dialled := int64(binary.LittleEndian.Uint64(message[word:]))
	for b := range slices.Chunk(message[2*word:], word) {
		switch key := abi.ClaimKey(binary.LittleEndian.Uint64(b)); {
		case s.keys[key] != nil:
			s.keys[key] = &contact{dialled: max(dialled, s.keys[key].dialled)} // notes are read in any order
		case len(s.keys) < 2*abi.MostContacts:
			s.keys[key] = &contact{dialled: dialled}
		case s.disputed:
			s.met = true
		}
	}
}

func (c *claims) straysOf(user uint32) (n int) {
	for _, s := range c.strays {
		if s.user == int64(user) {
			n++
		}
	}
	return n
}

func (c *claims) stray(tag int64) *stray {
	if c.strays[tag] == nil {
		c.strays[tag] = &stray{keys: map[abi.ClaimKey]*contact{}}
	}
	return c.strays[tag]
}

// MetStrays returns the tags of the living strays that have had traffic with this host. Nothing else may show
// that traffic to the next agent, which gives them to RecallStrays.
func (d *Dir) MetStrays() (tags []int64) {
	c := &d.claims
	c.mu.Lock()
	defer c.mu.Unlock()
	for tag, s := range c.strays {
		if s.met && !s.ended {
			tags = append(tags, tag)
		}
	}
	return tags
}

// RecallStrays takes what MetStrays returned before a restart.
func (d *Dir) RecallStrays(tags []int64) {
	c := &d.claims
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, tag := range tags {
		c.stray(tag).met = true
	}
}

// anyStrays brings the strays up to date, and reports whether the agent's network namespace has or lately had one. It seldom does.
// Copying their claims on connections takes two searches for each, so a flush does that only once.
func (d *Dir) anyStrays(withConnections bool) (bool, error) {
	c, key := &d.claims, abi.StrayKey(d.host.Network)
	d.readContacts()
	live, err := c.tags(nil, key, 0, abi.ClaimTags)
	if err != nil {
		return false, err
	}
	connected, err := c.tags(nil, abi.ConnectedKey, 0, abi.ClaimTags)
	if err != nil {
		return false, err
	}
	if withConnections {
		if err := c.copyConnectionClaims(connected); err != nil {
			return false, err
		}
	}
	for tag, s := range c.strays {
		s.ended = !slices.Contains(live, tag) && !slices.Contains(connected, tag)
	}
	return len(live) > 0 || len(c.strays) > 0, nil
}

// checkStrays makes a sighting if a stray has dialled one of the host's listeners, or was met before.
// That takes a search of the locks for each listener of the machine, so a frequent check waits for a datagram.
func (d *Dir) checkStrays(frequent bool) error {
	c := &d.claims
	c.flushBegun, c.connectionsDue = c.flushBegun || !frequent, c.connectionsDue || !frequent
	if some, err := d.anyStrays(frequent && !time.Now().Before(c.connectionsRest)); !some || frequent && c.contacts != nil && !c.contacted {
		return err
	}
	c.contacted = false
	entries, err := os.ReadDir(d.file(listenersFolder))
	if ignoreMissing(err) != nil { // List reports a folder that was deleted
		return err
	}
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	_, err = d.meet(abi.Dials, names, d.reachedListener)
	return err
}

// reachedListener reports whether an entry is that of one of this host's processes, since hosts that share a
// machine share the folder, and whether it was there when a stray last dialled its address.
func (d *Dir) reachedListener(name string, key abi.ClaimKey, tag int64) bool {
	info, err := os.Lstat(d.file(listenersFolder, name))
	if err == nil && !info.ModTime().After(time.Now()) { // or else the clock has been set back
		began, s := max(info.ModTime().Add(-entryLag).Unix(), 1), d.claims.strays[tag]
		lock, err := findLock(d.claims.file, abi.DialledLock(key, tag)+began-1, 1)
		if lock == nil && err == nil && (s == nil || s.keys[key] == nil || s.keys[key].dialled < began) {
			return false
		}
	}
	l, counts := d.listener(name)
	rings, _, err := d.List()
	return counts && (err != nil || slices.Contains(rings, format.ProcessID(l.Process)))
}

// CheckDialled is told, for each summary, of the addresses and Unix sockets that have answered the host's
// processes. It reports whether it has changed Sighting, as it does if a stray serves one.
func (d *Dir) CheckDialled(addresses []Dialled, paths []string) (bool, error) {
	c := &d.claims
	c.mu.Lock()
	defer c.mu.Unlock()
	if some, err := d.anyStrays(false); !some {
		return false, err
	}
	var names []string
	for _, path := range paths {
		names = append(names, "unix-"+path)
	}
	machine := sync.OnceValues(net.InterfaceAddrs)
	for _, a := range addresses {
		places := []string{fmt.Sprintf("%x-%d", a.Addr().As16(), a.Port())}
		own, _ := machine() // failing that, only loopback addresses count
		if a.Addr().IsLoopback() || slices.ContainsFunc(own, func(own net.Addr) bool {
			network, ok := own.(*net.IPNet)
			return ok && network.IP.Equal(a.Addr().AsSlice())
		}) {
			places = append(places, fmt.Sprint("any-", a.Port()))
		}
		for _, place := range places {
			if names = append(names, "tcp-"+place); !a.Stream {
				names = append(names, "udp-"+place)
			}
		}
	}
	sighted, err := d.meet(abi.Serves, names, func(string, abi.ClaimKey, int64) bool { return true })
	if err == nil && c.flushBegun {
		c.flushBegun = false
		c.ageStrays()
	}
	return sighted, err
}

// ageStrays drops the strays that have ended, and the claims to serve that were withdrawn, once their traffic has been read.
func (c *claims) ageStrays() {
	maps.DeleteFunc(c.strays, func(tag int64, s *stray) bool {
		maps.DeleteFunc(s.keys, func(key abi.ClaimKey, claim *contact) bool {
			if claim.dialled != 0 {
				return false
			}
			if lock, err := findLock(c.file, key.Start()+tag, 1); lock == nil && err == nil {
				claim.flushes++
			}
			return claim.flushes >= strayOutlives
		})
		if s.ended {
			s.flushes++
		}
		return s.flushes >= strayOutlives
	})
}

// meet notes the strays that have a role at any of the names that count, and reports whether it made a sighting.
func (d *Dir) meet(role string, names []string, counts func(name string, key abi.ClaimKey, tag int64) bool) (bool, error) {
	c := &d.claims
	unrecorded := sync.OnceValues(c.unrecordedTags) // a lock does not say whose it is
	for _, name := range names {
		key := abi.ContactKey(d.host.Network, role, name)
		tags, err := c.tags(nil, key, 0, abi.ClaimTags)
		if err != nil {
			return false, err
		}
		tags = slices.DeleteFunc(tags, func(tag int64) bool { return tag == foreignLock })
		for tag, s := range c.strays {
			if s.keys[key] != nil {
				tags = append(tags, tag)
			}
		}
		for _, tag := range tags {
			s := c.strays[tag]
			if s != nil && s.met || !counts(name, key, tag) {
				continue
			}
			believed := c.users == nil || s != nil && s.keys[key] != nil
			if !believed {
				found, err := unrecorded()
				believed = err != nil || found[tag] // in doubt it is
			}
			if believed {
				c.stray(tag).met = true
			}
		}
	}
	return d.sightStrays(), nil
}

// sightStrays makes a sighting of each stray that was met, while it lives, and at least once.
func (d *Dir) sightStrays() (sighted bool) {
	for _, tag := range slices.Sorted(maps.Keys(d.claims.strays)) {
		s := d.claims.strays[tag]
		if !s.met || s.ended && s.sighted {
			continue
		}
		if s.sighted, sighted = true, true; s.pid != 0 {
			d.sight(s.pid, s.user)
		} else {
			d.sightByLock(tag)
		}
	}
	return sighted
}
