package node

import (
	"os"
	"path/filepath"
	"time"
)

// A resumePoint is the resource version from which the next agent asks for the changes that it has missed.
//
// Invariant: every life that had ended by the stored version has been stated. An older version only repeats more, and with
// none that time is named as unwatched. So the file is never synced.
type resumePoint struct {
	file, stored string
	pending      []sighting // oldest first
}

// A sighting is a version, and when it was first read.
type sighting struct {
	version string
	at      time.Time
}

func openResumePoint(dir string) resumePoint {
	file := filepath.Join(dir, "pods-version")
	text, _ := os.ReadFile(file) // see the invariant
	return resumePoint{file: file, stored: string(text)}
}

// advance is told of the present version, which may be "", and through when the lives have been stated.
func (p *resumePoint) advance(version string, now, stated time.Time) error {
	if n := len(p.pending); version != "" && version != p.stored && (n == 0 || p.pending[n-1].version != version) {
		p.pending = append(p.pending, sighting{version, now})
	}
	before := p.stored
	for len(p.pending) > 0 && p.pending[0].at.Add(time.Second).Before(stated) { // a life's end is rounded up
		p.stored, p.pending = p.pending[0].version, p.pending[1:]
	}
	if p.stored == before {
		return nil
	}
	if err := os.WriteFile(p.file+".new", []byte(p.stored), 0o600); err != nil {
		return err
	}
	return os.Rename(p.file+".new", p.file)
}
