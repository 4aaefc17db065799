package client

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"filippo.io/age"
	"golang.org/x/crypto/chacha20poly1305"
	"lukechampine.com/blake3"

	"reprise.dev/reprise/internal/store/api"
)

// WrapChunk returns a chunk as recorders store it, named by the hash of its encrypted bytes. A recorder
// can check that name with no key, so no host can store anything under a name that another will use.
//
// Equal chunks must still get equal names. So what age would draw at random is derived from the chunk
// and the recipient, under hashKey. Without that key, nobody can test a guess at what a chunk holds.
func (c *Cluster) WrapChunk(hashKey [32]byte, chunk []byte) (*api.Item, error) {
	recipient, ok := c.keys.recipient.(*age.X25519Recipient)
	if !ok {
		return nil, errors.New("there is no key with which to encrypt a chunk")
	}
	public := publicKey(recipient)
	h := blake3.New(64, hashKey[:])
	_, _ = h.Write(append([]byte("reprise chunk secrets 1"), public...)) // a hash never fails
	_, _ = h.Write(chunk)
	secrets := h.Sum(nil)
	body, err := encryptWith(public, secrets[:32], secrets[32:48], secrets[48:], chunk)
	if err != nil {
		return nil, err
	}
	return c.WrapEncrypted(body)
}

// WrapEncrypted is WrapChunk for a chunk that is encrypted already.
func (c *Cluster) WrapEncrypted(body []byte) (*api.Item, error) {
	label := &api.Label{BodySize: int64(len(body)), BodyHash: api.HashBody(body)}
	id := api.ChunkID(label.BodyHash)
	label.Id = id[:]
	label.Mac = c.keys.sign(label)
	return &api.Item{Label: label, Body: body}, label.Check()
}

// publicKey decodes a recipient's Bech32 text, which age has already checked.
func publicKey(r *age.X25519Recipient) (key []byte) {
	const alphabet, checksum = "qpzry9x8gf2tvdw0s3jn54khce6mua7l", 6
	text := strings.TrimPrefix(r.String(), "age1")
	pending, bits := 0, 0
	for _, letter := range text[:len(text)-checksum] {
		pending, bits = pending<<5&0xfff|strings.IndexRune(alphabet, letter), bits+5
		if bits >= 8 {
			bits -= 8
			key = append(key, byte(pending>>bits))
		}
	}
	return key
}

// encryptWith writes an age v1 file for one X25519 recipient (https://age-encryption.org/v1), with the
// given values in place of random ones. They must be secret, and never be used for another text.
func encryptWith(public, ephemeral, fileKey, nonce, plain []byte) ([]byte, error) {
	header, err := ageHeader(public, ephemeral, fileKey, "")
	if err != nil {
		return nil, err
	}
	return appendAgeFile(nil, header, fileKey, nonce, plain)
}

func derive(secret, salt []byte, label string) []byte {
	key, _ := hkdf.Key(sha256.New, secret, salt, label, chacha20poly1305.KeySize) // it fails only for a wrong length
	return key
}

// ageHeader wraps a file key for one recipient, whose stanza any others follow.
func ageHeader(public, ephemeral, fileKey []byte, stanzas string) ([]byte, error) {
	ours, oursErr := ecdh.X25519().NewPrivateKey(ephemeral)
	theirs, theirsErr := ecdh.X25519().NewPublicKey(public)
	if err := errors.Join(oursErr, theirsErr); err != nil {
		return nil, err
	}
	shared, err := ours.ECDH(theirs)
	if err != nil {
		return nil, err
	}
	share := ours.PublicKey().Bytes()
	wrapping, err := chacha20poly1305.New(derive(shared, slices.Concat(share, public), "age-encryption.org/v1/X25519"))
	if err != nil {
		return nil, err
	}
	encode := base64.RawStdEncoding.EncodeToString
	wrapped := wrapping.Seal(nil, make([]byte, chacha20poly1305.NonceSize), fileKey, nil)
	header := fmt.Appendf(nil, "age-encryption.org/v1\n-> X25519 %s\n%s\n%s---", encode(share), encode(wrapped), stanzas)
	mac := hmac.New(sha256.New, derive(fileKey, nil, "header"))
	mac.Write(header)
	return fmt.Appendf(header, " %s\n", encode(mac.Sum(nil))), nil
}

// EncryptedSize bounds that of a chunk or a frame of some size.
func EncryptedSize(plain int) int { return plain + plain/1024 + 1024 }

// appendAgeFile appends a header, followed by a text that is encrypted under its file key. No two texts may share a key and a nonce.
func appendAgeFile(out, header, fileKey, nonce, plain []byte) ([]byte, error) {
	const block = 64 << 10
	payload, err := chacha20poly1305.New(derive(fileKey, nonce, "payload"))
	if err != nil {
		return nil, err
	}
	counter := make([]byte, chacha20poly1305.NonceSize)
	out = slices.Grow(out, EncryptedSize(len(plain)))
	out = append(append(out, header...), nonce...)
	for i := uint64(0); ; i++ {
		binary.BigEndian.PutUint64(counter[3:], i)
		if len(plain) <= block {
			counter[11] = 1 // marks the last block
			return payload.Seal(out, counter, plain, nil), nil
		}
		out, plain = payload.Seal(out, counter, plain[:block], nil), plain[block:]
	}
}
