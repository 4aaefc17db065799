package devcluster

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/shim/abi"
)

// placeHosts chooses the folder of host folders: in memory, unless that is short, as it is in a
// container with default settings.
func (d Dir) placeHosts() string {
	const memory, enough = "/dev/shm", 1 << 30
	var s unix.Statfs_t
	if unix.Statfs(memory, &s) != nil || s.Bavail*uint64(s.Bsize) < enough || unix.Access(memory, unix.W_OK) != nil {
		return d.path("hosts")
	}
	return filepath.Join(memory, "reprise-"+strings.ToLower(rand.Text()[:12]))
}

// makeHost makes sure of a host folder. Hosts on one machine share its network stack, and so
// their listeners; the leading underscore keeps that folder apart from any host's.
func makeHost(dir string) error {
	const shared = "_listeners"
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.MkdirAll(filepath.Join(dir, "..", shared), 0o700)); err != nil {
		return err
	}
	if err := os.Symlink("../"+shared, filepath.Join(dir, "listeners")); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// parkHosts gives back the memory of a stopped stand-in's host folders. A ring that its agent
// did not drain is the only copy of its events, so such a folder moves to the disk, from where
// unparkHosts brings it back.
func (d Dir) parkHosts(p *plan) error {
	if filepath.Base(p.HostsIn) == "hosts" {
		return nil
	}
	for _, j := range p.Jobs {
		if j.Kind == Agent && len(rings(j.HostDir)) > 0 {
			if err := moveFolder(j.HostDir, d.path("hosts", j.Host)); err != nil {
				return err
			}
		}
	}
	return os.RemoveAll(p.HostsIn)
}

func (d Dir) unparkHosts(p *plan) error {
	for _, j := range p.Jobs {
		if parked := d.path("hosts", j.Host); j.Kind == Agent && parked != j.HostDir && exists(parked) {
			if err := moveFolder(parked, j.HostDir); err != nil {
				return err
			}
		}
	}
	return nil
}

// moveFolder moves the plain files of a folder to another file system.
func moveFolder(from, to string) error {
	err := fs.WalkDir(os.DirFS(from), ".", func(name string, e fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case e.IsDir():
			return os.MkdirAll(filepath.Join(to, name), 0o700)
		case e.Type().IsRegular():
			return copySparse(filepath.Join(from, name), filepath.Join(to, name))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return os.RemoveAll(from)
}

// copySparse copies a file durably, and steps over its holes: most of a ring, and terabytes of a
// mirror. The copy gets its name only when whole, or moving it back could put a part over the whole.
func copySparse(from, to string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.CreateTemp(filepath.Dir(to), ".copy")
	if err != nil {
		return err
	}
	defer out.Close()
	for end := int64(0); ; {
		start, err := in.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) { // the rest is a hole
			break
		}
		if err == nil {
			end, err = in.Seek(start, unix.SEEK_HOLE)
		}
		if err == nil {
			_, err = io.Copy(io.NewOffsetWriter(out, start), io.NewSectionReader(in, start, end-start))
		}
		if err != nil {
			return err
		}
	}
	size, err := in.Seek(0, io.SeekEnd)
	if err := errors.Join(err, out.Truncate(size), out.Sync()); err != nil {
		return err
	}
	return os.Rename(out.Name(), to)
}

func rings(hostDir string) []string {
	entries, _ := os.ReadDir(filepath.Join(hostDir, "processes")) // no folder means no rings
	var paths []string
	for _, e := range entries {
		if name := e.Name(); filepath.Ext(name) == ".ring" && name[0] != '.' {
			paths = append(paths, filepath.Join(hostDir, "processes", name))
		}
	}
	return paths
}

// isHeld reports whether a ring's process still waits for its first image, and so has run none of its own code.
func isHeld(ring string, header *abi.Ring) bool {
	takesImages := header.Signal != abi.UnknownEnd // a library-only build takes none
	return header.Magic == abi.RingMagic && takesImages && (header.Checkpoints == 0 || exists(strings.TrimSuffix(ring, ".ring")+".1.part"))
}

// recordedGroups lists the process groups that have a ring in a host folder, and are under way.
// Each child leads a group, so a service is found even if a script started it.
func recordedGroups(hostDir string) (groups []int) {
	for _, path := range rings(hostDir) {
		f, err := os.Open(path)
		if err != nil {
			continue // just drained and removed
		}
		var header abi.Ring
		if binary.Read(f, binary.NativeEndian, &header) == nil && header.Magic != abi.UnrecordedMagic && !isHeld(path, &header) {
			group, err := unix.Getpgid(int(header.Pid))
			if err != nil {
				group = int(header.Pid) // it has exited already
			}
			groups = append(groups, group)
		}
		f.Close()
	}
	return groups
}
