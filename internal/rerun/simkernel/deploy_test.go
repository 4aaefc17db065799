package simkernel

import (
	"io/fs"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestNewBuildsShareALocalFileUnlessItIsNewerThanTheWindow(t *testing.T) {
	for modified, guess := range map[time.Time]bool{time.Unix(-1, 0): false, time.Unix(1, 0): true} {
		lives := []*baseline.Life{lifeOf("a", "h"), lifeOf("b", "h"), lifeOf("a", "h"), lifeOf("b", "h")}
		lives[2].Replaces, lives[3].Replaces = lives[0], lives[1]
		w, ps := changed(lives...)
		w.LocalFile = func(string) (fs.FileInfo, []byte, error) {
			info, err := fstest.MapFS{"config": {ModTime: modified}}.Stat("config")
			return info, []byte("port: 1"), err
		}
		for _, p := range ps[2:] {
			p.leave(0, "")
			fd := p.model(0, onPath(unix.SYS_OPENAT, toRead, "/srv/config")).Result
			if got, _, _ := abi.NextPiece(p.model(0, question(unix.SYS_READ, fd, "room for all")).Data); string(got) != "port: 1" {
				t.Errorf("it reads %q", got)
			}
		}
		if guesses := w.conclude().Guesses; (len(guesses) > 0) != guess {
			t.Errorf("with a file of %v, the guesses are %+v", modified, guesses)
		}
	}
}

func TestANewBuildStartsInTheOldOnesFolder(t *testing.T) {
	machine := fstest.MapFS{"srv/a/app.conf": {Data: []byte("a")}, "srv/b/app.conf": {Data: []byte("b")}}
	lives := []*baseline.Life{lifeOf("a", "h"), lifeOf("b", "h"), lifeOf("a", "h"), lifeOf("b", "h")}
	lives[2].Replaces, lives[3].Replaces = lives[0], lives[1]
	w, ps := changed(lives...)
	w.LocalFolder, w.StartingFolder = "/home", func(l *baseline.Life) string { return "/srv/" + l.Process.Name }
	w.LocalFile = func(name string) (fs.FileInfo, []byte, error) {
		info, err := machine.Stat(strings.TrimPrefix(name, "/"))
		held, _ := machine.ReadFile(strings.TrimPrefix(name, "/"))
		return info, held, err
	}
	for _, p := range ps[2:] {
		p.leave(0, "")
		fd := p.model(0, onPath(unix.SYS_OPENAT, toRead, "app.conf")).Result
		if got, _, _ := abi.NextPiece(p.model(0, question(unix.SYS_READ, fd, "room for all")).Data); string(got) != p.Process.Name {
			t.Errorf("%s reads %q", p.Process.Name, got)
		}
	}
	ps[2].model(0, onPath(unix.SYS_OPENAT, toRead, "secrets.conf"))
	if ps[2].dead = true; !slices.ContainsFunc(w.conclude().Guesses, func(g Guess) bool { return strings.Contains(g.Why, "no secrets.conf in /srv/a") }) {
		t.Errorf("a build that ends for want of a file has the guesses %+v", w.outcome.Guesses)
	}
}
