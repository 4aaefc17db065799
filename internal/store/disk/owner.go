package disk

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/store/pack"
)

// An Owner is the fleet and the cluster whose data a disk holds.
type Owner struct{ Fleet, Cluster string }

func (o Owner) String() string { return fmt.Sprintf("cluster %s in fleet %s", o.Cluster, o.Fleet) }

// Owner returns what SetOwner stored, or the zero Owner if that is missing or damaged.
func (d *Disk) Owner() (Owner, error) {
	text, err := d.readChecked("owner")
	var o Owner
	_, _ = fmt.Sscanf(text, "fleet %q cluster %q", &o.Fleet, &o.Cluster) // no text leaves it zero
	return o, err
}

// SetOwner durably marks the disk.
func (d *Disk) SetOwner(o Owner) error {
	return writeFile(d.fs, d.path, "owner", withChecksum(fmt.Sprintf("fleet %q cluster %q", o.Fleet, o.Cluster)))
}

// Members returns what SetMembers stored, or nil if that is missing or damaged.
func (d *Disk) Members() ([]string, error) {
	text, err := d.readChecked("recorders")
	if text == "" {
		return nil, err
	}
	return strings.Fields(text), nil
}

// SetMembers durably notes the names of the cluster's recorders.
func (d *Disk) SetMembers(names []string) error {
	return writeFile(d.fs, d.path, "recorders", withChecksum(strings.Join(names, " ")))
}

func withChecksum(text string) string {
	return fmt.Sprintf("%s crc %08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

// readChecked returns a file's text without its checksum, or "" if it is missing or damaged.
func (d *Disk) readChecked(name string) (string, error) {
	file, err := d.fs.Open(d.fs.PathJoin(d.path, name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer file.Close()
	stored, err := io.ReadAll(file)
	text := string(stored[:max(0, len(stored)-len(withChecksum("")))])
	if err != nil || withChecksum(text) != string(stored) {
		return "", err
	}
	return text, nil
}

// writeFile replaces a file in one step, durably.
func writeFile(fsys vfs.FS, folder, name, text string) error {
	path := fsys.PathJoin(folder, name)
	file, err := fsys.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(text))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(fsys.Rename(path+".new", path), pack.SyncFolder(fsys, folder))
}
