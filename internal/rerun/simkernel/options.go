package simkernel

import (
	"cmp"
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
)

// An option is the level and the name of a socket option.
type option struct{ level, name uint64 }

func (s *socket) setOption(q *Question) {
	o, value := option{q.Args[1], q.Args[2]}, q.Input(0)
	if o == (option{unix.SOL_SOCKET, unix.SO_LINGER}) {
		s.abrupt = slices.Equal(value, words(1)) // on, for no seconds
	}
	if o.level == unix.SOL_SOCKET && (o.name == unix.SO_REUSEPORT || o.name == unix.SO_REUSEADDR && s.kind == abi.Datagrams) {
		s.reuses = s.reuses || !slices.Equal(value, int32Bytes(0))
	}
	if o == (option{unix.SOL_UDP, unix.UDP_SEGMENT}) && len(value) >= 4 {
		s.segment = new(int(binary.LittleEndian.Uint32(value)))
	}
	if o == (option{unix.SOL_IPV6, unix.IPV6_V6ONLY}) {
		s.v6Only = new(!slices.Equal(value, int32Bytes(0)))
	}
	if o.level == unix.SOL_SOCKET && len(value) == 4 {
		const largest = 208 << 10 // that Linux grants by default
		switch size := min(int(binary.LittleEndian.Uint32(value)), largest); o.name {
		case unix.SO_SNDBUF:
			s.sendBuffer = size
		case unix.SO_RCVBUF:
			s.receiveBuffer = size
		}
	}
	if !s.owner.leftLog {
		return
	}
	if s.options == nil {
		s.options = map[option][]byte{}
	}
	s.options[o] = slices.Clone(value)
}

// getOption answers getsockopt, and reports false if the answer is to be the recorded one to the very same question, or none.
func (s *socket) getOption(q *Question, r *abi.Record) bool {
	o, room := option{q.Args[1], q.Args[2]}, binary.LittleEndian.Uint32(append(slices.Clone(q.Input(0)), 0, 0, 0, 0))%1024
	value, known := s.optionValue(o, room)
	if known {
		value = value[:min(len(value), int(room))]
		r.Data = pieces(value, int32Bytes(len(value)))
		return true
	}
	if _, asked := s.owner.Answer(q.Op, q.Digest, r.Time); asked {
		return false
	}
	return s.optionOfAnother(q, r)
}

// optionValue returns an option that follows from the model, or reports false.
func (s *socket) optionValue(o option, room uint32) ([]byte, bool) {
	switch o {
	case option{unix.SOL_SOCKET, unix.SO_ERROR}:
		if s.connectAt != 0 {
			return int32Bytes(0), true
		}
		return int32Bytes(int(s.connectErr)), true
	case option{unix.SOL_SOCKET, unix.SO_TYPE}:
		return int32Bytes(s.typeOfSocket()), true
	case option{unix.SOL_SOCKET, unix.SO_DOMAIN}:
		return int32Bytes(int(s.family)), s.family != 0
	case option{unix.SOL_SOCKET, unix.SO_ACCEPTCONN}:
		if s.kind == abi.Listening {
			return int32Bytes(1), true
		}
		return int32Bytes(0), true
	case option{unix.SOL_SOCKET, unix.SO_RCVBUF}, option{unix.SOL_SOCKET, unix.SO_SNDBUF}:
		asked := s.options[o]
		if len(asked) < 4 {
			return nil, false
		}
		s.owner.approximate("the kernel", "a socket's buffer was taken to be as large as the process had asked for")
		return int32Bytes(2 * int(binary.LittleEndian.Uint32(asked))), true // Linux doubles it
	case option{unix.SOL_SOCKET, unix.SO_LINGER}, option{unix.SOL_SOCKET, unix.SO_RCVTIMEO}, option{unix.SOL_SOCKET, unix.SO_SNDTIMEO},
		option{unix.SOL_TCP, unix.TCP_INFO}: // gRPC reads these for channelz
		if s.options[o] == nil {
			return make([]byte, room), true
		}
	}
	return s.options[o], s.options[o] != nil
}

func (s *socket) typeOfSocket() int {
	switch {
	case s.otherEnd != nil:
		return int(s.socketType)
	case s.packets:
		return unix.SOCK_SEQPACKET
	case s.kind == abi.Datagrams:
		return unix.SOCK_DGRAM
	}
	return unix.SOCK_STREAM
}

// optionOfAnother answers with what the recording has, nearest in time, for that option on any descriptor of a socket like s.
func (s *socket) optionOfAnother(q *Question, r *abi.Record) bool {
	p, asked := s.owner, *q
	asked.Args[3] = 0 // the room for the value, which like that for its size is not in a digest
	nearest, ok := p.answerOnAny(&asked, 4, r.Time, func(o *baseline.Opening) bool { return o.Type == s.kind })
	if ok {
		p.approximate("the kernel", "an option of a socket was taken to be that of a recorded socket of the same kind")
		r.Result, r.Data = nearest.Result, nearest.Data
	}
	return ok
}

// answerOnAny is the recorded answer to q, nearest in time, on the descriptor of any opening that fits. For buffer, see digestOn.
func (p *process) answerOnAny(q *Question, buffer int, now int64, fits func(*baseline.Opening) bool) (abi.Record, bool) {
	var answers []abi.Record
	tried := map[int32]bool{}
	for _, o := range p.Openings {
		if !fits(o) || tried[o.FD] {
			continue
		}
		tried[o.FD] = true
		if answer, ok := p.Answer(q.Op, digestOn(o.FD, q, buffer), now); ok {
			answers = append(answers, answer)
		}
	}
	if len(answers) == 0 {
		return abi.Record{}, false
	}
	distance := func(a abi.Record) int64 { return max(a.Time-now, now-a.Time) }
	return slices.MinFunc(answers, func(a, b abi.Record) int { return cmp.Compare(distance(a), distance(b)) }), true
}
