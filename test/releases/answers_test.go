package releases

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"reprise.dev/reprise/internal/must"
)

// A reprise is the path of one release's binary.
type reprise string

// command returns a command that inherits nothing from the environment, so that none of it is recorded.
func (r reprise) command(args ...string) *exec.Cmd {
	cmd := exec.Command(string(r), args...)
	cmd.Env = append([]string{"PATH=/usr/bin:/bin"}, s3Account...)
	return cmd
}

// ask runs a command that must succeed, and decodes the objects that it prints.
func ask[T any](t *testing.T, r reprise, args ...string) (all []T) {
	t.Helper()
	var stderr bytes.Buffer
	cmd := r.command(append(args, "--json")...)
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil && isTrueOfThisProcessor(t, stderr.String()) {
		t.Skip("this processor is older than the one that recorded:", &stderr)
	}
	if err != nil {
		t.Fatalf("reprise %s: %v\n%s%s", strings.Join(args, " "), err, stdout, &stderr)
	}
	for objects := json.NewDecoder(bytes.NewReader(stdout)); ; {
		var v T
		if err := objects.Decode(&v); errors.Is(err, io.EOF) {
			return all
		} else if err != nil {
			t.Fatalf("reprise %s: %v in %s", strings.Join(args, " "), err, stdout)
		}
		all = append(all, v)
	}
}

// answers are what a release says of a window, in the fields that scripts may rely on.
type answers struct {
	Checked  checked           `json:"check"`
	Replayed replayed          `json:"replay"`
	Events   []event           `json:"events"`
	Found    []event           `json:"find"`
	States   map[string]string `json:"states"` // the digest at some of the events that were found
	Logs     map[string]string `json:"logs"`   // by process
}

type checked struct {
	Deliveries int `json:"deliveries"`
}

type replayed struct {
	Deliveries int `json:"deliveries"`
	Processes  []struct {
		Name          string `json:"name"`
		MessageDigest string `json:"message_digest"`
		StateDigest   string `json:"state_digest"`
	} `json:"processes"`
}

type event struct {
	ID      string    `json:"id"`
	Process string    `json:"process"`
	Kind    string    `json:"kind"`
	Time    time.Time `json:"time"`
	Peer    string    `json:"peer,omitempty"`
	Method  string    `json:"method,omitempty"`
	Text    string    `json:"text,omitempty"`
	Body    string    `json:"body,omitempty"`
}

var processes = []string{"client", "server"}

func question(t *testing.T, r reprise, window string) answers {
	t.Helper()
	logs := t.TempDir()
	a := answers{
		Checked:  ask[checked](t, r, "check", window)[0],
		Replayed: ask[replayed](t, r, "replay", window, "--logs", logs)[0],
		Events:   ask[event](t, r, "events", window),
		Found:    ask[event](t, r, "find", window, "is sale"),
		States:   map[string]string{},
		Logs:     map[string]string{},
	}
	if a.Replayed.Deliveries == 0 || len(a.Found) == 0 {
		t.Fatalf("the window has %d deliveries, and %d events were found", a.Replayed.Deliveries, len(a.Found))
	}
	type state struct {
		Digest string `json:"state_digest"`
	}
	for _, e := range []event{a.Found[0], a.Found[len(a.Found)-1]} {
		a.States[e.ID] = ask[state](t, r, "state", window, e.ID)[0].Digest
	}
	for _, name := range processes {
		a.Logs[name] = read(t, logs, name+".out")
	}
	return a
}

// kept is the content of answers.json.
type kept struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// Epoch is its checkpoint_every, or 0 for 3 s.
	Epoch   time.Duration `json:"epoch_ns,omitempty"`
	Answers answers       `json:"answers"`
}

func (k kept) span() []string {
	return []string{"--from", k.From.Format(time.RFC3339Nano), "--to", k.To.Format(time.RFC3339Nano)}
}

func (k kept) expect(t *testing.T, r reprise, window string) {
	t.Helper()
	if diff := cmp.Diff(k.Answers, question(t, r, window)); diff != "" {
		t.Errorf("the answers have changed (-the release's, +today's):\n%.6000s", diff)
	}
}

func read(t *testing.T, path ...string) string {
	t.Helper()
	b, err := os.ReadFile(filepath.Join(path...))
	must.Do(t, err)
	return string(b)
}
