package explain

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/query/verdict"
)

// This file finds the commonest race in a store: two requests read one row or key, and each then writes on the strength of what it read.

// An update is a request's read of a row or a key, and its next write to that.
type update struct {
	read, answer, write *verdict.Step
}

var (
	readVerb  = regexp.MustCompile(`^(SELECT|FIND|GET|MGET|HGET|HMGET|HGETALL|EXISTS|HEXISTS|SISMEMBER|SCARD|LLEN|ZSCORE)\b`)
	writeVerb = regexp.MustCompile(`\b(INSERT|UPDATE|DELETE|REPLACE|SET|SETEX|MSET|HSET|DEL|SADD|[LR]PUSH|ZADD|H?(IN|DE)CR(BY)?)\b`)
)

// updates returns the updates that a story's requests made, in the order of their writes. Each statement holds the story's text.
func updates(story *verdict.Story) (all []update) {
	reads := map[format.EventID][]*update{} // by request
	for i := range story.Steps {
		s := &story.Steps[i]
		own := reads[s.Starts[0]]
		switch {
		case s.Protocol == "":
		case s.Kind == inspect.Deliver:
			if n := len(own); n > 0 && own[n-1].answer == nil && own[n-1].read.FD == s.FD {
				own[n-1].answer = s
			}
		case !strings.Contains(s.Said, story.About):
		case readVerb.MatchString(s.Verbs):
			reads[s.Starts[0]] = append(own, &update{read: s})
		case writeVerb.MatchString(s.Verbs):
			for _, u := range slices.Backward(own) {
				if u.write == nil && u.answer != nil && u.read.PeerAddress == s.PeerAddress && strings.Contains(*s.Method, tableOf(u.read)) {
					u.write = s
					all = append(all, *u)
					break
				}
			}
		}
	}
	return all
}

// tableOf is "" for a store that has none.
func tableOf(s *verdict.Step) string {
	return strings.TrimSpace(strings.TrimPrefix(*s.Method, s.Verbs))
}

// staleReads returns an update that a step leads to, and another request's with which it overlapped. Both reads got the same answer, so neither saw the other's write.
func staleReads(story *verdict.Story, delayed *verdict.Step) (own, rival *update) {
	all := updates(story)
	follows := func(u update) bool { return slices.Contains(u.read.Starts, delayed.Starts[0]) }
	for _, a := range all {
		for _, b := range all {
			same := a.read.PeerAddress == b.read.PeerAddress && *a.read.Method == *b.read.Method && a.answer.Said == b.answer.Said
			oneRow := story.About != "" && tableOf(a.read) != "" || a.read.Said == b.read.Said
			if same && oneRow && follows(a) && !follows(b) && a.read.Time.After(delayed.Time) {
				return &a, &b
			}
		}
	}
	return nil, nil
}

// inWords describes an update and the one that it raced with.
func (u *update) inWords(rival *update) string {
	who, what := u.read.Process+" and "+rival.read.Process, "the same key"
	if u.read.Process == rival.read.Process {
		who = "Two requests in " + u.read.Process
	}
	if table := tableOf(u.read); table != "" {
		what = "the same row of " + table
	}
	return fmt.Sprintf("%s both read %s in %s before either had written it (%v and %v). They got the same answer, and each then ran %s.",
		who, what, u.read.Protocol, u.read.ID, rival.read.ID, writeVerb.FindString(u.write.Verbs))
}
