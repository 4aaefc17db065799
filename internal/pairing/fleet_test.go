package pairing

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"reprise.dev/reprise/internal/parallel"
	"reprise.dev/reprise/internal/shim/abi"
)

var (
	inventedProcesses = flag.Int("processes", 2400, "the size of the invented fleet")
	inventedSeconds   = flag.Int64("seconds", 3, "how much of its time is paired; each takes 250 MB at full size")
	inventedDials     = flag.Int("dials", 0, "of 75 messages, how many also have a call on a connection of its own, as after a cut; the profile has seen 4")
)

// An inventedProcess has the production profile's mix of messages, at 75 a second. Only the events that pairing heeds are made.
type inventedProcess struct {
	id           uint64
	skew, begins int64 // its log begins with a checkpoint then
	seq, tags    uint64
	stamp        int64
	sockets      []*inventedSocket
	toProxy      []*inventedSocket
	fromProxy    []*inventedSocket
	toStore      []*inventedSocket
	untagged     []*inventedSocket
	peers        []*inventedProcess
	records      []abi.Record
}

type inventedSocket struct {
	abi.Descriptor
	owner         *inventedProcess
	other         *inventedSocket
	local, remote netip.AddrPort
}

func (p *inventedProcess) do(now int64, r abi.Record) abi.Record {
	if p.records == nil && now >= p.begins {
		var listed []byte
		for _, s := range p.sockets {
			data := make([]byte, abi.MaxDescriptor)
			listed = append(listed, data[:abi.PutDescriptor(data, &s.Descriptor, rawAddress(s.local), rawAddress(s.remote))]...)
		}
		p.records = []abi.Record{}
		p.do(now, abi.Record{Kind: abi.Checkpoint, Stream: 1, Offset: abi.StampsFollowReadings, Data: listed})
	}
	p.seq, p.stamp = p.seq+1, max(p.stamp, now+p.skew, r.Time+1)
	r.Seq, r.Time, r.Mono = p.seq, p.stamp, now
	if p.records != nil {
		p.records = append(p.records, r)
	}
	return r
}

func rawAddress(a netip.AddrPort) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{familyInet, 0}, a.Port()), a.Addr().AsSlice()...)
}

func (s *inventedSocket) write(now int64, payload []byte) {
	s.owner.do(now, abi.Record{Kind: abi.Write, Op: sysWrite, FD: s.FD, Conn: s.Conn, Result: int64(len(payload)), Digest: abi.Checksum(payload)})
	s.Sent += uint64(len(payload))
}

func (s *inventedSocket) read(now int64, payload []byte) {
	data := append(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), payload...)
	s.owner.do(now, abi.Record{Kind: abi.Read, Op: sysRead, Flags: abi.Kept, FD: s.FD, Conn: s.Conn, Result: int64(len(payload)), Data: data})
	s.Received += uint64(len(payload))
}

// dial makes a connection from one address to another, whose server sees a third. It carries a few calls, and is closed.
func dial(now int64, dice *rand.Rand, client, server *inventedProcess, from, to, seen netip.AddrPort) {
	const fd = 5
	call := func(s *inventedSocket, op abi.Op, result int64, address netip.AddrPort) {
		raw := rawAddress(address)
		data := append(binary.LittleEndian.AppendUint32(nil, uint32(len(raw))), raw...)
		s.owner.do(now, abi.Record{Kind: abi.Syscall, Op: op, FD: fd, Conn: s.Conn, Result: result, Data: data})
	}
	c := &inventedSocket{Descriptor: abi.Descriptor{FD: fd, Conn: dice.Uint64() | 1}, owner: client}
	s := &inventedSocket{Descriptor: abi.Descriptor{FD: fd, Conn: dice.Uint64() | 1}, owner: server}
	call(c, sysConnect, 0, to)
	call(c, sysGetsockname, 0, from)
	call(s, sysAccept4, fd, seen)
	for i := range 6 {
		payload, ends := binary.LittleEndian.AppendUint64(make([]byte, 30+dice.IntN(100)), dice.Uint64()), [2]*inventedSocket{c, s}
		ends[i%2].write(now, payload)
		ends[1-i%2].read(now, payload[8:])
	}
	call(c, sysClose, 0, to)
	call(s, sysClose, 0, seen)
}

func inventFleet(n int, seconds int64) []*inventedProcess {
	const from, age = 1000 * second, 600 // how many seconds its connections have been open
	dice, all := rand.New(rand.NewPCG(1, 0)), make([]*inventedProcess, n)
	skews := map[int]int64{}
	for i := range all {
		if i%5 == 0 {
			skews[i/5] = dice.Int64N(2000)
		}
		all[i] = &inventedProcess{id: dice.Uint64() | 1, skew: skews[i/5], begins: from + dice.Int64N(second), seq: 1000}
	}
	address := func(host, port int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(host >> 8), byte(host), 1}), uint16(port))
	}
	open := func(p *inventedProcess, local, remote netip.AddrPort, traits abi.Descriptor) *inventedSocket {
		s := &inventedSocket{Descriptor: traits, owner: p, local: local, remote: remote}
		s.FD, s.Type, s.Conn, s.Traits = int32(10+len(p.sockets)), abi.Stream, dice.Uint64()|1, s.Traits|abi.IsCounted
		s.Sent, s.Received = dice.Uint64N(age*2000), dice.Uint64N(age*2000)
		p.sockets = append(p.sockets, s)
		return s
	}
	dialled := abi.Descriptor{Traits: abi.IsDialled}
	for i, p := range all {
		for range 65 {
			p.peers = append(p.peers, all[(i+1+dice.IntN(n-1))%n])
		}
		for j := range 8 {
			p.toProxy = append(p.toProxy, open(p, address(i, 20000+j), address(60000, 80), dialled))
			p.fromProxy = append(p.fromProxy, open(p, address(i, 80), address(60000, 1024+dice.IntN(60000)), abi.Descriptor{}))
			p.toStore = append(p.toStore, open(p, address(i, 21000+j), address(60001, 5432), dialled))
			server := (i + 1 + dice.IntN(n-1)) % n
			c, s := open(p, address(i, 22000+j), address(server, 81), dialled), open(all[server], address(server, 81), address(i, 22000+j), abi.Descriptor{})
			c.other, s.other, s.Sent, s.Received = s, c, c.Received, c.Sent
			p.untagged, s.owner.untagged = append(p.untagged, c), append(s.owner.untagged, s)
		}
	}
	const flight = 64 // messages
	var arriving []func(now int64)
	pick := func(sockets []*inventedSocket) *inventedSocket { return sockets[dice.IntN(len(sockets))] }
	for i := range int64(n) * 75 * seconds {
		now, p := from+i*second/(int64(n)*75), all[dice.IntN(n)]
		payload := binary.LittleEndian.AppendUint64(make([]byte, 100+dice.IntN(300)), dice.Uint64())
		switch to, choice := p.peers[dice.IntN(len(p.peers))], dice.IntN(100); {
		case choice < 50:
			sent := p.do(now, abi.Record{Kind: abi.Write, Op: sysWrite, Flags: abi.Tagged, FD: 9, Conn: p.id ^ to.id, Peer: to.id, Result: 2})
			arriving = append(arriving, func(now int64) {
				to.do(now, abi.Record{Kind: abi.Read, Flags: abi.Tagged, FD: 9, Conn: sent.Conn, Peer: p.id, Sent: sent.Seq, Result: 2, Time: sent.Time})
			})
		case choice < 85:
			p.tags++
			out, in := pick(p.toProxy), pick(to.fromProxy)
			sent := p.do(now, abi.Record{Kind: abi.Send, Op: abi.OpSend, Flags: abi.Headed, FD: out.FD, Conn: out.Conn, Sent: p.tags, Stream: p.tags << 32})
			out.write(now, payload)
			arriving = append(arriving, func(now int64) {
				in.read(now, payload[8:])
				to.do(now, abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, Flags: abi.Headed, FD: in.FD, Conn: in.Conn, Peer: p.id, Sent: sent.Sent, Stream: sent.Stream, Time: sent.Time})
			})
		default:
			s := pick(p.untagged)
			s.write(now, payload)
			arriving = append(arriving, func(now int64) { s.other.read(now, payload) })
		}
		if *inventedDials > 0 && dice.IntN(75) < *inventedDials { // through a proxy
			from := netip.AddrPortFrom(p.toProxy[0].local.Addr(), uint16(30000+dice.IntN(30000)))
			dial(now, dice, p, p.peers[0], from, address(60000, 80), address(60000, 1024+dice.IntN(60000)))
		}
		if s := pick(p.toStore); dice.IntN(2) == 0 {
			s.write(now, payload[4:])
			s.read(now, payload[50:])
		}
		if len(arriving) > flight {
			arriving[0](now)
			arriving = arriving[1:]
		}
	}
	return slices.DeleteFunc(all, func(p *inventedProcess) bool { return p.records == nil })
}

// BenchmarkPairingApart shows what a slice costs the task that pairs it, apart from its holders. The window lacks one host.
func BenchmarkPairingApart(b *testing.B) {
	fleet := inventFleet(*inventedProcesses, *inventedSeconds)
	start := Start{1002 * second, 1001 * second, 1001 * second}
	var logs []Log
	var beginnings []Beginning
	var held []int
	for i, p := range fleet[5:] {
		logs = append(logs, Log{
			Process: p.id, Host: fmt.Sprint(i / 5), Own: Events{After: 1 << 62},
			Absent: func(peer uint64, _ int64) bool { return peer == fleet[0].id },
			Records: func(yield func(*abi.Record) bool) {
				for i := 0; i < len(p.records) && yield(&p.records[i]); i++ {
				}
			},
		})
		beginnings = append(beginnings, Beginning{p.id, p.records[0].Seq, p.records[0].Time})
		if i%5 == 0 {
			held = append(held, 0)
		}
		held[len(held)-1]++
	}
	for b.Loop() {
		holders := make([]*Holder, len(held))
		var mu sync.Mutex
		var asking, holding time.Duration
		var rounds, bytes int
		began := time.Now()
		_, err := FindApart(logs, held, start, 2000*second, true, func(encoded []byte, questions [][]byte) (_ [][]byte, err error) {
			defer func(began time.Time) { asking, rounds = asking+time.Since(began), rounds+1 }(time.Now())
			var common *Common
			if encoded != nil {
				common, err = ParseCommon(encoded)
			}
			answers := make([][]byte, len(questions))
			parallel.For(len(questions), func(i int) {
				began := time.Now()
				if questions[i] == nil {
					return
				} else if holders[i] == nil {
					holders[i] = Hold(logs[5*i:][:held[i]], beginnings, start)
				}
				answers[i], _ = holders[i].Answer(questions[i], common) // FindApart refuses an empty one
				mu.Lock()
				defer mu.Unlock()
				holding, bytes = holding+time.Since(began), bytes+len(questions[i])+len(answers[i])
			})
			return answers, err
		})
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric((time.Since(began) - asking).Seconds(), "pairer-s")
		b.ReportMetric(holding.Seconds(), "holders-s")
		b.ReportMetric(float64(rounds), "rounds")
		b.ReportMetric(float64(bytes)/float64(int64(len(fleet))*75**inventedSeconds), "B/message")
	}
}
