package scratch

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"slices"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"

	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/rerun/scratch/engine"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/shim/preamble"
	"reprise.dev/reprise/internal/window"
)

// This file goes on with a recorded TLS 1.3 session in the server's place. Package tls cannot take up a session in the middle.

// tlsData is the type of a record of application data.
const tlsData = 23

// isEncrypted reports whether one of a recorded connection's first writes is TLS.
func isEncrypted(c *engine.Conn) bool {
	o := c.Opening
	return slices.ContainsFunc(o.Exchanges[:min(len(o.Exchanges), 2)], func(x *baseline.Exchange) bool {
		return len(x.Asks) > 0 && baseline.IsTLSRecord(o.Life.Said[x.Asks[0].Seq])
	})
}

// learnKeys replays the processes that use TLS, for the keys that each connection had at its first request.
func learnKeys(ctx context.Context, r Reader, w *window.Window, conns []*engine.Conn) error {
	wanted := map[*window.Segment][]*engine.Conn{}
	for _, c := range conns {
		for _, s := range c.Opening.Life.Segments {
			if isEncrypted(c) {
				wanted[s] = append(wanted[s], c)
			}
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	var mu sync.Mutex
	err := r.Observe(ctx, w, replay.Options{
		Only: func(s *window.Segment) bool { return wanted[s] != nil },
		Keys: true,
		Parts: func(s *window.Segment, of *abi.Record, part []byte) error {
			if of.Seq != abi.KeysOf {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			for _, c := range wanted[s] {
				if o := c.Opening; o.FD == of.FD && o.Opened <= of.Sent && of.Sent < o.Closed && (c.Keys == nil || of.Sent < c.Keys.After) {
					c.Keys = new(preamble.Keys)
					copy(c.Keys.Bytes(), part)
					c.Keys.After = of.Sent
				}
			}
			return nil
		},
	})
	for _, c := range conns {
		findPrelude(c)
	}
	return err
}

// findPrelude takes the exchanges of a connection's handshake for that, if it has keys.
func findPrelude(c *engine.Conn) {
	for _, x := range c.Opening.Exchanges {
		if n := len(x.Asks); c.Keys != nil && (n == 0 || x.Asks[n-1].Seq <= c.Keys.After) {
			c.Prelude = append(c.Prelude, x)
		}
	}
}

// A resumedTLS is a recorded session. A nil one is a connection with no TLS, whose bytes pass as they are.
type resumedTLS struct {
	after   uint64 // the writes up to this event are of the handshake
	out, in records
}

// records is one direction of a session.
type records struct {
	aead     cipher.AEAD
	iv       []byte
	sequence uint64
	partial  []byte // the beginning of a record
	opened   bool
	failed   bool
}

func resumeTLS(keys *preamble.Keys) *resumedTLS {
	if keys == nil {
		return nil
	}
	return &resumedTLS{keys.After, newRecords(uint16(keys.Suite), keys.Out), newRecords(uint16(keys.Suite), keys.In)}
}

// newRecords derives a direction's key, as in section 7.3 of RFC 8446. None of the calls can fail with these sizes.
func newRecords(suite uint16, d preamble.Direction) records {
	hash, keySize := sha256.New, 32
	switch suite {
	case tls.TLS_AES_128_GCM_SHA256:
		keySize = 16
	case tls.TLS_AES_256_GCM_SHA384:
		hash = sha512.New384
	}
	expand := func(label string, size int) []byte {
		info := append([]byte{0, byte(size), byte(len("tls13 ") + len(label))}, "tls13 "+label+"\x00"...)
		b, _ := hkdf.Expand(hash, d.Secret[:hash().Size()], string(info), size)
		return b
	}
	r := records{iv: expand("iv", 12), sequence: binary.BigEndian.Uint64(d.Sequence[:])}
	if suite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		r.aead, _ = chacha20poly1305.New(expand("key", keySize))
	} else {
		block, _ := aes.NewCipher(expand("key", keySize))
		r.aead, _ = cipher.NewGCM(block)
	}
	return r
}

// nextNonce uses up a sequence number.
func (r *records) nextNonce() []byte {
	nonce := binary.BigEndian.AppendUint64(slices.Clone(r.iv[:4]), binary.BigEndian.Uint64(r.iv[4:])^r.sequence)
	r.sequence++
	return nonce
}

// open returns the data of the records that b completes.
func (r *records) open(b []byte) (plain []byte) {
	const header, mostTrials = 5, 1 << 16
	r.partial = append(r.partial, b...)
	for !r.failed && len(r.partial) >= header {
		size := header + int(binary.BigEndian.Uint16(r.partial[3:]))
		if size > len(r.partial) {
			break
		}
		inner, err := r.aead.Open(nil, r.nextNonce(), r.partial[header:size], r.partial[:header])
		for trials := 0; err != nil && !r.opened && trials < mostTrials; trials++ { // the shim may have shown an earlier number
			inner, err = r.aead.Open(nil, r.nextNonce(), r.partial[header:size], r.partial[:header])
		}
		inner = bytes.TrimRight(inner, "\x00")
		if data, isData := bytes.CutSuffix(inner, []byte{tlsData}); isData {
			plain = append(plain, data...)
		}
		r.partial, r.opened, r.failed = r.partial[size:], true, err != nil
	}
	return plain
}

func (t *resumedTLS) failed() bool { return t != nil && (t.out.failed || t.in.failed) }

// handshakeEnd is the event that the handshake's writes precede, or 0.
func (t *resumedTLS) handshakeEnd() uint64 {
	if t == nil {
		return 0
	}
	return t.after
}

// openWrite returns the plain bytes of the client's write at an event.
func (t *resumedTLS) openWrite(seq uint64, b []byte) []byte {
	switch {
	case t == nil:
		return b
	case seq <= t.after:
		return nil
	}
	return t.out.open(b)
}

func (t *resumedTLS) openRead(in baseline.Input) engine.Read {
	if t == nil {
		return engine.Read{Input: in, Plain: in.Payload}
	}
	plain := t.in.open(in.Payload)
	return engine.Read{Input: in, Plain: plain, Records: t.in.sequence, Partial: len(t.in.partial) > 0}
}

// seek has the next record follow a recorded read, or be the first if that is nil. It reports false if the read ends inside a record.
func (t *resumedTLS) seek(last *engine.Read) bool {
	if t == nil || last == nil {
		return true
	}
	t.in.sequence = last.Records
	return !last.Partial
}

// seal returns the records that carry the server's bytes.
func (t *resumedTLS) seal(plain []byte) (b []byte) {
	const largest = 1 << 14
	if t == nil {
		return plain
	}
	for part := range slices.Chunk(plain, largest) {
		header := binary.BigEndian.AppendUint16([]byte{tlsData, 3, 3}, uint16(len(part)+1+t.in.aead.Overhead()))
		b = t.in.aead.Seal(append(b, header...), t.in.nextNonce(), append(part, tlsData), header)
	}
	return b
}
