package hostdir

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/fault"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/shim/abi"
)

const (
	ringSuffix  = ".ring"
	partSuffix  = ".part"
	imageSuffix = ".image"
)

// A Checkpoint names an image, whole or not.
type Checkpoint struct {
	Process format.ProcessID
	Seq     uint64
}

func (c Checkpoint) file(suffix string) string {
	return fmt.Sprintf("%v.%d%s", c.Process, c.Seq, suffix)
}

// A processFile is a ring, or the file of a checkpoint.
type processFile struct {
	Checkpoint
	ring   bool
	tenant Tenant
}

func parseProcessFile(t Tenant, name string) (f processFile, ok bool) {
	suffix := filepath.Ext(name)
	process, number, _ := strings.Cut(strings.TrimSuffix(name, suffix), ".")
	if f.Process.UnmarshalText([]byte(process)) != nil {
		return f, false
	}
	seq, err := strconv.ParseUint(number, 10, 64)
	f.tenant, f.Seq, f.ring = t, seq, name == f.Process.String()+ringSuffix
	return f, f.ring || err == nil && (suffix == partSuffix || suffix == imageSuffix)
}

// List returns the processes that have a ring, in order, and the checkpoints that have a file.
func (d *Dir) List() (rings []format.ProcessID, checkpoints []Checkpoint, err error) {
	files, err := d.listProcesses()
	for _, f := range files {
		if f.ring {
			rings = append(rings, f.Process)
		} else {
			checkpoints = append(checkpoints, f.Checkpoint)
		}
	}
	slices.Sort(rings)
	return rings, checkpoints, cmp.Or(d.intact(), err)
}

// ListChanged returns a time that nearly always changes when the answer of List does, and is far cheaper to get.
func (d *Dir) ListChanged() time.Time {
	info, err := d.folders[processesFolder].Stat()
	if err != nil || d.places.private != "" {
		return time.Now()
	}
	return info.ModTime()
}

var (
	// ErrImagePending says that an image is still being written.
	ErrImagePending = errors.New("the image is still being written")
	// ErrImageLost says that an image will never be whole.
	ErrImageLost = errors.New("its image was never finished")
)

// OpenImage opens the image of a checkpoint whose record has been read, as the stream that abi.Image describes.
func (d *Dir) OpenImage(c Checkpoint) (io.ReadCloser, error) {
	// A writer names the image before it lets go of its lock, so the locks are looked at first.
	// A draft may be that of a later checkpoint, which only delays the news of a loss.
	writing := false
	for _, seq := range []uint64{c.Seq, abi.Draft} {
		part, err := d.openFor(c.Process, processesFolder, Checkpoint{Process: c.Process, Seq: seq}.file(partSuffix))
		if err == nil {
			writing = writing || locked(part)
			_ = part.Close() // nothing was written
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errForeign) {
			return nil, err
		}
	}
	f, err := d.openFor(c.Process, processesFolder, c.file(imageSuffix))
	if missing := errors.Is(err, fs.ErrNotExist); missing && writing {
		return nil, ErrImagePending
	} else if missing {
		return nil, fmt.Errorf("%w: %s", ErrImageLost, d.whyLost(c))
	} else if err != nil {
		return nil, err
	}
	return asStream(f), nil
}

// whyLost tells that from what an image's writer has left.
func (d *Dir) whyLost(c Checkpoint) string {
	part, err := d.openFor(c.Process, processesFolder, c.file(partSuffix))
	if err != nil {
		return "the process ended first, or its file could not be made or was removed"
	}
	defer part.Close()
	var note abi.LostImage
	if binary.Read(part, binary.LittleEndian, &note) != nil || note.Magic != abi.LostMagic {
		return "its writer was killed, as it is near a memory limit or at a container's end"
	}
	return note.Cause.String()
}

// RemoveImage deletes whatever there is of a checkpoint's image.
func (d *Dir) RemoveImage(c Checkpoint) error {
	return errors.Join(d.removeOf(c.Process, c.file(partSuffix)), d.removeOf(c.Process, c.file(imageSuffix)))
}

// OpenBinary opens the executable that a process's ring names. It is there once one of its images is.
func (d *Dir) OpenBinary(id format.ProcessID, name string) (*os.File, error) {
	if !isName(name) {
		return nil, fmt.Errorf("%q is not the name of a binary", name)
	}
	return d.openFor(id, binariesFolder, name)
}

var errForeign = errors.New("belongs to another user than its process's, or is a hard link")

// openFor opens a file that a process is to have made. Any service could have taken the name first.
func (d *Dir) openFor(id format.ProcessID, folder, name string) (*os.File, error) {
	f, err := d.openOf(id, folder, name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	first, latest, usersErr := d.Users(id) // afterwards, since a process names its user before it makes a file
	if err = errors.Join(err, usersErr); err == nil && (ownerOf(info) != first && ownerOf(info) != latest || info.Sys().(*syscall.Stat_t).Nlink > 1) {
		err = fmt.Errorf("%s %w", f.Name(), errForeign)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Users returns the user that a process began as, and the one that it now writes its images as. If
// its ring is gone, both are the agent's.
func (d *Dir) Users(id format.ProcessID) (first, latest uint32, err error) {
	ring, err := d.openOf(id, processesFolder, id.String()+ringSuffix, os.O_RDONLY)
	if err != nil {
		return uint32(os.Geteuid()), uint32(os.Geteuid()), ignoreMissing(err)
	}
	defer ring.Close()
	info, err := ring.Stat()
	if err != nil {
		return 0, 0, err
	}
	header := abi.Ring{User: uint64(ownerOf(info))}
	_ = binary.Read(ring, binary.LittleEndian, &header) // a ring that was cut short leaves it as it is
	return ownerOf(info), uint32(header.User), nil
}

// isName reports whether name can be that of a finished file in one of the folders.
func isName(name string) bool { return name != "" && name[0] != '.' && !strings.Contains(name, "/") }

// abandoned is the age at which a file that nothing refers to is taken to be of no more use.
const abandoned = 10 * time.Minute

// Tidy deletes old binaries that are not in use, the counts of faults that must be over, and the
// files that someone died while making.
func (d *Dir) Tidy(inUse []string) error {
	unfinished := func(file string) bool { return !isName(file) }
	unused := func(file string) bool { return !isName(file) || !slices.Contains(inUse, file) }
	tenants, err := d.places.tenants()
	err = errors.Join(err, d.folders[countsFolder].removeOld(fault.Longest, func(string) bool { return true }))
	for _, t := range tenants {
		err = errors.Join(err,
			ignoreMissing(d.inFolder(t, processesFolder, func(f folder) error { return f.removeOld(abandoned, unfinished) })),
			ignoreMissing(d.inFolder(t, binariesFolder, func(f folder) error { return f.removeOld(abandoned, unused) })))
	}
	return err
}

// removeOld deletes the chosen files that have not changed for some time.
func (f folder) removeOld(age time.Duration, chosen func(string) bool) error {
	files, err := f.list()
	for _, file := range files {
		var stat unix.Stat_t
		if chosen(file) && unix.Fstatat(int(f.Fd()), file, &stat, unix.AT_SYMLINK_NOFOLLOW) == nil && time.Since(time.Unix(stat.Mtim.Unix())) > age {
			err = errors.Join(err, f.remove(file))
		}
	}
	return err
}
