package scratch

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/task"
	"reprise.dev/reprise/test/needs"
)

func TestAParcelHasTheSameStoresAndNamesNothingElse(t *testing.T) {
	needs.Programs(t)
	dir, written := t.TempDir(), time.UnixMicro(1_700_000_000_123_456)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(os.MkdirAll(dir+"/base/empty", 0o700))
	must(os.Mkdir(dir+"/wal", 0o700))
	must(os.WriteFile(dir+"/dump.rdb", []byte("keys"), 0o600))
	must(os.Chtimes(dir+"/dump.rdb", written, written))
	must(os.WriteFile(dir+"/stores.yaml", []byte(`
stores:
- {address: "10.0.0.1:5432", kind: postgres, base_backup: base, wal_archive: wal}
- {address: "localhost:6379", kind: redis, snapshot: dump.rdb, only_recorded_clients: true}
proxies: [{address: "10.0.0.2:80", timeout: 2s}]`), 0o600))
	set, err := Load(dir + "/stores.yaml")
	must(err)
	shared := map[format.Hash][]byte{}
	pack := func() (*Parcel, error) {
		return set.Pack(func(b []byte) format.Hash {
			shared[format.Sum(b)] = b
			return format.Sum(b)
		})
	}
	contents := func(hashes []format.Hash) (all [][]byte, _ error) {
		for _, h := range hashes {
			all = append(all, shared[h])
		}
		return all, nil
	}
	parcel, err := pack()
	must(err)
	parcel.Stores[0].Settings = map[string]string{} // which says more than none
	encoded, err := task.Encode(parcel)
	must(err)
	received, err := task.Decode[*Parcel](encoded)
	must(err)
	parcel.Stores[0].Settings = nil
	if received.Stores[0].Settings == nil || received.Name() == parcel.Name() {
		t.Error("empty settings are taken for none")
	}
	sent, err := received.Unpack(t.Context(), t.TempDir(), contents)
	must(err)
	database, cache := sent.stores[0], sent.stores[1]
	_, err = os.Stat(filepath.Join(database.entry.BaseBackup, "empty"))
	must(err)
	info, err := os.Stat(cache.entry.Snapshot)
	must(err)
	if !info.ModTime().Equal(written) || info.Size() != 4 || database.onlyRecorded || !cache.onlyRecorded || cache.address != "127.0.0.1:6379" || sent.declared.Proxies["10.0.0.2:80"].Timeout != 2*time.Second {
		t.Errorf("the stores are %+v and %+v, the snapshot is of %v, and the proxies are %v", database.entry, cache.entry, info.ModTime(), sent.declared.Proxies)
	}

	must(os.WriteFile(dir+"/wal/next", []byte("commits"), 0o600))
	if later, err := pack(); err != nil || later.Name() == parcel.Name() {
		t.Errorf("a parcel with more of the archive has the same name: %v", err)
	}
	must(os.Symlink(dir, dir+"/base/tablespace"))
	if _, err := pack(); err == nil {
		t.Error("a backup with a link is packed")
	}
	parcel.Stores[1].Snapshot = dir + "/dump.rdb"
	if _, err := parcel.Unpack(t.Context(), t.TempDir(), contents); err == nil {
		t.Error("a parcel may name a file of the machine that unpacks it")
	}
}
