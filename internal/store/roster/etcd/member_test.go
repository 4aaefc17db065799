package etcd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/roster"
)

// newMember returns one of so many recorders' members. Nothing listens at the others' addresses.
func newMember(t *testing.T, recorders int) *Member {
	t.Parallel()
	keys, cluster := config.Keys(filepath.Join(t.TempDir(), "keys")), &config.Cluster{Name: "us"}
	must.Do(t, keys.Generate())
	for i := range recorders {
		cluster.Recorders = append(cluster.Recorders, config.Recorder{Name: fmt.Sprint("us-", i), Address: fmt.Sprint("127.0.0.1:", i+1)})
	}
	yes := func() bool { return true }
	m := NewMember(Config{Name: "us-0", Cluster: cluster, Keys: keys, Dir: t.TempDir(), Whole: yes, Room: yes, Log: slog.New(slog.DiscardHandler)})
	t.Cleanup(m.stop)
	return m
}

func TestALeaderThatWakesCannotCrashAMemberThatWasRolledBack(t *testing.T) {
	m := newMember(t, 1)
	must.Do(t, m.act(t.Context(), found, nil, nil))
	await := func() { must.Eventually(t, "serving", func() error { return m.server.Load().inQuorum(t.Context()) }) }
	await()
	must.Do(t, m.act(t.Context(), resume, nil, nil))
	await()

	// The leader is of a later term than the member's copy, and remembers a longer log.
	s := m.server.Load().Server
	must.Do(t, s.Process(t.Context(), &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(7)), To: new(uint64(s.MemberID())), Term: new(uint64(50)), Commit: new(uint64(1000)),
	}))
	await()
}

func TestAMemberNeverStartsAnEmptyLogUnderAnOldID(t *testing.T) {
	m, seen := newMember(t, 3), map[types.ID]bool{}
	for _, nonces := range [][]string{{"a", "b"}, {"a", "b"}, {"a", "c"}, {"a", "b"}} {
		must.Do(t, m.act(t.Context(), found, []State{fresh, fresh}, nonces))
		id := m.server.Load().Server.MemberID()
		if seen[id] {
			t.Fatalf("with the nonces %v, it is %v again", nonces, id)
		}
		seen[id] = true
	}
}

func TestAFullDiskStopsTheMemberAndNotTheRecorder(t *testing.T) { outlast(t, syscall.ENOSPC) }

func TestAFailedSyncStopsTheMemberAndNotTheRecorder(t *testing.T) { outlast(t, syscall.EIO) }

func TestALimitOnFileSizeStopsTheMemberAndNotTheRecorder(t *testing.T) { outlast(t, syscall.EFBIG) }

func TestALackOfDescriptorsStopsTheMemberAndNotTheRecorder(t *testing.T) { outlast(t, syscall.EMFILE) }

// peerIn has no Admit, so a call to it panics.
func TestAMemberThatCannotWriteDoesNotAskToJoin(t *testing.T) {
	m := newMember(t, 3)
	m.Peers = []api.RecorderClient{peerIn{state: serving}, peerIn{state: serving}}
	must.Do(t, os.Symlink("/dev/full", m.Dir+".probe"))
	if err := m.act(t.Context(), rejoin, []State{serving, serving}, nil); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("joining gave %v", err)
	}
}

// outlast has etcd's log fail to be written, and waits for the member to serve again.
func outlast(t *testing.T, failure syscall.Errno) {
	m := newMember(t, 1)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { m.Run(ctx) })
	awaitOtherThan := func(old *server) (s *server) {
		must.Eventually(t, "serving", func() error {
			if s = m.server.Load(); s == nil || s == old || m.State() != serving {
				return errors.New("not yet")
			}
			return nil
		})
		return s
	}
	first := awaitOtherThan(nil)
	go first.GetLogger().Fatal("failed to save Raft hard state and entries", zap.Error(&fs.PathError{Op: "write", Path: "wal", Err: failure}))
	awaitOtherThan(first)
}

type peerIn struct {
	api.RecorderClient
	state State
}

func (p peerIn) Health(context.Context, *api.HealthRequest) (*api.HealthResponse, error) {
	return &api.HealthResponse{Etcd: p.state}, nil
}

// The disk was rolled back, and has just caught up with two peers, one of which lags in etcd too.
func TestALogThatMayBeRolledBackElectsNobodyWhileAllAreUp(t *testing.T) {
	old := newMember(t, 3)
	must.Do(t, old.act(t.Context(), found, []State{fresh, fresh}, []string{"a", "b"}))
	old.stop()
	must.Do(t, config.WriteFile(old.marker(), nil))

	c, caughtUp := old.Config, false
	c.Whole, c.Peers = func() bool { return caughtUp }, []api.RecorderClient{peerIn{state: stopped}, peerIn{state: waiting}}
	m := NewMember(c)
	caughtUp = true
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { m.Run(ctx) })
	must.Eventually(t, "forgetting the log", func() error {
		if m.server.Load() != nil {
			t.Fatal("it has resumed")
		}
		if m.State() != fresh {
			return errors.New("not yet")
		}
		return nil
	})
}

// A commit that fails ends its goroutine with this lock held. The recorder waits for its callers before it exits.
func TestCallsEndThoughAFailedCommitLeftEtcdLocked(t *testing.T) {
	m := newMember(t, 1)
	must.Do(t, m.act(t.Context(), found, nil, nil))
	s := m.server.Load()
	must.Eventually(t, "serving", func() error { return s.inQuorum(t.Context()) })
	lock := s.Server.Backend().ReadTx().(sync.Locker)
	lock.Lock()
	defer lock.Unlock()

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	results := make(chan error, 2)
	go func() { results <- s.inQuorum(ctx) }()
	go func() {
		_, err := storeOf(new(roster.Roster)).Update(ctx, s.client, func(r roster.Roster) roster.Roster { return r })
		results <- err
	}()
	for range cap(results) {
		select {
		case err := <-results:
			if err == nil {
				t.Error("a call succeeded, so the lock was not in its way")
			}
		case <-time.After(time.Minute):
			t.Fatal("a call has outlasted its context")
		}
	}
}
