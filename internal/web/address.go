package web

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"reprise.dev/reprise/internal/window"
)

// An address names a window as NAME.HASH.FROM-TO, and so means the same to every server. The start of the hash
// identifies the window. The times, in µs, let the page offer to pull it again. The name is only for people.
var addressForm = regexp.MustCompile(`^(.*)\.([0-9a-f]{12})\.(\d+)-(\d+)$`)

func shortHash(w *window.Window) string { return w.Hash.String()[:12] }

func (v *openWindow) address() string {
	return fmt.Sprintf("%s.%s.%d-%d", v.name, shortHash(v.Window), v.From, v.To)
}

// An absentWindow is the error for an address whose window is not here.
type absentWindow struct {
	Name     string `json:"name"`
	From     int64  `json:"from"`
	To       int64  `json:"to"`
	Pullable bool   `json:"pullable"`           // the server can see a fleet
	Namesake string `json:"namesake,omitempty"` // the address of another window that was given under that name
}

func (a *absentWindow) Error() string {
	return fmt.Sprintf("no window named %q is open here; give its folder to `reprise ui`, or pull it again", a.Name)
}

// lookUp returns the window that an address names. A bare name will do for a window that was given on the command line.
func (s *Server) lookUp(address string) (*openWindow, error) {
	parts := addressForm.FindStringSubmatch(address)
	if parts == nil {
		if v := s.windowRegistry.given(address); v != nil {
			return v, nil
		}
		return nil, &absentWindow{Name: address}
	}
	name, hash := parts[1], parts[2]
	for _, v := range s.windowRegistry.list() {
		if shortHash(v.Window) == hash {
			return v, nil
		}
	}
	for _, dir := range s.windowRegistry.kept() {
		if w, err := window.Open(dir); err == nil && shortHash(w) == hash {
			return s.windowRegistry.add(w, false), nil
		}
	}
	absent := &absentWindow{Name: name, Pullable: s.fleet != nil}
	absent.From, _ = strconv.ParseInt(parts[3], 10, 64) // a number out of range gives a span that a pull refuses
	absent.To, _ = strconv.ParseInt(parts[4], 10, 64)
	if v := s.windowRegistry.given(name); v != nil {
		absent.Namesake = v.address()
	}
	return nil, absent
}

// given returns the window of that name from the command line, or nil.
func (s *windowRegistry) given(name string) *openWindow {
	for _, v := range s.list() {
		if v.wasGiven && v.name == name {
			return v
		}
	}
	return nil
}

// kept lists the folders of the windows that this server or an earlier one has pulled.
func (s *windowRegistry) kept() (dirs []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	entries, _ := os.ReadDir(s.folder) // there is no folder until something has been pulled
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), pulledPrefix) {
			dirs = append(dirs, filepath.Join(s.folder, e.Name()))
		}
	}
	return dirs
}

const pulledPrefix = "pulled"
