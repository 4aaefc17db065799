package inspect

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"sync"
	"unicode/utf8"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/query/schema"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
)

// body puts the bytes of a message or an output in words: protobuf as JSON, by the descriptors in
// the process's own binary, and anything else as it is.
func (in *Inspector) body(s *window.Segment, r *abi.Record, bytes []byte) (string, error) {
	if isGRPC(r) {
		types, err := in.schema(in.describer(s.Process, r))
		if err != nil {
			return "", err
		}
		if text, ok := types.JSON(string(r.Data), r.Flags&abi.Reply != 0, bytes); ok {
			return string(text), nil
		}
	}
	return readable(bytes), nil
}

// isGRPC tells by the method: that of an HTTP message begins with a verb.
func isGRPC(r *abi.Record) bool {
	return (r.Kind == abi.Send || r.Kind == abi.Deliver) && len(r.Data) > 0 && r.Data[0] == '/'
}

func isHTTP(r *abi.Record) bool {
	return (r.Kind == abi.Send || r.Kind == abi.Deliver) && !isGRPC(r)
}

// describer returns the process whose binary describes a message of p. A window has no binary for a process that is
// at the messages level throughout. Another of the same build then serves, or else the message's other end.
func (in *Inspector) describer(p *window.Process, r *abi.Record) *window.Process {
	if len(p.Executable) > 0 || in.types != nil {
		return p
	}
	for _, other := range in.Processes {
		if other.Binary == p.Binary && len(other.Executable) > 0 {
			return other
		}
	}
	return cmp.Or(in.Process(format.ProcessID(r.Peer)), p)
}

func (in *Inspector) schema(p *window.Process) (*schema.Schema, error) {
	if types := in.types[p]; types != nil {
		return types, nil
	}
	if len(p.Executable) == 0 { // this must not be remembered for others of its build
		return schema.Scan(nil), nil
	}
	load, ok := in.schemas.Load(p.Binary)
	if !ok {
		load, _ = in.schemas.LoadOrStore(p.Binary, sync.OnceValues(func() (*schema.Schema, error) {
			executable, err := io.ReadAll(in.Executable(p))
			return schema.Scan(executable), err
		}))
	}
	return load.(func() (*schema.Schema, error))()
}

// Readable writes the bytes of a text that are not UTF-8 as \xNN.
func Readable(text string) string { return readable([]byte(text)) }

// readable writes the bytes that are not UTF-8 as \xNN, which JSON would otherwise lose.
func readable(b []byte) string {
	if utf8.Valid(b) {
		return string(b)
	}
	var text strings.Builder
	for len(b) > 0 {
		r, size := utf8.DecodeRune(b)
		if r == utf8.RuneError && size == 1 {
			fmt.Fprintf(&text, `\x%02x`, b[0])
		} else {
			text.Write(b[:size])
		}
		b = b[size:]
	}
	return text.String()
}
