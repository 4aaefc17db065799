package worker

import (
	"context"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/sync/errgroup"
	"lukechampine.com/blake3"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/client"
)

// A stored "verified" must be as good as verifying. So each result is encrypted and authenticated, together with its name,
// under a key that comes from data.identity and the release. A recorder can lose one or damage it, and cannot forge one or move it.
//
// A result is stored in pieces, and the first is stored last. The others are named by the hash of the whole,
// so two results of one id are never mixed:
//
//	the first piece   | nonce | encrypted: how many pieces follow | the hash of the whole | the first bytes |
//	each other        | nonce | encrypted: the next bytes |

const (
	resultPiece = client.MaxResult - 1<<10
	maxPieces   = 64
	// resultTimeout bounds the time that is spent on saving time.
	resultTimeout = 30 * time.Second
)

// A shelf holds bytes by name, or loses them. It is a *client.Cluster.
type shelf interface {
	Result(ctx context.Context, name client.ID) []byte
	PutResult(ctx context.Context, name client.ID, result []byte) error
}

type results struct {
	shelf  shelf
	naming [32]byte
	aead   cipher.AEAD
}

func newResults(s shelf, secret [32]byte, release string) *results {
	var keys [64]byte
	blake3.DeriveKey(keys[:], "reprise stored results 1", slices.Concat(secret[:], []byte(release)))
	aead, _ := chacha20poly1305.NewX(keys[32:]) // it fails only for a key of another length
	return &results{s, [32]byte(keys[:32]), aead}
}

func (r *results) name(of format.Hash, piece int) client.ID {
	h := blake3.New(len(client.ID{}), r.naming[:])
	_, _ = h.Write(binary.AppendUvarint(of[:], uint64(piece))) // a hash never fails
	return client.ID(h.Sum(nil))
}

func (r *results) put(ctx context.Context, name client.ID, plain []byte) error {
	nonce := make([]byte, r.aead.NonceSize())
	_, _ = rand.Read(nonce) // it never fails
	return r.shelf.PutResult(ctx, name, r.aead.Seal(nonce, nonce, plain, name[:]))
}

func (r *results) get(ctx context.Context, name client.ID) ([]byte, bool) {
	stored, n := r.shelf.Result(ctx, name), r.aead.NonceSize()
	if len(stored) < n {
		return nil, false
	}
	plain, err := r.aead.Open(nil, stored[:n], stored[n:], name[:])
	return plain, err == nil
}

func (r *results) Store(ctx context.Context, id format.Hash, result []byte) {
	ctx, cancel := context.WithTimeout(ctx, resultTimeout)
	defer cancel()
	first := result[:min(len(result), resultPiece)]
	rest, sum := slices.Collect(slices.Chunk(result[len(first):], resultPiece)), format.Sum(result)
	if len(rest) > maxPieces {
		return
	}
	var storing errgroup.Group
	for i, piece := range rest {
		storing.Go(func() error { return r.put(ctx, r.name(sum, i+1), piece) })
	}
	if storing.Wait() == nil {
		_ = r.put(ctx, r.name(id, 0), slices.Concat([]byte{byte(len(rest))}, sum[:], first)) // the next task computes it again
	}
}

func (r *results) Recall(ctx context.Context, id format.Hash) ([]byte, bool) {
	ctx, cancel := context.WithTimeout(ctx, resultTimeout)
	defer cancel()
	const header = 1 + len(format.Hash{})
	first, ok := r.get(ctx, r.name(id, 0))
	if !ok || len(first) < header {
		return nil, false
	}
	sum, pieces := format.Hash(first[1:header]), make([][]byte, 1+int(first[0]))
	pieces[0] = first[header:]
	var reading errgroup.Group
	for i := 1; i < len(pieces); i++ {
		reading.Go(func() error {
			pieces[i], _ = r.get(ctx, r.name(sum, i)) // one that is lacking spoils the hash
			return nil
		})
	}
	_ = reading.Wait() // none fails
	result := slices.Concat(pieces...)
	if format.Sum(result) != sum {
		return nil, false
	}
	return result, true
}
