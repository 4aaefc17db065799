package client

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
)

// A cached frame is an age file for the fleet's recipient, like any other chunk. But a host uses one file key for all
// its frames of some minutes, each with a random nonce, and then forgets it. To have the host scan those frames, a
// reader opens their header and sends the key back.
//
// A stanza in the header names the host, and the header's MAC covers it. So a host cannot have a reader open the
// header of another's frames, or of a chunk.

// A FrameCipher encrypts frames under one key.
type FrameCipher struct{ key, header []byte }

func hostStanza(host string) string {
	return "-> reprise-cache " + hex.EncodeToString([]byte(host)) + "\n\n"
}

// NewFrameCipher draws a key for a host's frames.
func (c *Cluster) NewFrameCipher(host string) (*FrameCipher, error) {
	recipient, ok := c.keys.recipient.(*age.X25519Recipient)
	if !ok {
		return nil, errors.New("there is no key with which to encrypt a frame")
	}
	secrets := make([]byte, 32+16)
	_, _ = rand.Read(secrets) // it never fails
	header, err := ageHeader(publicKey(recipient), secrets[:32], secrets[32:], hostStanza(host))
	return &FrameCipher{key: secrets[32:], header: header}, err
}

// Encrypt appends a frame as it is stored.
func (f *FrameCipher) Encrypt(out, plain []byte) ([]byte, error) {
	nonce := make([]byte, 16)
	_, _ = rand.Read(nonce) // it never fails
	return appendAgeFile(out, f.header, f.key, nonce, plain)
}

// NameOf returns the name of an encrypted chunk or frame.
func NameOf(body []byte) format.Hash { return api.ChunkID(api.HashBody(body)) }

// FrameHeader returns the part of a stored frame from which FrameKey gets its key.
func FrameHeader(body []byte) ([]byte, error) { return age.ExtractHeader(bytes.NewReader(body)) }

// FrameKey opens the header of a frame, if that is the given host's own.
func (c *Cluster) FrameKey(host string, header []byte) ([]byte, error) {
	if err := c.CanDecrypt(); err != nil {
		return nil, err
	}
	header, err := FrameHeader(header) // which drops any text after the MAC
	if err != nil {
		return nil, err
	}
	if !bytes.Contains(header, []byte("\n"+hostStanza(host))) {
		return nil, fmt.Errorf("host %s asked for the key to data that is not in its own cache", host)
	}
	return age.DecryptHeader(header, c.keys.identity)
}

// DecryptFrame returns a stored frame in plain, or fails if any bit of it has changed.
func DecryptFrame(key, body []byte) ([]byte, error) { return AppendDecryptedFrame(nil, key, body) }

// AppendDecryptedFrame is DecryptFrame for a caller that has a buffer.
func AppendDecryptedFrame(out, key, body []byte) ([]byte, error) {
	r, err := age.Decrypt(bytes.NewReader(body), age.NewInjectedFileKeyIdentity(key))
	if err != nil {
		return nil, err
	}
	plain := bytes.NewBuffer(out)
	plain.Grow(len(body) + bytes.MinRead)
	_, err = io.Copy(plain, r)
	return plain.Bytes(), err
}
