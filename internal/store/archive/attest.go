package archive

import (
	"errors"
	"fmt"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/api"
	"reprise.dev/reprise/internal/store/client"
)

// Every host has the key to an item's MAC, and no recorder checks what is written to the bucket. So
// each object ends with an item that a recorder has signed, which lists the digests of the others.

var errUnsigned = errors.New("no recorder has signed an object that holds it: it is damaged or forged, or 0.1 wrote it, and then 'reprise sign-archive' makes it readable")

// isUnsigned reports whether an error is about an object that may be whole, but has no signature that is trusted.
func isUnsigned(err error) bool {
	return errors.Is(err, errUnsigned) || errors.Is(err, client.ErrOtherAuthority)
}

func digest(l *api.Label) format.Hash {
	return format.Sum(fmt.Appendf(nil, "%x %q %d %x %x", l.Id, l.Topic, l.Time, l.BodyHash, format.Sum(l.Summary)))
}

// attest returns the signed item that vouches for some others.
func (a *Archive) attest(items []*api.Item) (*api.Item, error) {
	var digests []byte
	for _, it := range items {
		d := digest(it.Label)
		digests = append(digests, d[:]...)
	}
	return a.cluster.Wrap(client.Note(client.TopicContents, 0, digests))
}

// attested returns those of an object's verified items that a recorder vouches for, and whether that is
// all of them. A mark is signed in itself.
func attested(items []*api.Item) (signed []*api.Item, all bool) {
	listed := map[format.Hash]bool{}
	for _, it := range items {
		if it.Label.Topic != client.TopicContents {
			continue
		}
		for d := range slices.Chunk(it.Label.Summary, len(format.Hash{})) {
			if len(d) == len(format.Hash{}) {
				listed[format.Hash(d)] = true
			}
		}
	}
	all = true
	for _, it := range items {
		switch topic := it.Label.Topic; {
		case topic == client.TopicContents:
		case topic == client.TopicMarks || listed[digest(it.Label)]:
			signed = append(signed, it)
		default:
			all = false
		}
	}
	return signed, all
}
