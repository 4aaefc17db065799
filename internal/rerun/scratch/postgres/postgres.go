// Package postgres is the engine for scratch copies of PostgreSQL.
package postgres

import (
	"bytes"
	"encoding/binary"
	"strings"

	"reprise.dev/reprise/internal/query/protocols"
	"reprise.dev/reprise/internal/rerun/stores"
)

// An Engine restores a base backup with its WAL, or else a dump. It is an engine.Engine.
type Engine struct {
	BaseBackup, WALArchive string
	Dump                   string
	Bindir                 string // may be ""
	// Settings are those in which the server differed from its backup. If it is nil, they are not known.
	Settings map[string]string
	// Archive, if set, stands for WALArchive.
	Archive Archive
	// Kept is a folder for the waypoints of this base backup alone, or "".
	Kept string
}

// Protocol is for engine.Engine.
func (*Engine) Protocol() stores.Protocol { return stores.Postgres }

// NeedsWholeWindow is for engine.Engine.
func (e *Engine) NeedsWholeWindow() bool { return e.Dump != "" }

type message = protocols.PostgresMessage

func split(b []byte) []message {
	messages, _ := protocols.SplitPostgres(b)
	return messages
}

func sizeOf(m message) int {
	if m.Kind == 0 {
		return 4 + len(m.Body)
	}
	return 5 + len(m.Body)
}

// The codes of the messages that may open a connection, besides the startup message.
const (
	cancelRequest = "\x04\xd2\x16\x2e"
	sslRequest    = "\x04\xd2\x16\x2f"
	gssRequest    = "\x04\xd2\x16\x30"
)

func opensWith(m message, code string) bool {
	return m.Kind == 0 && bytes.HasPrefix(m.Body, []byte(code))
}

// CutRequest is for engine.Engine.
func (*Engine) CutRequest(b []byte) (size int) {
	for _, m := range split(b) {
		size += sizeOf(m)
		if !strings.ContainsRune("PBDECd", rune(m.Kind)) {
			return size
		}
	}
	return 0
}

// CutAnswer is for engine.Engine.
func (*Engine) CutAnswer(request, b []byte) (size int, whole bool) {
	switch first := split(request)[0]; {
	case first.Kind == 'X', opensWith(first, cancelRequest):
		return 0, true
	case opensWith(first, sslRequest), opensWith(first, gssRequest):
		return 1, len(b) > 0
	}
	return cutAnswer(b)
}

// cutAnswer finds where the server next waits for its client. It reads no further, since b may be a whole connection's answers.
func cutAnswer(b []byte) (size int, whole bool) {
	const authenticationOK, saslFinal = 0, 12
	for len(b)-size >= 5 {
		kind, body := b[size], b[size+5:]
		size += 1 + max(int(binary.BigEndian.Uint32(b[size+1:])), 4)
		if size > len(b) {
			break
		}
		if kind == 'R' && len(body) >= 4 {
			if code := binary.BigEndian.Uint32(body); code != authenticationOK && code != saslFinal {
				return size, true
			}
		}
		if kind == 'Z' || kind == 'G' || kind == 'E' && bytes.Contains(body[:min(len(body), 32)], []byte("VFATAL\x00")) {
			return size, true
		}
	}
	return 0, false
}
