package stores

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
)

// Some requests have the same answer whatever the server holds. A change that makes two requests overlap often makes a pool
// open a connection, or prepare a statement on another, so a rerun needs those answers though no recording has them.

// FixedAnswer returns the answer to such a request of a process, and otherwise nil. Last is the last answer on its connection.
func (s *Server) FixedAnswer(process int, request, last []byte) []byte {
	switch s.Protocol {
	case Postgres:
		return s.fixedPostgresAnswer(process, request, last)
	case Redis:
		return fixedRedisAnswer(request)
	}
	return nil
}

func fixedRedisAnswer(request []byte) (answer []byte) {
	commands, _ := redisCommands(request)
	for _, command := range commands {
		args := strings.Split(strings.ToLower(string(bytes.Join(command, []byte{0}))), "\x00")
		switch name := args[0]; {
		case name == "auth", name == "select", namesClient(args), redisOp(name, args[1:]).blind:
			answer = append(answer, "+OK\r\n"...)
		case name == "ping" && len(args) == 1:
			answer = append(answer, "+PONG\r\n"...)
		case name == "hello" && len(args) > 1 && args[1] == "3":
			answer = append(answer, "%1\r\n$5\r\nproto\r\n:3\r\n"...)
		default:
			return nil
		}
	}
	return answer
}

func postgresBytes(kind byte, body string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(4+len(body))), body...)
}

func ready(status string) []byte { return postgresBytes('Z', status) }

// fixedPostgresAnswer answers a login, a pool's ping, BEGIN, ROLLBACK, and the preparing of a statement that another connection has.
func (s *Server) fixedPostgresAnswer(process int, request, last []byte) []byte {
	messages, ok := postgresMessages(request)
	if !ok {
		return nil
	}
	status := "I"
	if s := readPostgresAnswer(last).status; s != 0 {
		status = string(s)
	}
	var kinds []byte
	for _, m := range messages {
		kinds = append(kinds, m.Kind)
	}
	text, rest, _ := bytes.Cut(messages[0].Body, []byte{0})
	statements := Words(string(text))
	switch string(kinds) {
	case "\x00":
		return login(messages[0].Body)
	case "PDS":
		if known, ok := s.statement(process, string(text)); ok && bytes.HasPrefix(rest, []byte(known.SQL+"\x00")) && status != "E" {
			return slices.Concat(postgresBytes('1', ""), known.Description, ready(status))
		}
	case "Q":
		switch {
		case len(statements) == 0:
			return append(postgresBytes('I', ""), ready(status)...)
		case len(statements) > 1:
		case statements[0][0] == "begin" && status == "I":
			return append(postgresBytes('C', "BEGIN\x00"), ready("T")...)
		case slices.Equal(statements[0], []string{"rollback"}):
			return append(postgresBytes('C', "ROLLBACK\x00"), ready("I")...)
		}
	}
	return nil
}

// isLogin reports whether a request opens a connection to PostgreSQL.
func isLogin(request []byte) bool {
	messages, ok := postgresMessages(request)
	return ok && messages[0].Kind == 0
}

// login lets a client in with no password. It declines TLS, which the recorded connections did not use.
func login(first []byte) []byte {
	const version3, sslRequest = 3 << 16, 1234<<16 | 5679
	switch binary.BigEndian.Uint32(first) {
	case sslRequest:
		return []byte("N")
	case version3:
		return slices.Concat(postgresBytes('R', "\x00\x00\x00\x00"), postgresBytes('S', "client_encoding\x00UTF8\x00"),
			postgresBytes('S', "standard_conforming_strings\x00on\x00"), ready("I"))
	}
	return nil
}

func (s *Server) statement(process int, name string) (Statement, bool) {
	if s.Prepared == nil {
		return Statement{}, false
	}
	return s.Prepared(process, name)
}
