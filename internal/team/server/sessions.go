package server

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"os"
	"sync"
	"time"

	"reprise.dev/reprise/internal/team/durable"
)

// A session is someone's having signed in. It is stored under the hash of its token, so the folder holds no usable secret, a
// restart signs nobody out, and deleting the file ends it. Its rights are looked up for each request, from the browser's groups.
type session struct {
	Name    string    `json:"name"`
	Subject string    `json:"subject"`
	Groups  []string  `json:"groups"`
	Expires time.Time `json:"expires"`
	// Parent is, for a token of the command line, the hash of the browser's. It ends with that.
	Parent string `json:"parent,omitempty"`
	// Secret is encrypted with the key of the session's token. It is a browser's grant, or else the key of Parent.
	// A session from 0.8 has none.
	Secret []byte `json:"secret,omitempty"`
	// Asked is when the provider was last asked for the groups, whether or not it answered.
	Asked time.Time `json:"asked,omitzero"`
	// Revoked means that the provider has refused the grant. The session and its tokens are of no use until the next sign-in.
	Revoked bool `json:"revoked,omitempty"`
}

type sessions struct {
	folder  *durable.Folder[session]
	writing sync.Mutex // so that a refresh undoes neither a sign-out nor a sign-in
}

// A sessionKey follows from a token, and not from the hash that names its file.
type sessionKey [sha256.Size]byte

func keyOf(token string) sessionKey {
	return sha256.Sum256([]byte("reprise session key 1\x00" + token))
}

func (k sessionKey) aead() cipher.AEAD {
	block, _ := aes.NewCipher(k[:]) // neither can fail with a key of this size
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func (k sessionKey) encrypt(secret any) ([]byte, error) {
	text, err := json.Marshal(secret)
	return k.aead().Seal(nil, nil, text, nil), err
}

func (k sessionKey) decrypt(encrypted []byte, secret any) error {
	text, err := k.aead().Open(nil, nil, encrypted, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, secret)
}

// begin stores a session, and returns its token. It first deletes those that have expired.
func (ss *sessions) begin(s session, secret any) (token string, _ error) {
	all, _, err := ss.folder.All()
	for hash, old := range all {
		if time.Now().After(old.Expires) {
			err = errors.Join(err, ss.folder.Remove(hash))
		}
	}
	if err != nil {
		return "", err
	}
	token = rand.Text()
	return token, ss.put(token, s, secret)
}

func (ss *sessions) put(token string, s session, secret any) (err error) {
	if s.Secret, err = keyOf(token).encrypt(secret); err != nil {
		return err
	}
	ss.writing.Lock()
	defer ss.writing.Unlock()
	return ss.folder.Put(hashOf(token), s)
}

// replace stores a session in place of an old one, unless that has since ended or been replaced.
func (ss *sessions) replace(hash string, old, s session) error {
	ss.writing.Lock()
	defer ss.writing.Unlock()
	stored, err := ss.folder.Get(hash)
	if err != nil || !bytes.Equal(stored.Secret, old.Secret) {
		return err
	}
	return ss.folder.Put(hash, s)
}

// find returns the session of a token. The error is os.ErrNotExist if there is none, or it has ended.
func (ss *sessions) find(token string) (session, error) {
	s, err := ss.folder.Get(hashOf(token))
	if err == nil && s.Parent != "" {
		_, err = ss.folder.Get(s.Parent)
	}
	if err == nil && time.Now().After(s.Expires) {
		err = os.ErrNotExist
	}
	return s, err
}

func (ss *sessions) end(token string) error {
	ss.writing.Lock()
	defer ss.writing.Unlock()
	return ss.folder.Remove(hashOf(token))
}
