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

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/replay/sandbox"
	"reprise.dev/reprise/internal/rerun/scratch/jail"
	"reprise.dev/reprise/internal/rerun/scratch/postgres"
)

// A file of --scratch names backups on the machine of the command, and a rerun may run on a worker. So a Set can be sent.
// The worker gets each backup once, and of a WAL archive only the files that it reads; pieces.go moves the bytes.
// Invariant: the Set that is opened has the same declarations, bytes and dates, and names no file or program outside its folder.

// A Parcel is a Set for another machine. It names the contents of files by their hashes.
type Parcel struct {
	Stores   []entry // whose paths are those of Files
	Declared declarations
	Files    []parcelFile    // each after its folder
	Archives []parcelArchive // by store
}

type parcelFile struct {
	Path     string
	IsFolder bool
	Size     int64
	Pieces   []format.Hash
	Written  int64 // in µs; it dates a dump
}

// A parcelArchive is as much of a wal_archive as a window can need.
type parcelArchive struct {
	Files  []parcelFile
	GoesOn bool
}

// clockLead is by how much a store's clock may be ahead of the fleet's time, in µs, for its WAL to be sent.
const clockLead = 10_000_000

// Pack returns the Parcel of a set, for the reruns that end by a time. It fails if the set must stay on this machine.
func (s *Set) Pack(ctx context.Context, until int64, sender *Sender) (*Parcel, error) {
	p := &Parcel{Declared: s.declared, Archives: make([]parcelArchive, len(s.stores))}
	var sources []string
	for i, store := range s.stores {
		e := store.entry
		if e.Bindir != "" {
			return nil, fmt.Errorf("the bindir of %s is on this machine", store.address)
		}
		if e.WALArchive != "" {
			if err := p.Archives[i].pack(ctx, e, until+clockLead, sender); err != nil {
				return nil, err
			}
			e.WALArchive = fmt.Sprint(i, "-wal")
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
	return p, sender.add(ctx, p.Files, sources)
}

func (a *parcelArchive) pack(ctx context.Context, e entry, clock int64, sender *Sender) error {
	names, goesOn, err := (&postgres.Engine{BaseBackup: e.BaseBackup, WALArchive: e.WALArchive}).NeededWAL(ctx, clock)
	if err != nil {
		return err
	}
	var sources []string
	for _, name := range names {
		a.Files, sources = append(a.Files, parcelFile{Path: name}), append(sources, filepath.Join(e.WALArchive, name))
	}
	a.GoesOn = goesOn
	return sender.add(ctx, a.Files, sources)
}

func (e *entry) backups() []*string { return []*string{&e.BaseBackup, &e.Dump, &e.Snapshot} }

func digestOf(v ...any) string {
	text, _ := json.Marshal(v) // it has only text, numbers and hashes
	return format.Sum(text).String()
}

// Name is the same for parcels that hold the same.
func (p *Parcel) Name() string { return digestOf(p) }

// BackupsName is the same for parcels that one Unpack serves. Those may differ in their WAL and their declarations.
func (p *Parcel) BackupsName() string { return digestOf(p.Files, len(p.Stores) > 0) }

// Unpack writes the parcel's backups in an empty folder. It first checks that this machine can run the servers. It needs WithSource.
func (p *Parcel) Unpack(ctx context.Context, dir string) error {
	if _, err := p.Open(dir); err != nil || len(p.Stores) == 0 {
		return err
	}
	trial, err := jail.New(ctx, nil)
	if err != nil {
		return err
	}
	trial.Close()
	var bytes int64
	for _, f := range p.Files {
		bytes += f.Size
	}
	if free := int64(sandbox.FreeMemory()); bytes > free/2 {
		return fmt.Errorf("the backups take %d MB, and a copy is kept in memory, of which %d MB are free", bytes>>20, free>>20)
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := p.writeFiles(ctx, root); err != nil {
		return err
	}
	for _, f := range slices.Backward(p.Files) {
		if err := root.Chtimes(f.Path, time.Time{}, time.UnixMicro(f.Written)); err != nil {
			return err
		}
	}
	return nil
}

// writeFiles asks for many pieces at once, since a backup has a thousand small files.
func (p *Parcel) writeFiles(ctx context.Context, root *os.Root) (err error) {
	const bytesAtOnce, leastWeight = 64 << 20, 256 << 10
	inFlight := semaphore.NewWeighted(bytesAtOnce)
	g, ctx := errgroup.WithContext(ctx)
	for _, f := range p.Files {
		if f.IsFolder {
			err = root.Mkdir(f.Path, 0o700)
		} else {
			err = root.WriteFile(f.Path, nil, 0o600)
		}
		weight := min(max(f.Size, leastWeight), pieceSize)
		for i := 0; i < len(f.Pieces) && err == nil; i++ {
			if err = inFlight.Acquire(ctx, weight); err == nil {
				g.Go(func() error {
					defer inFlight.Release(weight)
					return writePiece(ctx, root, f, i)
				})
			}
		}
		if err != nil {
			break
		}
	}
	return errors.Join(g.Wait(), err)
}

func writePiece(ctx context.Context, root *os.Root, f parcelFile, i int) error {
	piece, _, err := fetchPiece(ctx, f.Pieces[i])
	if err != nil {
		return err
	}
	file, err := root.OpenFile(f.Path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(piece, int64(i)*pieceSize)
	return errors.Join(err, file.Close())
}

// Open returns the Set of a parcel whose backups are unpacked in a folder. It keeps more there, and restores stores only WithSource.
func (p *Parcel) Open(dir string) (*Set, error) {
	set := &Set{declared: p.Declared}
	for i, e := range p.Stores {
		if err := findServer(e.Kind); err != nil {
			return nil, err
		}
		for _, path := range append(e.backups(), &e.WALArchive) {
			if *path != "" && !filepath.IsLocal(*path) || e.Bindir != "" || i >= len(p.Archives) {
				return nil, errors.New("the stores name a file that did not come with them")
			} else if *path != "" {
				*path = filepath.Join(dir, *path)
			}
		}
		if e.WALArchive != "" {
			e.archive, e.kept = newSentArchive(p.Archives[i], e.WALArchive), e.BaseBackup+"-recovered"
		}
		set.stores = append(set.stores, newStore(e))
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
