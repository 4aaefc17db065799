// Package etcdtest stands in for a cluster's etcd in tests that run in virtual time. The roster needs one key of it.
package etcdtest

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// ErrNoLeader is for a call that does not reach a majority.
var ErrNoLeader = errors.New("etcd has no leader")

// A Register is that key. The zero value is an empty one.
type Register struct {
	value    []byte
	revision int64
}

// A Reach runs a function on a register, while nothing else uses it. As with etcd, an error does not say that it did not.
type Reach func(context.Context, func(*Register)) error

// KV returns a client that has only the calls which the roster makes.
func KV(reach Reach) clientv3.KV { return kv{reach: reach} }

type kv struct {
	clientv3.KV
	reach Reach
}

func (c kv) Get(ctx context.Context, _ string, _ ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	got := &clientv3.GetResponse{}
	return got, c.reach(ctx, func(r *Register) { got.Kvs = []*mvccpb.KeyValue{{Value: r.value, ModRevision: r.revision}} })
}

func (c kv) Txn(ctx context.Context) clientv3.Txn { return &swap{reach: c.reach, ctx: ctx} }

// A swap is the one transaction that the roster makes: a put, if the revision is as it was.
type swap struct {
	clientv3.Txn
	reach    Reach
	ctx      context.Context
	revision int64
	value    []byte
}

func (s *swap) If(conditions ...clientv3.Cmp) clientv3.Txn {
	s.revision = conditions[0].GetCompare().GetModRevision()
	return s
}

func (s *swap) Then(ops ...clientv3.Op) clientv3.Txn {
	s.value = ops[0].ValueBytes()
	return s
}

func (s *swap) Commit() (*clientv3.TxnResponse, error) {
	done := &clientv3.TxnResponse{}
	return done, s.reach(s.ctx, func(r *Register) {
		if done.Succeeded = r.revision == s.revision; done.Succeeded {
			r.value, r.revision = s.value, r.revision+1
		}
	})
}
