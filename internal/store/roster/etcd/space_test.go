package etcd

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net/url"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"

	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/roster"
)

// startEtcd starts one with a quota, and otherwise with etcd's own defaults.
func startEtcd(t *testing.T, quota int64) *server {
	t.Parallel()
	c := embed.NewConfig()
	c.Dir, c.LogLevel, c.UnsafeNoFsync, c.QuotaBackendBytes = t.TempDir(), "fatal", true, quota
	c.ListenPeerUrls, c.ListenClientUrls = []url.URL{}, []url.URL{}
	e := must.Get(embed.StartEtcd(c))
	t.Cleanup(e.Close)
	<-e.Server.ReadyNotify()
	return &server{Etcd: e, client: v3client.New(e.Server)}
}

// hosts returns a roster of hosts whose names do not compress.
func hosts(n int) (r roster.Roster) {
	for range n {
		r.Members = append(r.Members, roster.Member{Host: rand.Text() + rand.Text() + rand.Text(), Since: 1})
	}
	return r.Merge(roster.Roster{})
}

// storeOf returns a store whose recorders hold a roster on a quorum.
func storeOf(disks *roster.Roster) *Store {
	read := func(context.Context) (Stored, error) { return Stored{Latest: *disks, OnQuorum: *disks}, nil }
	return &Store{Cluster: "us", Log: slog.New(slog.DiscardHandler), Read: read}
}

// The disks never catch up here, so that each cut writes 100 kB, and a few hundred would fill the quota.
func TestCutsDoNotFillEtcd(t *testing.T) {
	s, r, store := startEtcd(t, 32<<20), hosts(1000), storeOf(new(roster.Roster))
	for cut := range int64(500) {
		must.Get(store.Update(t.Context(), s.client, func(roster.Roster) roster.Roster { return r.Close(cut) }))
		if store.written == 0 { // etcd frees the pages in the background
			must.Eventually(t, "the compaction", func() error {
				if s.Server.KV().Commit(); s.Server.Backend().SizeInUse() > 4*compactAfter {
					return errors.New("the history is still there")
				}
				return nil
			})
		}
	}
	must.Get(s.client.Put(t.Context(), "/another/client", "x"))
}

func TestARosterMayBeLargerThanARequest(t *testing.T) {
	s, disks := startEtcd(t, 0), hosts(40_000)
	must.Get(storeOf(&disks).Update(t.Context(), s.client, func(r roster.Roster) roster.Roster { return r.Join("new", 5) }))
	if size := len(must.Get(s.client.Get(t.Context(), "/reprise/us/roster")).Kvs[0].Value); size > 100 {
		t.Errorf("one join wrote %d bytes", size)
	}
	// Its recorder died before the join was on any disk. The next cut must have it all the same.
	r := must.Get(storeOf(&disks).Update(t.Context(), s.client, func(r roster.Roster) roster.Roster { return r.Close(10) }))
	if !r.Knows("new") || len(r.Members) != 40_001 {
		t.Errorf("the next cut has %d hosts", len(r.Members))
	}
}

func TestAFullMemberRecovers(t *testing.T) {
	s := startEtcd(t, 4<<20)
	var err error
	for err == nil {
		_, err = s.client.Put(t.Context(), "/reprise/us/roster", string(make([]byte, 100<<10)))
		s.Server.KV().Commit()
	}
	cut := func() error {
		_, err := storeOf(new(roster.Roster)).Update(t.Context(), s.client, func(r roster.Roster) roster.Roster { return r.Close(1) })
		return err
	}
	if err := cut(); !errors.Is(err, rpctypes.ErrNoSpace) {
		t.Fatalf("got %v", err)
	}
	must.Do(t, s.reclaimSpace(t.Context()))
	must.Do(t, cut())
}

func TestAnotherClientsHistoryIsNotCompacted(t *testing.T) {
	s, r, store := startEtcd(t, 0), hosts(1000), storeOf(new(roster.Roster))
	first := must.Get(s.client.Put(t.Context(), "/registry/pods/a", "old")).Header.GetRevision()
	for cut := range int64(30) {
		must.Get(store.Update(t.Context(), s.client, func(roster.Roster) roster.Roster { return r.Close(cut) }))
	}
	if _, err := s.client.Get(t.Context(), "/registry/pods/a", clientv3.WithRev(first)); err != nil {
		t.Error(err)
	}
}

func TestAnotherFleetsRosterIsNeitherReadNorChanged(t *testing.T) {
	s, production, staging := startEtcd(t, 0), storeOf(new(roster.Roster)), storeOf(new(roster.Roster))
	production.Fleet, staging.Fleet = "production", "staging"
	join := func(host string) func(roster.Roster) roster.Roster {
		return func(r roster.Roster) roster.Roster { return r.Join(host, 1) }
	}
	must.Get(production.Update(t.Context(), s.client, join("web-1")))
	_, refusal := staging.Update(t.Context(), s.client, join("staging-1"))
	if r := must.Get(production.Update(t.Context(), s.client, join("web-1"))); refusal == nil || len(r.Members) != 1 {
		t.Errorf("the other fleet gets %v, and this one has the hosts %v", refusal, r.Members)
	}
}
