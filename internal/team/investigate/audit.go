package investigate

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/store/audit"
	"reprise.dev/reprise/internal/team/durable"
)

// An AuditEntry is one line of the server's audit log.
type AuditEntry struct {
	Time      time.Time       `json:"time"`
	Who       string          `json:"who"`
	Subject   string          `json:"subject,omitempty"`
	Operation string          `json:"operation"`
	Question  json.RawMessage `json:"question,omitempty"`
	Refused   bool            `json:"refused,omitempty"`
}

// An auditLog opens its file for each entry, so the file can be rotated by renaming it.
type auditLog struct {
	path string
	log  *slog.Logger

	mu     sync.Mutex
	recent map[format.Hash]time.Time
}

func newAuditLog(path string, log *slog.Logger) *auditLog {
	return &auditLog{path: path, log: log, recent: map[format.Hash]time.Time{}}
}

// write returns once an entry is on disk. If merge is set, an equal entry of the last minute stands for it.
func (l *auditLog) write(e AuditEntry, merge bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	key := format.Sum(fmt.Appendf(nil, "%q %q %q %q %v", e.Who, e.Subject, e.Operation, e.Question, e.Refused))
	e.Time = time.Now().UTC()
	maps.DeleteFunc(l.recent, func(_ format.Hash, at time.Time) bool { return e.Time.Sub(at) >= audit.Again })
	if _, logged := l.recent[key]; logged && merge {
		return nil
	}
	line, err := json.Marshal(e)
	if err == nil {
		err = l.append(append(line, '\n'))
	}
	if err != nil {
		l.log.Error("cannot write the audit log", "who", e.Who, "operation", e.Operation, "error", err)
		return err
	}
	l.log.Info("asked", "who", e.Who, "operation", e.Operation, "refused", e.Refused) // the question may quote a service
	l.recent[key] = e.Time
	return nil
}

func (l *auditLog) append(line []byte) error {
	file, err := os.OpenFile(l.path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	last := []byte{'\n'}
	if info.Size() > 0 {
		_, err = file.ReadAt(last, info.Size()-1)
	} else {
		err = durable.SyncDir(vfs.Default, filepath.Dir(l.path))
	}
	if err != nil {
		return err
	}
	if last[0] != '\n' { // a crash or a full disk cut an entry short, and its question was never answered
		line = append([]byte{'\n'}, line...)
	}
	_, err = file.Write(line)
	return errors.Join(err, file.Sync())
}
