// Package api is the recorders' ConnectRPC interface, generated from recorder.proto.
package api

//go:generate go tool -modfile=../../../tools/buf.mod buf generate

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"lukechampine.com/blake3"
)

// An ID names an item. Its writer chooses it, as a hash of what the item says.
type ID = [32]byte

// Limits on what is sent.
const (
	MaxSummary = 8 << 20
	MaxBody    = 64 << 20
	MaxMessage = 2 * MaxBody
	// BatchBytes is the size at which a batch of items or labels is ended.
	BatchBytes = 4 << 20
)

// Check reports whether a label is well formed.
func (l *Label) Check() error {
	switch {
	case len(l.GetId()) != len(ID{}):
		return errors.New("an item's id must be 32 bytes")
	case strings.ContainsRune(l.Topic, 0):
		return errors.New("a topic may not hold a zero byte")
	case len(l.Summary) > MaxSummary || l.BodySize < 0 || l.BodySize > MaxBody:
		return fmt.Errorf("item %x is too large", l.Id)
	}
	return nil
}

// Check reports whether an item is well formed and has the body that its label describes.
// That takes no key.
func (it *Item) Check() error {
	l := it.GetLabel()
	if err := l.Check(); err != nil {
		return err
	}
	if int64(len(it.Body)) != l.BodySize || !bytes.Equal(HashBody(it.Body), l.BodyHash) {
		return fmt.Errorf("the body of item %x does not match its hash", l.Id)
	}
	return nil
}

// HashBody returns what a label's BodyHash must be.
func HashBody(body []byte) []byte {
	sum := blake3.Sum256(body)
	return sum[:]
}

// ChunkID returns the id that an agent must give a chunk whose body has a hash. The prefix keeps it
// from being that of an item with a topic, which is the hash of a text that never begins so.
func ChunkID(bodyHash []byte) ID {
	return blake3.Sum256(append([]byte("reprise chunk 1 "), bodyHash...))
}

// These topics have an item for each cut. Package client lists them all.
const (
	TopicRosters   = "rosters"
	TopicManifests = "manifests"
)
