package server

import (
	"crypto/rand"
	"errors"
	"os"
	"time"

	"reprise.dev/reprise/internal/team/durable"
)

// A session is someone's having signed in. It is stored under the hash of its token, so the folder holds no secret, a restart
// signs nobody out, and deleting the file ends it. Its rights are looked up for each request, from the groups that it began with.
type session struct {
	Name    string    `json:"name"`
	Subject string    `json:"subject"`
	Groups  []string  `json:"groups"`
	Expires time.Time `json:"expires"`
	// Parent is, for a token of the command line, the hash of the browser's. It ends with that.
	Parent string `json:"parent,omitempty"`
}

type sessions struct{ folder *durable.Folder[session] }

// begin stores a session, and returns its token. It first deletes those that have expired.
func (ss sessions) begin(s session) (token string, _ error) {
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
	return token, ss.put(token, s)
}

func (ss sessions) put(token string, s session) error { return ss.folder.Put(hashOf(token), s) }

// find returns the session of a token. The error is os.ErrNotExist if there is none, or it has ended.
func (ss sessions) find(token string) (session, error) {
	s, err := ss.folder.Get(hashOf(token))
	if err == nil && s.Parent != "" {
		_, err = ss.folder.Get(s.Parent)
	}
	if err == nil && time.Now().After(s.Expires) {
		err = os.ErrNotExist
	}
	return s, err
}

func (ss sessions) end(token string) error { return ss.folder.Remove(hashOf(token)) }
