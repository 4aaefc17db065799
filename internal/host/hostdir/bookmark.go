package hostdir

import (
	"bytes"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Services can fill the folder's file system, and the agent frees nothing before its bookmark has
// moved. So the bookmark has two files, each with space reserved. The spare is overwritten in place,
// and then the two exchange names. Each holds the boot id, a newline, the contents and a zero byte.

// minReserved is room for some hundreds of processes.
const minReserved = 128 << 10

// Bookmark returns what SetBookmark last stored, or nil. It is not synced, and no more are the
// rings that it describes, so it is not believed after the machine has restarted.
func (d *Dir) Bookmark() ([]byte, error) {
	b, err := os.ReadFile(d.file(bookmarkFile))
	b, _, _ = bytes.Cut(b, []byte{0})
	if b, thisBoot := bytes.CutPrefix(b, []byte(d.boot+"\n")); thisBoot {
		return b, nil
	}
	return nil, ignoreMissing(err)
}

// SetBookmark replaces the bookmark, all at once, with text that has no zero byte.
//
// If the text has outgrown the reserve and the file system is full, there is no bookmark until one
// fits. An agent that starts meanwhile reports a hole, and one that is running can go on to free space.
func (d *Dir) SetBookmark(text []byte) error {
	contents := slices.Concat([]byte(d.boot+"\n"), text, []byte{0})
	err := d.writeBookmark(contents)
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return ignoreMissing(os.Truncate(d.file(bookmarkFile), 0))
	}
	return err
}

func (d *Dir) writeBookmark(contents []byte) error {
	for _, name := range []string{spareFile, bookmarkFile} {
		f, err := os.OpenFile(d.file(name), os.O_WRONLY|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
		if err != nil {
			return err
		}
		if name == spareFile {
			_, err = f.Write(contents)
		}
		_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, int64(max(minReserved, 2*len(contents)))) // it is tried again next time
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	if unix.Renameat2(unix.AT_FDCWD, d.file(spareFile), unix.AT_FDCWD, d.file(bookmarkFile), unix.RENAME_EXCHANGE) == nil {
		return nil
	}
	return os.Rename(d.file(spareFile), d.file(bookmarkFile)) // not every file system can exchange names
}
