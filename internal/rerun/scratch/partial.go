package scratch

import (
	"bytes"
	"slices"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// In a large fleet a scoped rerun leaves out most replicas of a store's clients. Their writes are then missing from the copy, as those of
// held-back requests are, and nearly every table and busy key is in doubt. Every process that names the story is in the scope.
// So those doubts are not held against a request that names it, as long as the copy gave such requests their recorded answers.
// They are held against every other request. Such a verdict is of the story alone, and is never confirmed.

func (c *Copy) namesStory(r *engine.Request) bool {
	return c.run.OnlyStory != "" && bytes.Contains(r.Bytes, []byte(c.run.OnlyStory))
}

// allowForLeftOut returns what remains of a doubt about one of a request's subjects, which may be nil.
func (c *Copy) allowForLeftOut(d *engine.Doubt, r *engine.Request) *engine.Doubt {
	if c.run.OnlyStory == "" || d == nil || !d.Unseen {
		return d
	}
	if c.namesStory(r) && !slices.ContainsFunc(c.plan.wrong, func(s *step) bool { return c.namesStory(s.Request) }) {
		return nil
	}
	return d
}
