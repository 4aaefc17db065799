// Package etcd puts the changes to a cluster's roster in order, with the operator's etcd or with
// one that the recorders embed.
//
// It is trusted for order and not for memory. Each roster is also stored on the recorders' disks
// before anyone hears of it, and each change begins by merging in the latest of those.
package etcd

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"io"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/roster"
)

// Connect returns a client of the operator's etcd. That must accept the recorders' certificate,
// and have one that is good for its own address, from the fleet's authority.
func Connect(endpoints []string, recorder *tls.Config, revoked config.Revoked) (*clientv3.Client, error) {
	secure := recorder.Clone()
	secure.ServerName = ""
	secure.VerifyConnection = func(c tls.ConnectionState) error { return revoked.Check(&c) }
	return clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: secure, Logger: zap.NewNop()})
}

// Update applies a change to a cluster's roster, atomically, and returns the outcome.
func Update(ctx context.Context, kv clientv3.KV, cluster string, change func(roster.Roster) roster.Roster) (roster.Roster, error) {
	key := "/reprise/" + cluster + "/roster"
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
		after := change(decode(value))
		encoded := string(encode(after))
		if encoded == string(value) {
			return after, nil
		}
		unchanged := clientv3.Compare(clientv3.ModRevision(key), "=", revision)
		done, err := await(ctx, kv.Txn(ctx).If(unchanged).Then(clientv3.OpPut(key, encoded)).Commit)
		if err != nil {
			return roster.Roster{}, fmt.Errorf("writing the roster to etcd: %w", err)
		}
		if done.Succeeded {
			return after, nil
		}
	}
}

// encode puts a checksum before a roster. etcd's database has none, and rosters are merged: a
// flipped bit that invented a host, or closed it for a century, could never be taken back.
func encode(r roster.Roster) []byte {
	text := r.Encode()
	if len(text) > largestPlain {
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed) // it has a checksum of its own
		_, _ = w.Write(text)         // a buffer takes everything
		_ = w.Close()
		return packed.Bytes()
	}
	return fmt.Appendf(nil, "%08x %s", crc32.ChecksumIEEE(text), text)
}

// largestPlain is just under the 1.5 MiB that etcd takes in one request. A larger roster is compressed.
const largestPlain = 1500 << 10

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
