package hostdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

// An orphan is a process that has a claim (see abi.ClaimKey) and no ring: it could not make one, its
// ring was deleted, or it took over from a recorded parent. It talks to others where no agent can
// see, so while one lives its host can promise nothing.

// ErrDeleted says that the folder is no longer the one that was opened.
var ErrDeleted = errors.New("the host folder was deleted; start the agent again, and then the host's services")

// intact fails if the host's page or one of the folders is gone. Rings that the agent never saw may
// have gone with it.
func (d *Dir) intact() error {
	for name, opened := range d.opened {
		now, err := os.Lstat(d.file(name))
		if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(now, opened) {
			return ErrDeleted
		} else if err != nil {
			return err
		}
	}
	return nil
}

// A Scope says whose claims to look for. Each includes those before it.
type Scope int

// The scopes.
const (
	Unrecorded Scope = iota // processes that were given this folder, and are not recorded
	ThisFolder              // processes that record to this folder
	ThisHost                // processes that record to any folder that a host of this name and fleet has had
)

// claims is the agent's end of the locks that abi.ClaimKey describes.
type claims struct {
	file *os.File // an eventfd
	keys [ThisHost + 1][]abi.ClaimKey

	successors abi.ClaimKey // or 0
	users      []uint32     // as in Config.ServiceUsers
	rings      folder       // where processes make theirs
	note       *os.File     // abi.UnrecordedFile
	touched    *os.File     // abi.TouchedFile

	mu        sync.Mutex
	checks    int64 // the length of the agent's own locks
	owed      bool  // a note was in a file that has been replaced
	prevented bool  // a foreignLock was seen, and a process that it left with no claim may still run

	// The orphan that was last looked for in /proc, so that a lasting one is looked for just once.
	namedTag int64
	named    claimant
}

// openClaims fails if locks on eventfds do not work as they do in Linux, as under some sandboxes.
func (d *Dir) openClaims(c Config) error {
	unrecorded, resolved, err := unrecordedKeys(d.path)
	if err != nil {
		return err
	}
	inode := unrecorded[0]
	byFolder := abi.ClaimKey(HostID(fmt.Sprint(c.Secret, " ", inode, " ", resolved)))
	byName := abi.ClaimKey(HostID(fmt.Sprint(c.Secret, " ", c.Name)))
	d.claims.keys = [...][]abi.ClaimKey{
		Unrecorded: unrecorded,
		ThisFolder: {byFolder},
		ThisHost:   {byName},
	}
	if c.Successors {
		d.claims.successors = abi.ClaimKey(HostID(fmt.Sprint(c.Secret, " ", c.Name, " ", resolved)))
	}
	d.claims.users, d.claims.rings = c.ServiceUsers, d.folders[processesFolder]
	if d.claims.note, err = d.openNote(abi.UnrecordedFile, aclWrite, 0); err != nil {
		return err
	}
	if d.claims.touched, err = d.openNote(abi.TouchedFile, aclRead, abi.PageSize); err != nil {
		return err
	}
	if err := d.claims.dateNotesOnce(); err != nil {
		return err
	}
	if d.claims.file, err = eventFile(); err != nil {
		return err
	}
	other, err := eventFile()
	if err != nil {
		return err
	}
	defer other.Close()
	err = d.claims.checked()
	if lock, findErr := findLock(other, inode.Watch(), 1); err != nil || findErr != nil || lock == nil {
		return errors.Join(errors.New("this kernel does not share locks between eventfds, so services that cannot use the folder would go unnoticed"), err, findErr)
	}
	return nil
}

// unrecordedKeys returns the keys that a process claims if it cannot record to a folder, that of the
// folder's inode first.
func unrecordedKeys(path string) (keys []abi.ClaimKey, resolved string, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return nil, "", err
	}
	if resolved, err = filepath.EvalSymlinks(path); err != nil {
		return nil, "", err
	}
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return nil, "", err
	}
	keys = []abi.ClaimKey{abi.InodeKey(stat.Dev, stat.Ino), abi.PathKey([]byte(path)), abi.PathKey([]byte(resolved))}
	return slices.Compact(keys), resolved, nil
}

// recorded returns the keys that a recorded process claims.
func (c *claims) recorded() [2]abi.ClaimKey {
	return [...]abi.ClaimKey{c.keys[ThisFolder][0], c.keys[ThisHost][0]}
}

func eventFile() (*os.File, error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	return os.NewFile(uintptr(fd), "eventfd"), nil
}

// findLock returns one of the locks that others hold on a range, or nil.
func findLock(f *os.File, start, length int64) (*unix.Flock_t, error) {
	lock := &unix.Flock_t{Type: unix.F_WRLCK, Start: start, Len: length}
	if err := unix.FcntlFlock(f.Fd(), unix.F_OFD_GETLK, lock); err != nil || lock.Type == unix.F_UNLCK {
		return nil, os.NewSyscallError("fcntl", err)
	}
	return lock, nil
}

// checked tells the processes that are waiting for it that a check has ended.
func (c *claims) checked() error {
	c.checks = c.checks%(abi.ClaimTags-1) + 1
	for _, key := range c.keys[Unrecorded] {
		held := unix.Flock_t{Type: unix.F_RDLCK, Start: key.Watch(), Len: c.checks}
		err := unix.FcntlFlock(c.file.Fd(), unix.F_OFD_SETLK, &held)
		if c.checks == 1 { // the length may have wrapped around
			rest := unix.Flock_t{Type: unix.F_UNLCK, Start: key.Watch() + 1, Len: abi.ClaimTags - 1}
			err = errors.Join(err, unix.FcntlFlock(c.file.Fd(), unix.F_OFD_SETLK, &rest))
		}
		if err != nil && !errors.Is(err, unix.EAGAIN) { // a stranger's write lock must not stop the agent
			return err
		}
	}
	return nil
}

// foreignLock is the tag of a lock that is not a claim, and that may hide or prevent one.
const foreignLock = -1

// tags appends the tags, from first up to end, that are claimed under a key.
func (c *claims) tags(found []int64, key abi.ClaimKey, first, end int64) ([]int64, error) {
	const most = 1 << 16
	if first == end || len(found) > most {
		return found, nil
	}
	lock, err := findLock(c.file, key.Start()+first, end-first)
	if lock == nil {
		return found, err
	}
	if lock.Len != 1 || lock.Type != unix.F_RDLCK {
		return append(found, foreignLock), nil
	}
	tag := lock.Start - key.Start()
	if found, err = c.tags(append(found, tag), key, first, tag); err != nil {
		return nil, err
	}
	return c.tags(found, key, tag+1, end)
}

// held reports whether a process has a claim. In doubt it has.
func (c *claims) held(id format.ProcessID) bool {
	return slices.ContainsFunc(slices.Concat(c.keys[Unrecorded], c.keys[ThisFolder]), func(key abi.ClaimKey) bool {
		lock, err := findLock(c.file, key.Start()+abi.ClaimTag(uint64(id)), 1)
		return err != nil || lock != nil && lock.Len == 1
	}) && c.believed(abi.ClaimTag(uint64(id)))
}

// CheckClaims looks for an orphan. If there is one, Sighting changes.
func (d *Dir) CheckClaims(scope Scope) error {
	c := &d.claims
	c.mu.Lock() // which also keeps a ring from being removed between the two steps below
	defer c.mu.Unlock()
	if err := d.readNotes(); err != nil {
		return err
	}
	found, err := d.lookForClaims(scope)
	if err != nil {
		return err
	}
	if found != nil {
		d.sight(found.pid, found.user)
	}
	return c.checked()
}

// An orphan is what a sighting says of one.
type orphan struct{ pid, user int64 }

// lookForClaims returns an orphan that is running, or nil.
func (d *Dir) lookForClaims(scope Scope) (*orphan, error) {
	c := &d.claims
	tags, err := d.ringless(scope)
	successors, successorsErr := d.takenOver()
	if err := errors.Join(err, successorsErr); err != nil {
		return nil, err
	}
	var found *orphan
	if tags = append(tags, successors...); len(tags) > 0 {
		c.prevented = c.prevented || slices.Contains(tags, foreignLock)
		found, err = d.holderOf(scope, tags)
	} else if c.prevented {
		found, err = d.unclaimed()
	}
	return found, err
}

// unclaimed looks in /proc for an unrecorded process that could not take its claim. It has stored its
// label before trying, so once none is found and no lock is in the way, there is none.
func (d *Dir) unclaimed() (*orphan, error) {
	p, err := d.findOrphan(Unrecorded, nil)
	if err != nil && d.claims.users != nil { // otherwise /proc may well hide some processes
		return nil, err
	}
	if d.claims.prevented = p.pid != 0; !d.claims.prevented {
		return nil, nil
	}
	return &orphan{int64(p.pid), int64(p.user)}, nil
}

// holderOf returns the holder of one of some claims that have no ring, or nil if they are all strangers'.
func (d *Dir) holderOf(scope Scope, tags []int64) (*orphan, error) {
	c, tag := &d.claims, slices.Max(tags)
	if c.users != nil || tag != c.namedTag {
		p, err := d.findOrphan(scope, tags)
		if c.users != nil && (err != nil || p.pid == 0) {
			return nil, err
		}
		if p.unlabelled || c.users == nil && !slices.Contains(tags, p.Tag()) {
			p = claimant{}
		}
		c.namedTag, c.named = tag, p
	}
	if c.named.pid == 0 {
		return &orphan{c.pidOf(tag), unknownUser}, nil
	}
	return &orphan{int64(c.named.pid), int64(c.named.user)}, nil
}

// pidOf returns the pid that a process's locks give, or 0.
func (c *claims) pidOf(tag int64) int64 {
	if lock, _ := findLock(c.file, abi.PidLock(tag), 1); lock != nil { // the pid is only for the message
		return lock.Len
	}
	return 0
}

// ringless returns the tags of the processes that have a claim and no ring.
func (d *Dir) ringless(scope Scope) (tags []int64, err error) {
	for _, key := range slices.Concat(d.claims.keys[:scope+1]...) {
		if tags, err = d.claims.tags(tags, key, 0, abi.ClaimTags); err != nil {
			return nil, err
		}
	}
	if len(tags) == 0 {
		return nil, nil
	}
	hasRing, err := d.ringTags()
	return slices.DeleteFunc(tags, func(tag int64) bool { return hasRing[tag] }), err
}

// ringTags comes after a look for claims, since a ring has its name before its process has a claim.
func (d *Dir) ringTags() (map[int64]bool, error) {
	rings, _, err := d.List()
	hasRing := map[int64]bool{}
	for _, id := range rings {
		hasRing[abi.ClaimTag(uint64(id))] = true
	}
	return hasRing, err
}

// takenOver returns the tags of the processes that have ended, and left a descendant that was built for recording.
func (d *Dir) takenOver() ([]int64, error) {
	c := &d.claims
	if c.successors == 0 {
		return nil, nil
	}
	tags, err := c.tags(nil, c.successors, 0, abi.ClaimTags)
	if len(tags) == 0 {
		return tags, err
	}
	rings, _, _ := d.List() // in doubt a parent has ended
	return slices.DeleteFunc(tags, func(tag int64) bool { return d.lives(tag, rings) }), err
}

// lives reports whether the process with a tag has one of some rings, and is running.
func (d *Dir) lives(tag int64, rings []format.ProcessID) bool {
	return slices.ContainsFunc(rings, func(id format.ProcessID) bool { return abi.ClaimTag(uint64(id)) == tag && d.holdsRing(id) })
}

// holdsRing reports whether a process has the lock on its ring. Unlike its claim, no other user can take that.
func (d *Dir) holdsRing(id format.ProcessID) bool {
	f, err := d.openOf(id, processesFolder, id.String()+ringSuffix, os.O_RDONLY)
	if err != nil {
		return false
	}
	defer f.Close()
	return locked(f)
}

const unknownUser = -1

func (d *Dir) sight(pid, user int64) {
	atomic.StoreUint64(&d.host.SightedUser, uint64(user+1))
	atomic.StoreUint64(&d.host.Sighting, uint64(d.Sighting()>>32+1)<<32|uint64(uint32(pid)))
}

// A Sighting stands for the latest check that found an orphan. It is kept in the folder, and so
// outlasts both the orphan and the agent.
type Sighting uint64

// Sighting returns the latest, or 0.
func (d *Dir) Sighting() Sighting { return Sighting(atomic.LoadUint64(&d.host.Sighting)) }

// SightedUser returns the user id of the latest Sighting's orphan, if that is known.
func (d *Dir) SightedUser() (user uint32, known bool) {
	stored := atomic.LoadUint64(&d.host.SightedUser)
	return uint32(stored - 1), stored != 0
}

// Pid is that of the orphan, or 0 if it is not known. Unless /proc showed the orphan, it is in its own namespace.
func (s Sighting) Pid() int { return int(uint32(s)) }
