package scratch

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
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
	const first, next = "/wal/000000010000000000000001", "/wal/000000010000000000000002"
	must(os.WriteFile(dir+"/base/backup_label", []byte("START WAL LOCATION: 0/2028 (file "+filepath.Base(first)+")"), 0o600))
	must(os.WriteFile(dir+first, make([]byte, 8192), 0o600))
	keys := make([]byte, 2*pieceSize+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(keys) // it never fails
	must(os.WriteFile(dir+"/dump.rdb", keys, 0o600))
	must(os.Chtimes(dir+"/dump.rdb", written, written))
	must(os.WriteFile(dir+"/stores.yaml", []byte(`
stores:
- {address: "10.0.0.1:5432", kind: postgres, base_backup: base, wal_archive: wal}
- {address: "localhost:6379", kind: redis, snapshot: dump.rdb, only_recorded_clients: true}
proxies: [{address: "10.0.0.2:80", timeout: 2s}]`), 0o600))
	set, err := Load(dir + "/stores.yaml")
	must(err)
	sender := NewSender(dir + "/notes")
	pack := func() (*Parcel, error) { return set.Pack(t.Context(), 0, sender) }
	var asked atomic.Int64
	ctx, far := WithSource(t.Context(), func(ctx context.Context, h format.Hash) ([]byte, error) {
		asked.Add(1)
		return sender.Piece(ctx, h)
	}), t.TempDir()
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
	must(received.Unpack(ctx, far))
	sent, err := received.Open(far)
	must(err)
	database, cache := sent.stores[0], sent.stores[1]
	_, err = os.Stat(filepath.Join(database.entry.BaseBackup, "empty"))
	must(err)
	info, err := os.Stat(cache.entry.Snapshot)
	must(err)
	snapshot, err := os.ReadFile(cache.entry.Snapshot)
	must(err)
	if !info.ModTime().Equal(written) || !bytes.Equal(snapshot, keys) || database.onlyRecorded || !cache.onlyRecorded || cache.address != "127.0.0.1:6379" || sent.declared.Proxies["10.0.0.2:80"].Timeout != 2*time.Second {
		t.Errorf("the stores are %+v and %+v, the snapshot is of %v, and the proxies are %v", database.entry, cache.entry, info.ModTime(), sent.declared.Proxies)
	}

	before := asked.Load()
	for range 2 {
		if b, err := database.entry.archive.Read(ctx, filepath.Base(first)); len(b) != 8192 || asked.Load() != before+1 {
			t.Errorf("a WAL file has %d bytes, after %d requests: %v", len(b), asked.Load()-before, err)
		}
	}

	must(os.WriteFile(dir+next, []byte("commits"), 0o600))
	later, err := pack()
	if must(err); later.Name() == parcel.Name() || later.BackupsName() != parcel.BackupsName() {
		t.Error("a parcel with more of the archive has the same name, or other backups")
	}
	must(os.WriteFile(dir+"/dump.rdb", keys[1:], 0o600))
	if err := later.Unpack(ctx, t.TempDir()); err == nil {
		t.Error("a backup that has changed since it was packed is unpacked")
	}
	must(os.Symlink(dir, dir+"/base/tablespace"))
	if _, err := pack(); err == nil {
		t.Error("a backup with a link is packed")
	}
	parcel.Stores[1].Snapshot = dir + "/dump.rdb"
	if _, err := parcel.Open(far); err == nil {
		t.Error("a parcel may name a file of the machine that unpacks it")
	}
}
