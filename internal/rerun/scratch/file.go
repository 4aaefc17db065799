package scratch

import (
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/rerun/scratch/postgres"
	"reprise.dev/reprise/internal/rerun/scratch/redis"
	"reprise.dev/reprise/internal/yamlfile"
)

// An entry is one store in the file of --scratch.
type entry struct {
	Address    string `yaml:"address"`
	Kind       string `yaml:"kind"`
	BaseBackup string `yaml:"base_backup"`
	WALArchive string `yaml:"wal_archive"`
	Dump       string `yaml:"dump"`
	Snapshot   string `yaml:"snapshot"`
	Bindir     string `yaml:"bindir"`
}

// Load reads the file of --scratch. The paths in it are relative to its folder. Nothing is restored until a rerun needs it.
func Load(path string) (*Set, error) {
	var contents struct {
		Stores []entry `yaml:"stores"`
	}
	file, err := yamlfile.Load(path, &contents)
	if err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if len(contents.Stores) == 0 {
		file.At("stores").Errorf("list at least one store")
	}
	set, backups := new(Set), map[string]bool{}
	for i, e := range contents.Stores {
		at := file.At("stores", i)
		address := e.address(at.At("address"))
		if slices.ContainsFunc(set.stores, func(s *store) bool { return s.address == address }) {
			at.At("address").Errorf("%s is listed twice", address)
		}
		e.resolvePaths(at, dir)
		if backup := e.BaseBackup + e.Dump + e.Snapshot; backup != "" && backups[backup] {
			at.Errorf("another store has the same backup; two copies of one store would not see each other's writes, so list only the address that takes the writes")
		} else {
			backups[backup] = true
		}
		set.stores = append(set.stores, &store{address: address, engine: e.engine(at)})
	}
	if err := file.Err(); err != nil {
		return nil, err
	}
	return set, nil
}

// address returns the entry's, as a rerun spells it.
func (e *entry) address(at yamlfile.Place) string {
	if filepath.IsAbs(e.Address) {
		return e.Address
	}
	parsed, err := netip.ParseAddrPort(strings.Replace(e.Address, "localhost:", "127.0.0.1:", 1))
	if err != nil {
		at.Errorf("address %q: want the IP address and port that the services dialled, as in 10.0.0.5:5432, or the path of a Unix socket", e.Address)
		return e.Address
	}
	return netip.AddrPortFrom(parsed.Addr().Unmap(), parsed.Port()).String()
}

// resolvePaths makes the entry's paths absolute, and checks that each is there and suits the entry's kind.
func (e *entry) resolvePaths(at yamlfile.Place, dir string) {
	fields := map[string]struct {
		path   *string
		folder bool
		kind   string
	}{
		"base_backup": {&e.BaseBackup, true, "postgres"}, "wal_archive": {&e.WALArchive, true, "postgres"}, "dump": {&e.Dump, false, "postgres"},
		"snapshot": {&e.Snapshot, false, "redis"}, "bindir": {&e.Bindir, true, e.Kind},
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		f := fields[name]
		if *f.path == "" {
			continue
		}
		if !filepath.IsAbs(*f.path) {
			*f.path = filepath.Join(dir, *f.path)
		}
		info, err := os.Stat(*f.path)
		switch {
		case f.kind != e.Kind:
			at.At(name).Errorf("%s is only for kind %s", name, f.kind)
		case err != nil:
			at.At(name).Errorf("%s: %v", name, err)
		case f.folder && !info.IsDir():
			at.At(name).Errorf("%s: %s is not a folder", name, *f.path)
		case !f.folder && !info.Mode().IsRegular():
			at.At(name).Errorf("%s: %s is not a file", name, *f.path)
		}
	}
}

func (e *entry) engine(at yamlfile.Place) engine.Engine {
	switch {
	case e.Kind == "redis":
		return &redis.Engine{Snapshot: e.Snapshot, Bindir: e.Bindir}
	case e.Kind != "postgres":
		at.At("kind").Errorf("kind %q: want postgres or redis", e.Kind)
	case (e.Dump == "") == (e.BaseBackup == ""), (e.BaseBackup == "") != (e.WALArchive == ""):
		at.Errorf("a store of kind postgres needs either base_backup and wal_archive, or dump")
	}
	return &postgres.Engine{BaseBackup: e.BaseBackup, WALArchive: e.WALArchive, Dump: e.Dump, Bindir: e.Bindir}
}
