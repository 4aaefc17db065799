package diff

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/inspect"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// Transcripts are what a recording, a rerun of it and that rerun's control printed and sent to the outside.
// A verdict has heard them already, and leaves them in the rerun's cache, so that Compare replays nothing.
type Transcripts struct {
	Of                       format.Hash // the recording
	Recorded, Rerun, Control Transcript  // the last may be nil
}

// A Transcript lists one run's messages.
type Transcript []recordedMessage

// A recordedMessage is a message, with the record that its JSON leaves out.
type recordedMessage struct {
	Message inspect.Message
	Record  abi.Record
}

const transcriptsFile = "transcripts"

func isCompared(r *abi.Record) bool { return r.Kind == abi.Output || mayGoOutside(r) }

// Transcribe keeps those of a run's messages that Compare needs.
func Transcribe(said []inspect.Message) Transcript {
	t := Transcript{}
	for _, m := range said {
		if isCompared(&m.Record) && m.Body != nil {
			t = append(t, recordedMessage{m, m.Record})
		}
	}
	return t
}

// Keep stores the transcripts beside a rerun, after their hash.
func (t *Transcripts) Keep(rerun *window.Window) error {
	b, err := json.Marshal(t)
	if err != nil {
		return err
	}
	path, sum := rerun.Cache(transcriptsFile), sha256.Sum256(b)
	return cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, append(sum[:], b...), 0o600))
}

// keptTranscripts returns the cached transcripts of a window and a rerun of it, or nil if there are none, or they are damaged.
func keptTranscripts(recorded, rerun *window.Window) *Transcripts {
	t := new(Transcripts)
	b, err := os.ReadFile(rerun.Cache(transcriptsFile))
	if err != nil || len(b) < sha256.Size || sha256.Sum256(b[sha256.Size:]) != [sha256.Size]byte(b) {
		return nil
	}
	if json.Unmarshal(b[sha256.Size:], t) != nil || t.Of != recorded.Hash {
		return nil
	}
	return t
}

// comparable leaves out what one window's run said where another window has a gap.
func (t Transcript) comparable(own, other *inspect.Inspector) Transcript {
	return slices.DeleteFunc(slices.Clone(t), func(u recordedMessage) bool {
		m := u.Message
		segment, err := own.Locate(m.ID) // a transcript has none
		m.Segment, m.Record = segment, u.Record
		return err == nil && isLacking(other.Manifest, &m)
	})
}

// divide returns the output from one time to another, and the messages to the outside.
func (t Transcript) divide(from, to int64) (output, replies []inspect.Message) {
	for _, u := range t {
		m := u.Message
		m.Record = u.Record
		switch {
		case m.Record.Time < from || m.Record.Time > to || m.Body == nil:
		case m.Kind == inspect.Output:
			output = append(output, m)
		default:
			replies = append(replies, m)
		}
	}
	return output, replies
}
