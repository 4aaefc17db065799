// Package etcd puts the changes to a cluster's roster in order, with the operator's etcd or with
// one that the recorders embed.
//
// It is trusted for order and not for memory. Each roster is stored on a quorum of the recorders' disks before
// anyone hears of it. etcd holds only the cut and the latest changes, which those disks may lack, so what is
// written to it does not grow with the fleet.
package etcd

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/roster"
	"reprise.dev/reprise/internal/threshold"
)

// Connect returns a client of the operator's etcd. That must accept the recorders' certificate,
// and have one that is good for its own address, from the fleet's authority.
func Connect(endpoints []string, recorder *tls.Config, revoked config.Revoked) (*clientv3.Client, error) {
	secure := recorder.Clone()
	secure.ServerName = ""
	secure.VerifyConnection = func(c tls.ConnectionState) error { return revoked.Check(&c) }
	return clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: secure, Logger: zap.NewNop()})
}

// Stored is what the recorders' disks hold of a roster.
type Stored struct {
	Latest   roster.Roster // all that any of them has, which includes whatever was ever on a quorum
	OnQuorum roster.Roster
}

// A Store is one recorder's way to change its cluster's roster. It is for one goroutine.
type Store struct {
	Cluster string
	// Fleet is the fleet's fingerprint if the etcd is the operator's, which another fleet could be pointed at too.
	Fleet string
	Log   *slog.Logger
	// Read lists the recorders' disks.
	Read func(context.Context) (Stored, error)

	base, next roster.Roster // both were on a quorum; etcd is given the changes since base
	nextAt     time.Time

	written   int   // bytes since compactTo
	compactTo int64 // a revision, or 0
}

const (
	keyPrefix = "/reprise/"
	// A change stays in etcd for at least lingerFor after it is on a quorum. A recorder of 0.5 lists the disks BEFORE it
	// reads etcd, up to four seconds before, and so would miss one that had moved in between.
	lingerFor = 5 * time.Second
	// Beyond this many bytes, changes do not linger.
	maxLingering = 256 << 10
)

// Update applies a change to the roster, atomically, and returns the outcome. The caller must store that on a quorum.
func (s *Store) Update(ctx context.Context, kv clientv3.KV, change func(roster.Roster) roster.Roster) (roster.Roster, error) {
	if err := s.claim(ctx, kv); err != nil {
		return roster.Roster{}, err
	}
	key := keyPrefix + s.Cluster + "/roster"
	for {
		got, err := await(ctx, func() (*clientv3.GetResponse, error) { return kv.Get(ctx, key) })
		if err != nil {
			return roster.Roster{}, fmt.Errorf("reading the roster from etcd: %w", err)
		}
		var value []byte
		var revision int64
		if len(got.Kvs) > 0 {
			value, revision = got.Kvs[0].Value, got.Kvs[0].ModRevision
		}
		// This comes second, so that it has whatever the value's writer left out.
		stored, err := s.Read(ctx)
		if err != nil {
			return roster.Roster{}, err
		}
		after := change(decode(value).Merge(stored.Latest))
		encoded := s.encodeChanges(after, stored.OnQuorum)
		if bytes.Equal(encoded, value) {
			return after, nil
		}
		unchanged := clientv3.Compare(clientv3.ModRevision(key), "=", revision)
		done, err := await(ctx, kv.Txn(ctx).If(unchanged).Then(clientv3.OpPut(key, string(encoded))).Commit)
		if errors.Is(err, rpctypes.ErrNoSpace) {
			err = fmt.Errorf("%w; if it is your own etcd, run etcdctl's compact, defrag and alarm disarm", err)
		}
		if err != nil {
			return roster.Roster{}, fmt.Errorf("writing the roster to etcd: %w", err)
		}
		if done.Succeeded {
			s.noteWrite(ctx, kv, len(encoded), done.Header.GetRevision())
			return after, nil
		}
	}
}

// claim fails unless the cluster's keys in etcd are this fleet's, or were nobody's. A roster that was merged could never be taken back.
func (s *Store) claim(ctx context.Context, kv clientv3.KV) error {
	key := keyPrefix + s.Cluster + "/fleet"
	for s.Fleet != "" {
		got, err := await(ctx, func() (*clientv3.GetResponse, error) { return kv.Get(ctx, key) })
		switch {
		case err != nil:
			return fmt.Errorf("reading the roster's owner from etcd: %w", err)
		case len(got.Kvs) > 0 && string(got.Kvs[0].Value) == s.Fleet:
			return nil
		case len(got.Kvs) > 0:
			return fmt.Errorf("etcd has the cluster %s of the fleet %.20q, and this fleet is %q; use another etcd or another name, or delete %s%s/ there if that fleet is gone",
				s.Cluster, got.Kvs[0].Value, s.Fleet, keyPrefix, s.Cluster)
		}
		unclaimed := clientv3.Compare(clientv3.ModRevision(key), "=", 0)
		if _, err := await(ctx, kv.Txn(ctx).If(unclaimed).Then(clientv3.OpPut(key, s.Fleet)).Commit); err != nil {
			return fmt.Errorf("writing the roster's owner to etcd: %w", err)
		}
	}
	return nil
}

// encodeChanges returns the value for etcd: what a roster adds to one that is on a quorum.
func (s *Store) encodeChanges(r, onQuorum roster.Roster) []byte {
	if time.Since(s.nextAt) >= lingerFor {
		s.base, s.next, s.nextAt = s.next, onQuorum, time.Now()
	}
	changes := r.Changes(s.base)
	if len(changes.Encode()) > maxLingering {
		s.base = onQuorum
		changes = r.Changes(s.base)
	}
	return encode(changes)
}

// encode puts a checksum before a roster. etcd's database has none, and rosters are merged: a
// flipped bit that invented a host, or closed it for a century, could never be taken back.
func encode(r roster.Roster) []byte {
	text := r.Encode()
	if len(text) > threshold.Of.LargestPlain {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed) // it has a checksum of its own
		_, _ = w.Write(text)         // a buffer takes everything
		_ = w.Close()
		return packed.Bytes()
	}
	return fmt.Appendf(nil, "%08x %s", crc32.ChecksumIEEE(text), text)
}

// decode takes a damaged value for an empty one, which the stored copies then mend.
func decode(value []byte) roster.Roster {
	if packed, err := gzip.NewReader(bytes.NewReader(value)); err == nil {
		text, err := io.ReadAll(packed)
		if r, damaged := roster.Decode(text); err == nil && damaged == nil {
			return r
		}
	}
	_, text, _ := bytes.Cut(value, []byte(" "))
	if r, err := roster.Decode(text); err == nil && bytes.Equal(encode(r), value) {
		return r
	}
	return roster.Roster{}
}
