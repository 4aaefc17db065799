package caches

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/store/client"
)

// A tunnel is a connection to one host. It carries one request at a time.
type tunnel struct {
	conn net.Conn
	out  *gob.Encoder
	in   *gob.Decoder

	host    string
	cluster *client.Cluster
	keys    map[string][]byte // by header
}

func newTunnel(conn net.Conn, cluster *client.Cluster, host string) *tunnel {
	return &tunnel{conn, gob.NewEncoder(conn), gob.NewDecoder(conn), host, cluster, map[string][]byte{}}
}

func (t *tunnel) close() { _ = t.conn.Close() } // nothing that is wanted is under way

// call makes a request, and passes on every reply but those that ask for a key. Timeout is as in a Fleet.
func (t *tunnel) call(ctx context.Context, request Request, timeout time.Duration, take func(*Reply)) error {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	timer := time.AfterFunc(timeout, func() { giveUp(errSlow) })
	defer timer.Stop()
	defer context.AfterFunc(ctx, t.close)()

	err := t.out.Encode(request)
	// Only the time that is spent waiting for the host counts against it.
	for credit := timeout; err == nil; {
		var r Reply
		began := time.Now()
		timer.Reset(credit)
		if err := t.in.Decode(&r); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		earned := time.Duration(max(MinWork, r.Work+len(r.Frame))) * time.Second / leastRate
		credit = min(timeout, credit-time.Since(began)+earned)
		switch {
		case r.Error != "":
			return errors.New(r.Error)
		case r.Queued:
			credit = timeout
		case r.Header != nil:
			key := t.key(r.Header)
			if key != nil {
				credit = timeout // the round trip is not the host's doing
			}
			err = t.out.Encode(Request{Bytes: key})
		default:
			timer.Stop()
			take(&r)
			if r.Done {
				return nil
			}
		}
	}
	return cmp.Or(context.Cause(ctx), err)
}

// key returns nil unless the header is that of the host's own frames.
func (t *tunnel) key(header []byte) []byte {
	if t.keys[string(header)] == nil {
		t.keys[string(header)], _ = t.cluster.FrameKey(t.host, header) // without a key, those frames count as lost
	}
	return t.keys[string(header)]
}

// open returns a stored frame in plain, or nil unless it is the one with the name that the record has.
func (t *tunnel) open(frame []byte, name format.Hash) []byte {
	header, err := client.FrameHeader(frame)
	if err != nil || client.NameOf(frame) != name {
		return nil
	}
	chunk, err := client.DecryptFrame(t.key(header), frame)
	if err != nil {
		return nil
	}
	return chunk
}

// A route is what a tunnel can be used again for. A recorder audits only the opening, so the purpose is part of it.
type route struct {
	host    hostid.ID
	purpose string
}

// idleTunnels keeps tunnels for KeepIdle, since a new one takes four round trips, and a search through it one more for its key.
type idleTunnels struct {
	mu      sync.Mutex
	byRoute map[route][]*idleTunnel
	count   int
}

type idleTunnel struct {
	*tunnel
	expiry *time.Timer
}

// put keeps a tunnel, unless there are too many.
func (p *idleTunnels) put(r route, t *tunnel) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count == hostsAtOnce {
		return false
	}
	if p.byRoute == nil {
		p.byRoute = map[route][]*idleTunnel{}
	}
	idle := &idleTunnel{tunnel: t}
	idle.expiry = time.AfterFunc(KeepIdle, func() {
		p.mu.Lock()
		expired := p.remove(r, idle)
		p.mu.Unlock()
		if expired {
			t.close()
		}
	})
	p.byRoute[r] = append(p.byRoute[r], idle)
	p.count++
	return true
}

// take returns a tunnel that is now the caller's, or nil.
func (p *idleTunnels) take(r route) *tunnel {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.byRoute[r]) == 0 {
		return nil
	}
	idle := p.byRoute[r][0]
	idle.expiry.Stop()
	p.remove(r, idle)
	return idle.tunnel
}

// remove reports whether the tunnel was still there. The caller holds mu.
func (p *idleTunnels) remove(r route, idle *idleTunnel) bool {
	i := slices.Index(p.byRoute[r], idle)
	if i < 0 {
		return false
	}
	p.count--
	p.byRoute[r] = slices.Delete(p.byRoute[r], i, i+1)
	if len(p.byRoute[r]) == 0 {
		delete(p.byRoute, r)
	}
	return true
}
