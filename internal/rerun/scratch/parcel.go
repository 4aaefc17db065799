package scratch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
	"reprise.dev/reprise/internal/rerun/scratch/postgres"
)

// A file of --scratch names backups on the machine of the command, and a rerun may run on a worker. So a Set can be sent.
// Invariant: the Set that is unpacked has the same declarations, bytes and dates, and names no file or program outside its folder.

// A Parcel is a Set for another machine. It names the contents of files by their hashes.
type Parcel struct {
	Stores   []entry // whose paths are those of Files
	Declared declarations
	Files    []parcelFile // each after its folder
}

type parcelFile struct {
	Path     string
	IsFolder bool
	Content  format.Hash
	Written  int64 // in µs; it dates a dump
}

// largestParcel bounds the bytes of its files. It takes longer to send more than to fetch a story.
const largestParcel = 512 << 20

// Pack returns the Parcel of a set, and gives the contents of its files to share. It fails if the set must stay on this machine.
func (s *Set) Pack(share func([]byte) format.Hash) (*Parcel, error) {
	p := &Parcel{Declared: s.declared}
	var sources []string
	var bytes int64
	for i, store := range s.stores {
		e := store.entry
		if e.Bindir != "" {
			return nil, fmt.Errorf("the bindir of %s is on this machine", store.address)
		}
		for j, path := range e.backups() {
			if *path == "" {
				continue
			}
			root, err := filepath.EvalSymlinks(*path)
			if err != nil {
				return nil, err
			}
			*path = fmt.Sprint(i, "-", j)
			err = filepath.Walk(root, func(source string, info fs.FileInfo, err error) error {
				if err != nil {
					return err
				} else if !info.IsDir() && !info.Mode().IsRegular() {
					return fmt.Errorf("%s is a link or a device", source)
				} else if bytes += info.Size(); bytes > largestParcel {
					return fmt.Errorf("the backups are larger than %d MB", largestParcel>>20)
				}
				sources = append(sources, source)
				p.Files = append(p.Files, parcelFile{Path: *path + source[len(root):], IsFolder: info.IsDir(), Written: info.ModTime().UnixMicro()})
				return nil
			})
			if err != nil {
				return nil, err
			}
		}
		p.Stores = append(p.Stores, e)
	}
	for i, source := range sources {
		if f := &p.Files[i]; !f.IsFolder {
			content, err := os.ReadFile(source)
			if err != nil {
				return nil, err
			}
			f.Content = share(content)
		}
	}
	return p, nil
}

func (e *entry) backups() []*string {
	return []*string{&e.BaseBackup, &e.WALArchive, &e.Dump, &e.Snapshot}
}

// Name is the same for parcels that hold the same.
func (p *Parcel) Name() string {
	text, _ := json.Marshal(p) // it has only text, numbers and hashes
	return format.Sum(text).String()
}

// Unpack writes the parcel's files in an empty folder, and returns its Set. It first checks that this machine can run the servers.
func (p *Parcel) Unpack(ctx context.Context, dir string, contents func([]format.Hash) ([][]byte, error)) (*Set, error) {
	set := &Set{declared: p.Declared}
	for _, e := range p.Stores {
		if err := findServer(e.Kind); err != nil {
			return nil, err
		}
		for _, path := range e.backups() {
			if *path != "" && !filepath.IsLocal(*path) || e.Bindir != "" {
				return nil, errors.New("the stores name a file that did not come with them")
			} else if *path != "" {
				*path = filepath.Join(dir, *path)
			}
		}
		set.stores = append(set.stores, newStore(e))
	}
	if len(p.Stores) > 0 {
		trial, err := jail.New(ctx, nil)
		if err != nil {
			return nil, err
		}
		trial.Close()
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	var hashes []format.Hash
	for _, f := range p.Files {
		if !f.IsFolder {
			hashes = append(hashes, f.Content)
		}
	}
	all, err := contents(hashes)
	if err != nil {
		return nil, err
	}
	for _, f := range p.Files {
		if f.IsFolder {
			err = root.Mkdir(f.Path, 0o700)
		} else {
			err, all = root.WriteFile(f.Path, all[0], 0o600), all[1:]
		}
		if err != nil {
			return nil, err
		}
	}
	for _, f := range slices.Backward(p.Files) {
		if err := root.Chtimes(f.Path, time.Time{}, time.UnixMicro(f.Written)); err != nil {
			return nil, err
		}
	}
	return set, nil
}

func findServer(kind string) (err error) {
	switch kind {
	case "postgres":
		return postgres.FindServer()
	case "redis":
		_, err = jail.FindProgram("", "redis-server")
	case "memcached":
		_, err = jail.FindProgram("", "memcached")
	case "mysql":
		_, err = jail.FindProgram("", "mysqld", "mariadbd")
	case "mongodb":
		_, err = jail.FindProgram("", "mongod")
	default:
		err = fmt.Errorf("no store is of kind %q", kind)
	}
	return err
}
