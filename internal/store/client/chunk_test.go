package client

import (
	"bytes"
	"crypto/rand"
	"sync"
	"testing"

	"filippo.io/age"

	"reprise.dev/reprise/internal/must"
)

func TestAChunksNameFollowsFromItsBytesAndItsKeys(t *testing.T) {
	withNewKey := func() *Cluster {
		identity := must.Get(age.GenerateX25519Identity())
		return &Cluster{keys: &keyring{mac: make([]byte, 32), hashers: new(sync.Pool), identity: identity, recipient: identity.Recipient()}}
	}
	for _, size := range []int{0, 1, 64<<10 - 1, 64 << 10, 64<<10 + 1, 128 << 10, 300_000} {
		c, chunk := withNewKey(), make([]byte, size)
		rand.Read(chunk)
		name := func(c *Cluster, hashKey byte, chunk []byte) ID {
			return ID(must.Get(c.WrapChunk([32]byte{hashKey}, chunk)).Label.Id)
		}
		id := name(c, 1, chunk)
		if plain := must.Get(c.Unwrap(id, must.Get(c.WrapChunk([32]byte{1}, chunk)))).Body; !bytes.Equal(plain, chunk) {
			t.Errorf("age decrypts a chunk of %d bytes to another", size)
		}
		if name(c, 2, chunk) == id || name(withNewKey(), 1, chunk) == id || name(c, 1, append(chunk, 0)) == id {
			t.Errorf("a chunk of %d bytes shares its name", size)
		}
	}
}
