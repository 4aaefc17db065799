package hostdir

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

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

func (d *Dir) imageFile(c Checkpoint, suffix string) string {
	return d.file(processesFolder, fmt.Sprintf("%v.%d%s", c.Process, c.Seq, suffix))
}

// List returns the processes that have a ring, in order, and the checkpoints that have a file.
func (d *Dir) List() (rings []format.ProcessID, checkpoints []Checkpoint, err error) {
	entries, err := os.ReadDir(d.file(processesFolder))
	for _, e := range entries {
		suffix := filepath.Ext(e.Name())
		process, number, _ := strings.Cut(strings.TrimSuffix(e.Name(), suffix), ".")
		var id format.ProcessID
		if !e.Type().IsRegular() || id.UnmarshalText([]byte(process)) != nil {
			continue
		}
		if e.Name() == id.String()+ringSuffix {
			rings = append(rings, id)
		} else if seq, err := strconv.ParseUint(number, 10, 64); err == nil && (suffix == partSuffix || suffix == imageSuffix) {
			checkpoints = append(checkpoints, Checkpoint{Process: id, Seq: seq})
		}
	}
	return rings, checkpoints, cmp.Or(d.intact(), err)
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
		part, err := openPlain(d.imageFile(Checkpoint{Process: c.Process, Seq: seq}, partSuffix), os.O_RDONLY)
		if err == nil {
			writing = writing || locked(part)
			_ = part.Close() // nothing was written
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	f, err := openPlain(d.imageFile(c, imageSuffix), os.O_RDONLY)
	if missing := errors.Is(err, fs.ErrNotExist); missing && writing {
		return nil, ErrImagePending
	} else if missing {
		return nil, ErrImageLost
	} else if err != nil {
		return nil, err
	}
	return asStream(f), nil
}

// RemoveImage deletes whatever there is of a checkpoint's image.
func (d *Dir) RemoveImage(c Checkpoint) error {
	return errors.Join(ignoreMissing(os.Remove(d.imageFile(c, partSuffix))), ignoreMissing(os.Remove(d.imageFile(c, imageSuffix))))
}

// OpenBinary opens the executable that a ring names. It is there once one of its images is.
func (d *Dir) OpenBinary(name string) (*os.File, error) {
	if !isName(name) {
		return nil, fmt.Errorf("%q is not the name of a binary", name)
	}
	return openPlain(d.file(binariesFolder, name), os.O_RDONLY)
}

// isName reports whether name can be that of a finished file in one of the folders.
func isName(name string) bool { return name != "" && name[0] != '.' && !strings.Contains(name, "/") }

// abandoned is the age at which a file that nothing refers to is taken to be of no more use.
const abandoned = 10 * time.Minute

// Tidy deletes old binaries that are not in use, the counts of faults that must be over, and the
// files that someone died while making.
func (d *Dir) Tidy(inUse []string) error {
	var errs []error
	for _, folder := range []string{".", processesFolder, binariesFolder, countsFolder} {
		entries, err := os.ReadDir(d.file(folder))
		errs = append(errs, err)
		for _, e := range entries {
			kept := abandoned
			if folder == countsFolder {
				kept = fault.Longest
			} else if isName(e.Name()) && (folder != binariesFolder || slices.Contains(inUse, e.Name())) {
				continue
			}
			if info, err := e.Info(); err == nil && info.Mode().IsRegular() && time.Since(info.ModTime()) > kept {
				errs = append(errs, ignoreMissing(os.Remove(d.file(folder, e.Name()))))
			}
		}
	}
	return errors.Join(errs...)
}
