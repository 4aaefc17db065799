package etcd

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
)

// Raft panics if a member's log is shorter than another member remembers. This file closes two
// ways in which a member could come back under its old id with less than it had acknowledged.

// A founding chooses the token from which etcd derives the ids of a new cluster and its members. The
// token is made of a nonce from each member, and no member starts with one token twice. So a member
// that gave up on one attempt and emptied its log is never taken for the member that it was.
type founding struct {
	mu    sync.Mutex
	nonce string
	used  []string // the tokens with this nonce that the member has started with
}

// Nonce returns the member's part of the token, which its peers must be told.
func (f *founding) Nonce() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.nonce == "" {
		f.nonce = rand.Text()
	}
	return f.nonce
}

func (f *founding) token(peers []string) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, slices.Sorted(slices.Values(append([]string{f.Nonce()}, peers...))))))
}

// unused returns a token that the member has not started with, and changes its nonce if it must.
func (f *founding) unused(peers []string) string {
	token := f.token(peers)
	f.mu.Lock()
	if slices.Contains(f.used, token) {
		f.nonce, f.used = "", nil
	}
	f.mu.Unlock()
	return f.token(peers)
}

func (f *founding) use(token string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.used = append(f.used, token)
}

// raiseTerm moves a stopped member to a term above any that a leader may be in. A leader that was
// frozen remembers how long this member's log was, and the log may since have been rolled back. Now
// that leader's messages are ignored, and it steps down. Raft allows a term to rise at any time.
//
// The log's own term may be rolled back too, so the new one is the wall clock in ms. Elections raise
// a term far more slowly than that.
func raiseTerm(dir string) error {
	dir = filepath.Join(dir, "member", "wal")
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil || len(snapshots) == 0 {
		return errors.Join(errors.New("etcd's log cannot be read"), err)
	}
	log, err := wal.Open(zap.NewNop(), dir, snapshots[len(snapshots)-1])
	if err != nil {
		return err
	}
	_, state, _, err := log.ReadAll()
	if err == nil && state != nil {
		state.Term, state.Vote = new(max(state.GetTerm()+1, uint64(max(0, time.Now().UnixMilli())))), nil
		err = log.Save(state, nil)
	}
	return errors.Join(err, log.Close())
}
