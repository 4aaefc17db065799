package client

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"filippo.io/age"
	"lukechampine.com/blake3"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/store/api"
)

// A keyring holds the keys of one role. A recorder can only sign labels, and an agent cannot
// decrypt even what it wrote itself. An injector holds none.
type keyring struct {
	mac           []byte
	hashers       *sync.Pool // under that key; each takes 16 kB
	signatureKeys *signatureKeys
	recipient     age.Recipient
	identity      age.Identity
	lent          bool // each use of the identity is a round trip
}

func loadKeys(files config.Keys, role config.Role, n *signatureKeys) (*keyring, error) {
	if role == config.RoleInjector {
		return &keyring{hashers: new(sync.Pool)}, nil
	}
	fleetKey, err := files.FleetKey()
	if err != nil {
		return nil, err
	}
	k := &keyring{mac: make([]byte, 32), hashers: new(sync.Pool), signatureKeys: n}
	blake3.DeriveKey(k.mac, "reprise label mac 1", fleetKey[:])
	if role == config.RoleRecorder || role == config.RoleWorker {
		return k, nil
	}
	if role == config.RoleAgent {
		k.recipient, err = files.Recipient()
		return k, err
	}
	identity, err := files.Identity()
	if errors.Is(err, fs.ErrNotExist) { // it may still ask how the fleet is
		return k, nil
	} else if err != nil {
		return nil, err
	}
	k.identity, k.recipient = identity, identity.Recipient()
	return k, nil
}

// Wrap returns an item as recorders store it: its body encrypted, and its label signed.
func (c *Cluster) Wrap(it Item) (*api.Item, error) {
	if c.keys.mac == nil {
		return nil, errors.New("an injector has no key with which to sign an item")
	}
	var body bytes.Buffer
	if len(it.Body) > 0 {
		if c.keys.recipient == nil {
			return nil, errors.New("a recorder has no key with which to encrypt a body")
		}
		body.Grow(len(it.Body) + len(it.Body)/1024 + 512)
		w, err := age.Encrypt(&body, c.keys.recipient)
		if err != nil {
			return nil, err
		}
		_, err = w.Write(it.Body)
		if err := errors.Join(err, w.Close()); err != nil {
			return nil, err
		}
	}
	label := &api.Label{
		Id: it.ID[:], Topic: it.Topic, Time: it.Time, Summary: it.Summary,
		BodySize: int64(body.Len()), BodyHash: api.HashBody(body.Bytes()),
	}
	label.Mac = c.keys.sign(label)
	if needsSignature(it.Topic) {
		if err := c.keys.signatureKeys.sign(label); err != nil {
			return nil, err
		}
	}
	return &api.Item{Label: label, Body: body.Bytes()}, label.Check()
}

// Verify reports whether a stored item is whole and authentic. It does not decrypt.
func (c *Cluster) Verify(stored *api.Item) error {
	if err := stored.Check(); err != nil {
		return err
	}
	return c.keys.check(stored.Label)
}

// verifyAs is Verify for an item that must be the one asked for.
func (c *Cluster) verifyAs(id ID, stored *api.Item) error {
	err := c.Verify(stored)
	if err == nil && ID(stored.Label.Id) != id {
		return fmt.Errorf("asked for item %x, and was given %x", id, stored.Label.Id)
	}
	return err
}

// CanDecrypt returns an error if the key to items' bodies is missing.
func (c *Cluster) CanDecrypt() error {
	if c.keys.identity == nil {
		return errors.New("reading what was recorded takes the key data.identity, which is not in the folder of keys")
	}
	return nil
}

// Unwrap checks that a stored item is the one asked for, and returns it in plain.
func (c *Cluster) Unwrap(id ID, stored *api.Item) (Item, error) {
	if err := c.verifyAs(id, stored); err != nil {
		return Item{}, err
	}
	k, l := c.keys, stored.Label
	it := Item{ID: id, Topic: l.Topic, Time: l.Time, Summary: l.Summary}
	if len(stored.Body) == 0 {
		return it, nil
	}
	if err := c.CanDecrypt(); err != nil {
		return Item{}, err
	}
	r, err := age.Decrypt(bytes.NewReader(stored.Body), k.identity)
	if err != nil {
		return Item{}, fmt.Errorf("decrypting item %x: %w", id, err)
	}
	plain := bytes.NewBuffer(make([]byte, 0, len(stored.Body)+bytes.MinRead))
	_, err = io.Copy(plain, r)
	it.Body = plain.Bytes()
	return it, err
}

// trusts reports whether a label is well formed, and was written by a node of this fleet that may.
func (k *keyring) trusts(l *api.Label) bool { return l.Check() == nil && k.check(l) == nil }

func (k *keyring) check(l *api.Label) error {
	if k.mac == nil || subtle.ConstantTimeCompare(l.Mac, k.sign(l)) != 1 {
		return fmt.Errorf("item %x is not signed with this fleet's key; see that every node has the same fleet.key", l.Id)
	}
	if needsSignature(l.Topic) {
		if err := k.signatureKeys.check(l); err != nil {
			return fmt.Errorf("item %x is not signed by a recorder of this fleet: %w", l.Id, err)
		}
	}
	return nil
}

func (k *keyring) sign(l *api.Label) []byte {
	h, ok := k.hashers.Get().(*blake3.Hasher)
	if !ok {
		h = blake3.New(16, k.mac)
	}
	defer k.hashers.Put(h)
	h.Reset()
	_, _ = h.Write(fieldsOf(l)) // a hash never fails
	return h.Sum(nil)
}

// fieldsOf returns all that a label says, in a form that no other label has.
func fieldsOf(l *api.Label) []byte {
	b := binary.AppendVarint(make([]byte, 0, 160+len(l.Topic)+len(l.Summary)), l.Time)
	b = binary.AppendVarint(b, l.BodySize)
	for _, field := range [][]byte{l.Id, []byte(l.Topic), l.Summary, l.BodyHash} {
		b = append(binary.AppendUvarint(b, uint64(len(field))), field...)
	}
	return b
}
