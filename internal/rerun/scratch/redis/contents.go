package redis

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// This file exports a copy for a kept incident, and loads it again. A key is kept if the story names it, or its name holds the story's text.

// loaded is an image of such contents.
type loaded struct {
	*image
	contents engine.Contents
	computes *sync.Map // by digest, whether each script that a run has sent may touch keys which it is not given
}

// Load is for engine.Loader.
func (e *Engine) Load(ctx context.Context, c engine.Contents, recording *engine.Recording, state engine.State) (engine.Image, error) {
	m, err := e.newImage(ctx, recording, state)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(m.startReference(ctx), m.jail.Write(imageDir+"/dump.rdb", bytes.NewReader(c.Snapshot))); err != nil {
		m.Close()
		return nil, err
	}
	if c.HadNoBackup {
		m.known = map[string]bool{}
		for _, subject := range c.Known {
			m.known[subject] = true
		}
	}
	return loaded{m, c, new(sync.Map)}, nil
}

// Lacks is for engine.Loaded.
func (l loaded) Lacks(r *engine.Request) string {
	c, keepsToKeys := l.contents, l.keepsToKeys(r)
	for _, subject := range r.Subjects {
		_, isOmitted := slices.BinarySearch(c.Omitted, checksum(subject))
		switch {
		case subject == everyKey && keepsToKeys:
		case subject == everyKey && (len(c.Omitted) > 0 || c.OmitsMore):
			return "only the keys that the incident touched were kept"
		case isOmitted, c.OmitsMore && subject != everyKey && !slices.Contains(c.Held, subject) && !slices.ContainsFunc(c.Partial[everyKey].Values, isPartOf(subject)):
			return "the incident did not touch " + subject + ", so that was not kept"
		case c.HadNoBackup && !l.known[subject] && subject != engine.TheClock:
			return "the incident was kept with no snapshot, and its recording does not show the value of " + subject
		}
	}
	return ""
}

// keepsToKeys reports whether a request runs a script that is seen to touch only the keys which it is given, or that the story ran too.
func (l loaded) keepsToKeys(r *engine.Request) bool {
	args := detailOf(r).args
	if len(args) > 2 && args[0] == "script" && strings.EqualFold(args[1], "load") {
		args = []string{"eval", args[2]}
	}
	digest := digestIn(args)
	if digest == "" {
		return false
	}
	if !strings.HasPrefix(args[0], "evalsha") {
		l.computes.Store(digest, !l.declaresKeys(args))
	}
	computes, _ := l.computes.Load(digest) // the copy refuses one that it has not been sent
	story := l.contents.Partial[everyKey]  // a file of 0.8 does not list its scripts
	return computes != true || story == nil || slices.Contains(story.Statements, checksum(digest))
}

// digestIn returns that of the script which a command runs, or "".
func digestIn(args []string) string {
	switch {
	case len(args) < 2 || !isScript(args[0]):
		return ""
	case strings.HasPrefix(args[0], "evalsha"):
		return strings.ToLower(args[1])
	}
	return digestOf([]byte(args[1]))
}

func isPartOf(whole string) func(string) bool {
	return func(part string) bool { return strings.Contains(whole, part) }
}

func checksum(subject string) uint32 { return crc32.ChecksumIEEE([]byte(subject)) }

var databaseLine = regexp.MustCompile(`(?m)^db(\d+):`)

// Export is for engine.Exporter.
func (s *server) Export(reach *engine.Reach) (c engine.Contents, err error) {
	if c.HadNoBackup = s.known != nil; c.HadNoBackup {
		c.Known = s.knownKeys()
	}
	if reach != nil {
		if err := s.cut(reach, &c); err != nil {
			return c, fmt.Errorf("choosing the keys to keep: %w", err)
		}
	}
	if _, err := s.admin.call("save"); err != nil {
		return c, err
	}
	c.Snapshot, err = s.jail.Root.ReadFile(s.dir + "/dump.rdb")
	return c, err
}

// knownKeys returns the subjects whose first value the recording shows, or that have been set whole, for a copy with no snapshot.
func (s *server) knownKeys() []string {
	known := maps.Clone(s.defined)
	for subject, isShown := range s.known {
		known[subject] = known[subject] || isShown && s.undeclared == ""
	}
	maps.DeleteFunc(known, func(subject string, isKnown bool) bool { return !isKnown || strings.HasPrefix(subject, existenceOf) })
	return slices.Sorted(maps.Keys(known))
}

// cut deletes the keys that a story does not reach, and notes what is left.
func (s *server) cut(reach *engine.Reach, c *engine.Contents) error {
	const mostOmitted = 100_000
	touched, story := map[string]bool{}, new(engine.Rows)
	c.Partial = map[string]*engine.Rows{everyKey: story}
	for _, r := range reach.Requests {
		if digest := digestIn(detailOf(r).args); digest != "" && !slices.Contains(story.Statements, checksum(digest)) {
			story.Statements = append(story.Statements, checksum(digest))
		}
		for _, subject := range slices.Concat(r.Subjects, r.Changes) {
			touched[subject] = subject != everyKey
		}
	}
	c.Known = slices.DeleteFunc(c.Known, func(subject string) bool { return !touched[subject] && !strings.Contains(subject, reach.About) })
	spaces, err := s.admin.call("info", "keyspace")
	if err != nil {
		return err
	}
	for _, match := range databaseLine.FindAllStringSubmatch(string(spaces.Text), -1) {
		_, selectErr := s.admin.call("select", match[1])
		keys, err := s.admin.call("keys", "*")
		if err := errors.Join(selectErr, err); err != nil {
			return err
		}
		var gone []string
		for _, key := range texts(keys) {
			if subject := subjectOf(match[1], key); touched[subject] || strings.Contains(key, reach.About) || slices.Contains(reach.Whole, everyKey) {
				c.Held = append(c.Held, subject)
			} else {
				gone, c.Omitted = append(gone, key), append(c.Omitted, checksum(subject))
			}
		}
		for some := range slices.Chunk(gone, 1000) {
			if _, err := s.admin.call(append([]string{"del"}, some...)...); err != nil {
				return err
			}
		}
	}
	slices.Sort(story.Statements)
	slices.Sort(c.Held)
	slices.Sort(c.Omitted)
	if len(c.Omitted) > mostOmitted { // a key is then known only if its name holds one of these
		known := []string{reach.About}
		for subject, isKey := range touched {
			if isKey {
				known = append(known, subject)
			}
		}
		slices.Sort(known)
		c.Omitted, c.OmitsMore, story.Values = nil, true, known
	}
	return nil
}
