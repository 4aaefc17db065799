package disk

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/recorder/pack"
)

// An Owner is the fleet and the cluster whose data a disk holds.
type Owner struct{ Fleet, Cluster string }

func (o Owner) String() string { return fmt.Sprintf("cluster %s in fleet %s", o.Cluster, o.Fleet) }

func (o Owner) encode() string {
	text := fmt.Sprintf("fleet %q cluster %q", o.Fleet, o.Cluster)
	return fmt.Sprintf("%s crc %08x\n", text, crc32.ChecksumIEEE([]byte(text)))
}

// Owner returns what SetOwner stored, or the zero Owner if that is missing or damaged.
func (d *Disk) Owner() (Owner, error) {
	file, err := d.fs.Open(d.fs.PathJoin(d.path, "owner"))
	if errors.Is(err, fs.ErrNotExist) {
		return Owner{}, nil
	} else if err != nil {
		return Owner{}, err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	var o Owner
	_, _ = fmt.Sscanf(string(text), "fleet %q cluster %q", &o.Fleet, &o.Cluster) // the comparison finds any failure
	if o.encode() != string(text) {
		return Owner{}, err
	}
	return o, err
}

// SetOwner durably marks the disk.
func (d *Disk) SetOwner(o Owner) error {
	return writeFile(d.fs, d.path, "owner", o.encode())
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
