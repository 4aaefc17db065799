// Package packtest makes items for tests of the things that store them.
package packtest

import (
	"crypto/rand"

	"reprise.dev/reprise/internal/store/api"
)

// Item returns a new item with a random body. It is sound, and not signed.
func Item(topic string, time int64, size int) *api.Item {
	id, body := make([]byte, len(api.ID{})), make([]byte, size)
	rand.Read(id)
	rand.Read(body)
	return &api.Item{Label: &api.Label{Id: id, Topic: topic, Time: time, BodySize: int64(size), BodyHash: api.HashBody(body)}, Body: body}
}
