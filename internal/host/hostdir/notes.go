package hostdir

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// A claim ends with its process. These are the two notes that an unrecorded process can leave for
// an agent that is down, as abi.ClaimKey describes.

// openNote opens a file on which every user who may run services has some rights. Anyone else who has the
// last agent's open is left with a deleted file.
func (d *Dir) openNote(name string, rights uint16, size int64) (f *os.File, err error) {
	open := func() (*os.File, error) {
		return os.OpenFile(d.file(name), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	}
	if f, err = open(); err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err == nil && d.claims.users != nil && info.Mode()&0o007 != 0 {
		d.claims.owed = d.claims.owed || info.Size() > size || info.Sys().(*syscall.Stat_t).Blocks > 0
		if err := errors.Join(f.Close(), os.Remove(d.file(name))); err != nil {
			return nil, err
		}
		if f, err = open(); err != nil {
			return nil, err
		}
	}
	if now, statErr := f.Stat(); size > 0 && (statErr != nil || now.Size() != size) { // it would change the date; see dateNotes
		err = errors.Join(err, f.Truncate(size))
	}
	const accessACL = "system.posix_acl_access"
	if d.claims.users == nil {
		_ = unix.Fremovexattr(int(f.Fd()), accessACL) // there is seldom one
		return f, errors.Join(err, f.Chmod(0o600|fs.FileMode(rights)*0o011))
	}
	acl := aclOf(d.claims.users, rights, 0)
	return f, errors.Join(err, os.NewSyscallError("fsetxattr", unix.Fsetxattr(int(f.Fd()), accessACL, acl, 0)), f.Chmod(os.ModeSticky|0o600|fs.FileMode(rights)<<3))
}

// readNotes makes a sighting of each note that is new. It comes before the check for claims, which knows more.
func (d *Dir) readNotes() error {
	c := &d.claims
	if c.owed {
		c.owed = false
		d.sight(0, unknownUser)
	}
	touched, err := hasPage(c.touched)
	if err != nil {
		return err
	}
	sparse, sparseErr := c.touched.Stat()
	note, err := c.note.Stat()
	if err := errors.Join(sparseErr, err); err != nil || !touched && !isNoted(note, sparse) {
		return err
	}
	d.sight(note.Size(), unknownUser)
	if touched {
		err = errors.Join(c.touched.Truncate(0), c.touched.Truncate(abi.PageSize))
	}
	if note.Size() > 0 {
		err = errors.Join(err, c.note.Truncate(0))
	}
	return errors.Join(err, c.dateNotes())
}

// Whoever may leave a note in abi.UnrecordedFile may also empty that file, but only its owner can give it a date in
// the past. So the agent gives it the same such date as abi.TouchedFile, which no one else can change. The fraction
// of a second shows that an agent chose the date, as 0.3's did not. Where it is rounded, only the size counts.
const datedFraction = 271_828_000 // ns

func (c *claims) dateNotes() error {
	date := unix.Timeval{Sec: time.Now().Unix() - 60, Usec: datedFraction / 1000}
	for _, f := range []*os.File{c.note, c.touched} {
		if err := unix.Futimes(int(f.Fd()), []unix.Timeval{date, date}); err != nil {
			return os.NewSyscallError("futimes", err)
		}
	}
	return nil
}

// dateNotesOnce dates the files unless an earlier agent has, whose date may show a note.
func (c *claims) dateNotesOnce() error {
	sparse, err := c.touched.Stat()
	if err != nil || isDated(sparse) {
		return err
	}
	return c.dateNotes()
}

func isDated(touched fs.FileInfo) bool { return touched.ModTime().Nanosecond() == datedFraction }

// isNoted reports whether abi.UnrecordedFile holds a note, or has held one since it was dated.
func isNoted(note, touched fs.FileInfo) bool {
	return note.Size() > 0 || isDated(touched) && !note.ModTime().Equal(touched.ModTime())
}

// hasPage reports whether a sparse file has any data.
func hasPage(f *os.File) (bool, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &stat); err != nil {
		return false, os.NewSyscallError("fstat", err)
	}
	_, err := unix.Seek(int(f.Fd()), 0, unix.SEEK_DATA)
	return err == nil && stat.Blocks > 0, nil
}
