package rpc

import (
	"io"
	"reflect"
	"sync/atomic"
)

// A multiplexer's channel may embed the socket that it shares with others. Each channel numbers its exchanges from 1,
// so messages that were named by that socket would be linked to those of other channels.
//
// Invariant: at most one Socket at a time numbers the exchanges of a connection. Once two have tried, none does,
// and its reads and writes are its messages, as with any other protocol.

// carriers is the state of one connection: the turn of its latest Socket, above these bits. Package net keeps it.
type carriers struct{ word *atomic.Uint32 }

const (
	carried     = 1 << iota // that Socket has not been released
	undecided               // it is HTTP/1's, and has begun no exchange, so HTTP/2 may take over
	multiplexed             // for good
	oneTurn
)

// takeTurn makes s the connection's carrier, and reports false if it has another.
func (s *Socket) takeTurn() bool {
	kept, ok := s.raw.(interface{ RepriseCarriers() *atomic.Uint32 })
	if !ok {
		return true
	}
	s.carriers = carriers{kept.RepriseCarriers()}
	for {
		was := s.carriers.word.Load()
		if was&multiplexed != 0 || was&(carried|undecided) == carried {
			s.giveUp()
			return false
		}
		s.turn, s.tookOver = was/oneTurn+1, was&carried != 0
		if s.carriers.word.CompareAndSwap(was, s.turn*oneTurn|carried) {
			return true
		}
	}
}

// ForHTTP1 returns s, and lets HTTP/2 take its place until its first exchange.
func (s *Socket) ForHTTP1() *Socket {
	if s == nil {
		return nil
	}
	if s.tookOver {
		s.giveUp()
		return nil
	}
	s.carriers.change(s.turn, carried, carried|undecided)
	return s
}

// mayNumber is asked as each exchange begins.
func (s *Socket) mayNumber() bool {
	if s.carriers.word == nil {
		return true
	}
	s.carriers.change(s.turn, carried|undecided, carried)
	now := s.carriers.word.Load()
	if now&multiplexed == 0 && now/oneTurn != s.turn {
		s.giveUp()
		return false
	}
	return now&multiplexed == 0
}

func (s *Socket) giveUp() {
	s.carriers.word.Or(multiplexed)
	s.mark(false)
}

// change alters the bits, if the turn and the bits are still as given.
func (c carriers) change(turn, from, to uint32) {
	if c.word != nil && c.word.Load() == turn*oneTurn|from {
		c.word.CompareAndSwap(turn*oneTurn|from, turn*oneTurn|to)
	}
}

func (c carriers) areSeveral() bool { return c.word != nil && c.word.Load()&multiplexed != 0 }

// isChannel reports whether a wrapper of some connection points to a session: a struct that has the same connection, and a table of channels.
// That finds most multiplexers before their first exchange. It follows none of the session's pointers, which may be changing.
func isChannel(wrapper, conn reflect.Value) bool {
	for i := range wrapper.NumField() {
		field := wrapper.Field(i)
		if field.Kind() != reflect.Pointer || field.Elem().Kind() != reflect.Struct {
			continue
		}
		session, hasTable, hasConn := field.Elem(), false, false
		for j := range session.NumField() {
			hasTable = hasTable || listsChannels(session.Field(j).Type(), wrapper.Type())
		}
		for j := 0; hasTable && j < session.NumField(); j++ {
			f := session.Field(j)
			hasConn = hasConn || f.Type().Implements(reflect.TypeFor[io.ReadWriter]()) && addressIn(f) != 0 && addressIn(f) == addressIn(conn)
		}
		if hasConn {
			return true
		}
	}
	return false
}

// listsChannels reports whether a table is of such wrappers, or of places to deliver bytes, by a number that each wrapper has.
// It asks for much: a plain connection that is taken for a channel loses its methods, while a channel that is missed is found by takeTurn.
func listsChannels(table, wrapper reflect.Type) bool {
	if table.Kind() != reflect.Map && table.Kind() != reflect.Slice {
		return false
	}
	entry := table.Elem()
	if entry.Kind() == reflect.Pointer && entry.Elem() == wrapper {
		return true
	}
	if table.Kind() != reflect.Map || table.Key().Kind() < reflect.Int || table.Key().Kind() > reflect.Uint64 {
		return false
	}
	takesBytes := entry.Implements(reflect.TypeFor[io.Writer]()) || entry.Kind() == reflect.Chan && entry.Elem() == reflect.TypeFor[[]byte]()
	for i := 0; takesBytes && i < wrapper.NumField(); i++ {
		if wrapper.Field(i).Type == table.Key() {
			return true
		}
	}
	return false
}

// addressIn returns the pointer that a value is or holds, or 0.
func addressIn(v reflect.Value) uintptr {
	if v.Kind() == reflect.Interface {
		v = v.Elem()
	}
	if v.Kind() != reflect.Pointer {
		return 0
	}
	return v.Pointer()
}
