package memcached

import (
	"slices"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A key starts as its first recorded answer shows it, and the rehearsal checks that against every later one. What the key held
// then may have had a time to live from before the window. So it is known to be there only until an answer last showed it,
// and an absent key is known to be absent only from its first answer on.

const grace = 2000 // µs, by which any rerun may move a request

// A beginning is what the recording shows of a key before it is first written.
type beginning struct {
	isKnown bool
	exists  bool
	lasts   bool   // it is declared not to expire
	seed    []byte // the command that stores it, if it exists
	first   int64  // when it was first asked about
	// seen is when an answer last showed the item from before the window, and isGone says that later ones show nothing of it.
	seen   int64
	isGone bool
}

// A presence is what an answer shows of whether a key existed before its command.
type presence int

const (
	notShown presence = iota
	absent
	present
)

func (c *command) presence(key string, a *answer) presence {
	switch outcome := a.outcome(); {
	case c.reads() && outcome == "END" && a.item(key) == nil, outcome == "NOT_FOUND":
		return absent
	case c.name() == "set", outcome == "", slices.Contains([]string{"ERROR", "CLIENT_ERROR", "SERVER_ERROR"}, outcome):
		return notShown
	case (c.name() == "add") == (outcome == "NOT_STORED"):
		return present
	}
	return absent
}

// findBeginnings returns that of each subject.
func findBeginnings(recording *engine.Recording, lasting engine.Lasting) map[string]*beginning {
	all, requests := map[string]*beginning{}, recording.Requests
	for at, r := range requests {
		if recording.MayMissWrite(r) {
			continue
		}
		c, a := commandOf(r), parseAnswer(r.Answer)
		for _, key := range c.keys {
			subject, shown := subjectOf(key), c.presence(key, &a)
			b := all[subject]
			if b == nil {
				b = &beginning{isKnown: shown == absent, exists: shown == present, lasts: lasting.Has(key), first: r.Sent}
				if it := a.item(key); it != nil {
					b.isKnown, b.seed = true, appendLine(nil, []string{"set", key, it.words[2], "0", it.words[3]}, it.data)
				} else if b.exists {
					b.seed = appendLine(nil, []string{"set", key, "0", "0", "0"}, []byte{})
				}
				b.isKnown = b.isKnown && !mayShowLaterWrite(r, subject, b.exists, requests[at+1:])
				all[subject] = b
			}
			if shown == present && !b.isGone {
				b.seen = r.Finished
			}
			b.isGone = b.isGone || shown == absent || slices.Contains(r.Defines, subject)
		}
	}
	return all
}

// mayShowLaterWrite reports whether a write that was sent after a request may have overtaken it, and so have given its answer.
func mayShowLaterWrite(r *engine.Request, subject string, exists bool, later []*engine.Request) bool {
	for _, other := range later {
		if other.Sent >= r.Answered {
			break
		}
		if other.Conn != r.Conn && slices.Contains(other.Changes, subject) && (exists || other.Statement == "delete" || len(other.Lifetimes) > 0 && other.Lifetimes[0] <= 1) {
			return true
		}
	}
	return false
}

// Doubt is for engine.Image.
func (m *image) Doubt(subject string, at int64) *engine.Doubt {
	switch b := m.beginnings[subject]; {
	case b != nil && b.exists && at > b.seen+grace && !b.lasts:
		return &engine.Doubt{Why: subject + " is older than the window, and may have expired since an answer last showed it", Remedy: engine.DeclareLasting, Initial: true}
	case b == nil || !b.isKnown:
		return &engine.Doubt{Why: "the recording does not show the first value of " + subject, Remedy: engine.EarlierWindow, Constant: true, Initial: true}
	case !b.exists && at < b.first-grace && !b.lasts:
		return &engine.Doubt{Why: subject + " may not have expired yet, since it is first seen to be absent later", Remedy: engine.DeclareLasting + "; otherwise " + engine.EarlierWindow, Initial: true}
	}
	return nil
}
