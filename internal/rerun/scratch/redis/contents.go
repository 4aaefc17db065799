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

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// This file exports a copy for a kept incident, and loads it again. A key is kept if the story names it, or its name holds the story's text.

// loaded is an image of such contents.
type loaded struct {
	*image
	contents engine.Contents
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
	return loaded{m, c}, nil
}

// Lacks is for engine.Loaded.
func (l loaded) Lacks(r *engine.Request) string {
	c := l.contents
	for _, subject := range r.Subjects {
		_, isOmitted := slices.BinarySearch(c.Omitted, checksum(subject))
		switch {
		case subject == everyKey && !isScript(r.Statement) && (len(c.Omitted) > 0 || c.OmitsMore):
			return "only the keys that the incident touched were kept"
		case isOmitted, c.OmitsMore && subject != everyKey && !slices.Contains(c.Held, subject) && !slices.ContainsFunc(c.Partial[everyKey].Values, isPartOf(subject)):
			return "the incident did not touch " + subject + ", so that was not kept"
		case c.HadNoBackup && !l.known[subject] && subject != engine.TheClock:
			return "the incident was kept with no snapshot, and its recording does not show the value of " + subject
		}
	}
	return ""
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
	touched := map[string]bool{}
	for _, r := range reach.Requests {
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
		c.Omitted, c.OmitsMore, c.Partial = nil, true, map[string]*engine.Rows{everyKey: {Values: known}}
	}
	return nil
}
