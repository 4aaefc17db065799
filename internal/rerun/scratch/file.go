package scratch

import (
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"reprise.dev/reprise/internal/rerun/scratch/memcached"
	"reprise.dev/reprise/internal/rerun/scratch/mongodb"
	"reprise.dev/reprise/internal/rerun/scratch/mysql"
	"reprise.dev/reprise/internal/rerun/scratch/postgres"
	"reprise.dev/reprise/internal/rerun/scratch/redis"
	"reprise.dev/reprise/internal/rerun/simkernel"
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

	OnlyRecordedClients bool              `yaml:"only_recorded_clients"`
	NoExpiry            []string          `yaml:"no_expiry"`
	Settings            map[string]string `yaml:"settings"`

	archive postgres.Archive // these are as in a postgres.Engine
	kept    string
}

// A proxyEntry is one proxy there.
type proxyEntry struct {
	Address        string        `yaml:"address"`
	Timeout        time.Duration `yaml:"timeout"`
	MaxConnections int           `yaml:"max_connections"`
	NoRateLimit    bool          `yaml:"no_rate_limit"`
}

// Load reads the file of --scratch. The paths in it are relative to its folder. Nothing is restored until a rerun needs it.
func Load(path string) (*Set, error) {
	var contents struct {
		Stores  []entry      `yaml:"stores"`
		Proxies []proxyEntry `yaml:"proxies"`
		Sinks   []string     `yaml:"sinks"`
	}
	file, err := yamlfile.Load(path, &contents)
	if err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if len(contents.Stores)+len(contents.Proxies)+len(contents.Sinks) == 0 {
		file.At("stores").Errorf("list at least one store, or make another declaration")
	}
	set, backups := &Set{}, map[string]bool{}
	for i, e := range contents.Stores {
		at := file.At("stores", i)
		address := parseAddress(e.Address, at.At("address"))
		if slices.ContainsFunc(set.stores, func(s *store) bool { return s.address == address }) {
			at.At("address").Errorf("%s is listed twice", address)
		}
		e.resolvePaths(at, dir)
		if backup := e.BaseBackup + e.Dump + e.Snapshot; backup != "" && backups[backup] {
			at.Errorf("another store has the same backup; two copies of one store would not see each other's writes, so list only the address that takes the writes")
		} else {
			backups[backup] = true
		}
		e.Address = address
		e.check(at)
		set.stores = append(set.stores, newStore(e))
	}
	set.addProxies(file, contents.Proxies)
	for i, sink := range contents.Sinks {
		set.declared.Sinks = append(set.declared.Sinks, parseAddress(sink, file.At("sinks", i)))
	}
	if err := file.Err(); err != nil {
		return nil, err
	}
	return set, nil
}

func (s *Set) addProxies(file *yamlfile.File, entries []proxyEntry) {
	s.declared.Proxies = map[string]simkernel.ProxyLimits{}
	for i, e := range entries {
		at := file.At("proxies", i)
		address := parseAddress(e.Address, at.At("address"))
		_, isListed := s.declared.Proxies[address]
		switch {
		case isListed, slices.ContainsFunc(s.stores, func(other *store) bool { return other.address == address }):
			at.At("address").Errorf("%s is listed twice", address)
		case at.Has("timeout") && e.Timeout <= 0:
			at.At("timeout").Errorf("timeout: want the shortest in the proxy's configuration, as in 60s")
		case at.Has("max_connections") && e.MaxConnections <= 0:
			at.At("max_connections").Errorf("max_connections: want the lowest limit in the proxy's configuration, as in 512")
		case e.Timeout == 0 && e.MaxConnections == 0:
			at.Errorf("a proxy needs timeout, max_connections or both")
		}
		s.declared.Proxies[address] = simkernel.ProxyLimits{Timeout: e.Timeout, MaxConnections: e.MaxConnections, NoRateLimit: e.NoRateLimit}
	}
}

// parseAddress returns an address as a rerun spells it.
func parseAddress(address string, at yamlfile.Place) string {
	if filepath.IsAbs(address) {
		return address
	}
	parsed, err := netip.ParseAddrPort(strings.Replace(address, "localhost:", "127.0.0.1:", 1))
	if err != nil {
		at.Errorf("address %q: want the IP address and port that the services dialled, as in 10.0.0.5:5432, or the path of a Unix socket", address)
		return address
	}
	return netip.AddrPortFrom(parsed.Addr().Unmap(), parsed.Port()).String()
}

// backupFields has, for each kind of store, the fields that name its backup, and whether each is a folder.
var backupFields = map[string]map[string]bool{
	"postgres":  {"base_backup": true, "wal_archive": true, "dump": false},
	"redis":     {"snapshot": false},
	"memcached": {},
	"mysql":     {"snapshot": true, "dump": false},
	"mongodb":   {"snapshot": true, "dump": true},
}

// resolvePaths makes the entry's paths absolute, and checks that each is there and suits the entry's kind.
func (e *entry) resolvePaths(at yamlfile.Place, dir string) {
	paths := map[string]*string{"base_backup": &e.BaseBackup, "wal_archive": &e.WALArchive, "dump": &e.Dump, "snapshot": &e.Snapshot, "bindir": &e.Bindir}
	for _, name := range slices.Sorted(maps.Keys(paths)) {
		path := paths[name]
		if *path == "" || backupFields[e.Kind] == nil {
			continue
		}
		if !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
		info, err := os.Stat(*path)
		isFolder, suits := backupFields[e.Kind][name]
		if name == "bindir" {
			isFolder, suits = true, true
		}
		switch {
		case !suits:
			at.At(name).Errorf("kind %s takes no %s", e.Kind, name)
		case err != nil:
			at.At(name).Errorf("%s: %v", name, err)
		case isFolder && !info.IsDir():
			at.At(name).Errorf("%s: %s is not a folder", name, *path)
		case !isFolder && !info.Mode().IsRegular():
			at.At(name).Errorf("%s: %s is not a file", name, *path)
		}
	}
}

func (e *entry) check(at yamlfile.Place) {
	switch {
	case backupFields[e.Kind] == nil:
		at.At("kind").Errorf("kind %q: want one of %s", e.Kind, strings.Join(slices.Sorted(maps.Keys(backupFields)), ", "))
	case len(backupFields[e.Kind]) == 2 && (e.Dump == "") == (e.Snapshot == ""):
		at.Errorf("a store of kind %s needs either snapshot or dump", e.Kind)
	case e.Kind == "postgres" && ((e.Dump == "") == (e.BaseBackup == "") || (e.BaseBackup == "") != (e.WALArchive == "")):
		at.Errorf("a store of kind postgres needs either base_backup and wal_archive, or dump")
	}
	if e.NoExpiry != nil && e.Kind != "memcached" && e.Kind != "redis" {
		at.At("no_expiry").Errorf("kind %s takes no no_expiry", e.Kind)
	}
	if e.Settings == nil && at.Has("settings") {
		e.Settings = map[string]string{}
	}
	if e.Settings != nil && e.Kind != "mysql" && e.Kind != "postgres" {
		at.At("settings").Errorf("kind %s takes no settings", e.Kind)
	}
}

func newStore(e entry) *store {
	s := &store{entry: e, address: e.Address, onlyRecorded: e.OnlyRecordedClients, hasSnapshot: e.Dump+e.Snapshot != ""}
	switch e.Kind {
	case "redis":
		s.engine = &redis.Engine{Snapshot: e.Snapshot, Bindir: e.Bindir, Lasting: e.NoExpiry}
	case "memcached":
		s.engine = &memcached.Engine{Bindir: e.Bindir, Lasting: e.NoExpiry}
	case "mongodb":
		s.engine = &mongodb.Engine{Snapshot: e.Snapshot, Dump: e.Dump, Bindir: e.Bindir}
	case "mysql":
		s.engine = &mysql.Engine{Snapshot: e.Snapshot, Dump: e.Dump, Bindir: e.Bindir, Settings: e.Settings}
	case "postgres":
		s.engine = &postgres.Engine{BaseBackup: e.BaseBackup, WALArchive: e.WALArchive, Dump: e.Dump, Bindir: e.Bindir, Archive: e.archive, Kept: e.kept, Settings: e.Settings}
	}
	return s
}
