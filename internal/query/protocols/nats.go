package protocols

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"
)

var natsRequestStart = regexp.MustCompile(`^((?i:CONNECT)[ \t]+\{|(?i:H?PUB|SUB|UNSUB)[ \t][^\r\n]*\d ?\r\n|P[IO]NG\r\n)`)

var natsMessageStart = regexp.MustCompile(`^(H?MSG \S+ \d+ [^\r\n]*\d\r\n|INFO \{)`)

func beginsNATS(b []byte) bool { return natsRequestStart.Match(b[:min(len(b), 1024)]) }

// isFromNATS reports whether a read begins with what a NATS server sends unasked.
func isFromNATS(b []byte) bool { return natsMessageStart.Match(b[:min(len(b), 1024)]) }

// nats decodes NATS's client protocol. The client library's parser is not exported.
type nats struct{ pings []*Operation }

// NextNATS returns the words of the line that b begins with, and the headers and the payload that follow it.
// Its size is 0 if b holds only part of that, and negative if b is not of this protocol.
func NextNATS(b []byte) (words []string, headers, payload []byte, size int) {
	line, rest, found := bytes.Cut(b, []byte("\r\n"))
	if b[0] < '+' || b[0] > 'z' {
		return nil, nil, nil, malformed
	}
	if !found {
		return nil, nil, nil, 0
	}
	words, size = strings.Fields(string(line)), len(line)+2
	words[0] = strings.ToUpper(words[0])
	if !strings.HasSuffix(words[0], "PUB") && !strings.HasSuffix(words[0], "MSG") {
		return words, nil, nil, size
	}
	var lengths [2]int // of all that follows, and of the headers
	for i := range min(len(words[0])-2, 2) {
		n, err := strconv.ParseUint(words[len(words)-1], 10, 31)
		if err != nil || len(words) < 3 {
			return nil, nil, nil, malformed
		}
		lengths[i], words = int(n), words[:len(words)-1]
	}
	switch {
	case lengths[1] > lengths[0]:
		return nil, nil, nil, malformed
	case len(rest) < lengths[0]+2:
		return nil, nil, nil, 0
	}
	return words, rest[:lengths[1]], rest[lengths[1]:lengths[0]], size + lengths[0] + 2
}

// PullsRecords reports whether the operation asks JetStream for a consumer's next records.
func (o *Operation) PullsRecords() bool {
	return o.Verb == "PUB" && strings.HasPrefix(o.Target, "$JS.") && strings.Contains(o.Target, ".API.CONSUMER.MSG.NEXT.")
}

// natsRecord returns the operation of a message that is published or delivered, and that in words.
func natsRecord(verb, subject string, headers, payload []byte) (*Operation, []byte) {
	o := &Operation{Protocol: NATS, Verb: verb, Target: subject, Answered: true}
	switch {
	case verb == "MSG":
		o.Record = newRecord(Published, subject, payload)
	case strings.HasPrefix(subject, "$JS."): // JetStream's requests and acknowledgements
		o.Puts = []Record{newRecord(ForServer, subject, payload)}
	default:
		o.Puts = []Record{newRecord(Published, subject, payload)}
	}
	text := append([]byte(verb+" "+subject+" "), payload...)
	headers = bytes.TrimSpace(bytes.TrimPrefix(headers, []byte("NATS/1.0")))
	if len(headers) > 0 {
		text = append(append(text, " -- "...), headers...)
	}
	return o, text
}

func (n *nats) request(b []byte, m *message) int {
	words, headers, payload, size := NextNATS(b)
	if size <= 0 {
		return size
	}
	switch o := (&Operation{Protocol: NATS, Verb: words[0], Answered: true}); o.Verb {
	case "PUB", "HPUB":
		m.asks(natsRecord("PUB", words[1], headers, payload))
	case "PING":
		o.Answered, n.pings = false, append(n.pings, o)
		fallthrough
	case "SUB", "UNSUB", "PONG":
		m.asks(o, b[:size-2])
	case "CONNECT": // credentials follow
		m.asks(o, []byte(o.Verb))
	default:
		return malformed
	}
	return size
}

func (n *nats) answer(b []byte, m *message) int {
	words, headers, payload, size := NextNATS(b)
	if size <= 0 {
		return size
	}
	switch o := (&Operation{Protocol: NATS, Verb: words[0], Answered: true}); o.Verb {
	case "MSG", "HMSG":
		m.answers(natsRecord("MSG", words[1], headers, payload))
	case "PONG":
		if len(n.pings) > 0 {
			o, n.pings = n.pings[0], n.pings[1:]
		}
		fallthrough
	case "PING", "INFO", "+OK", "-ERR":
		o.Answered, o.Failed = true, o.Verb == "-ERR"
		m.answers(o, b[:size-2])
	default:
		return malformed
	}
	return size
}
