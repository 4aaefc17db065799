package rpc

import (
	"encoding/binary"
	"net"
	"reflect"
	"unsafe"

	"reprise.dev/reprise/internal/shim/abi"
)

// Some bytes of a connection are in no message: a refused request, a 1xx reply, a body that nobody reads. A search looks for
// those in the connection's reads and writes, which TLS and header compression hide. So their plain form is shown too.

// Secured returns s, and has it show what passes through c's TLS, if c has any. Carry does so for TLS that has begun already.
func (s *Socket) Secured(c net.Conn) *Socket {
	var session reflect.Value
	if s != nil && unwrap(reflect.ValueOf(c), maxWrappers, &session) != nil && session.IsValid() {
		s.showRecordsOf(session)
	}
	return s
}

// showRecordsOf sets the hook that is added to a tls.Conn.
func (s *Socket) showRecordsOf(session reflect.Value) {
	if hook := session.FieldByName("repriseShow"); hook.CanAddr() {
		*(*func(bool, []byte))(hook.Addr().UnsafePointer()) = func(outgoing bool, b []byte) { s.showPlain(abi.Decrypted, outgoing, b) }
	}
}

// ShowField shows one field of an HTTP/2 header.
func (s *Socket) ShowField(outgoing bool, name, value string) {
	if s != nil {
		s.showPlain(abi.HeaderField, outgoing, unsafe.Slice(unsafe.StringData(name), len(name)))
		s.showPlain(abi.HeaderField, outgoing, unsafe.Slice(unsafe.StringData(value), len(value)))
	}
}

// AddField is ShowField, but waits for ShowFields, so that a header is one part. Each direction is for one goroutine at a time.
func (s *Socket) AddField(outgoing bool, name, value string) {
	const most = 4 << 10 // bytes that a socket keeps room for
	list := s.fieldList(outgoing)
	if len(*list)+len(name)+len(value) > most {
		s.ShowFields(outgoing)
		s.ShowField(outgoing, name, value)
		return
	}
	*list = appendPiece(appendPiece(*list, name), value)
}

// ShowFields shows those that have been added.
func (s *Socket) ShowFields(outgoing bool) {
	list := s.fieldList(outgoing)
	s.showPlain(abi.HeaderFields, outgoing, *list)
	*list = (*list)[:0]
}

func (s *Socket) fieldList(outgoing bool) *[]byte {
	if outgoing {
		return &s.fieldsOut
	}
	return &s.fieldsIn
}

func appendPiece(list []byte, piece string) []byte {
	return append(binary.LittleEndian.AppendUint32(list, uint32(len(piece))), piece...)
}

// FieldHook is ShowField for an encoder of package hpack, or nil if there is no socket.
func (s *Socket) FieldHook() func(outgoing bool, name, value string) {
	if s == nil {
		return nil
	}
	return s.ShowField
}

// DecoderHook is FieldHook for a decoder, which says whether it has refused the header already. No limit applies from then
// on, and each byte can repeat kilobytes from the decoder's table. So each text of that table is shown only once more.
func (s *Socket) DecoderHook() func(refused bool, name, value string) {
	if s == nil {
		return nil
	}
	const mostRemembered = 1024 // texts; a table of the usual size has 256 at most
	var shown map[*byte]bool
	return func(refused bool, name, value string) {
		if !refused {
			shown = nil
			s.ShowField(false, name, value)
			return
		}
		if shown == nil || len(shown) > mostRemembered {
			shown = map[*byte]bool{}
		}
		for _, text := range [...]string{name, value} {
			if at := unsafe.StringData(text); !shown[at] {
				shown[at] = true
				s.showPlain(abi.HeaderField, false, unsafe.Slice(at, len(text)))
			}
		}
	}
}

func (s *Socket) showPlain(mark uint64, outgoing bool, b []byte) {
	var traits abi.PartTraits
	if outgoing {
		traits = abi.Outgoing
	}
	if len(b) > 0 {
		s.showParts(0, mark, traits, 0, "", b)
	}
}
