package simkernel

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise.dev/reprise/internal/rerun/baseline"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window/windowtest"
)

// Some requests come on one kept connection. In the rerun they come in another order, each in another's place, and with another reading of the clock.
func TestADelayAndRandomNumbersGoToTheRequestWithTheirBytes(t *testing.T) {
	const requests, conn, peer, method, clock = 6, 77, 9, "POST /buy", 1_800_000_000_000_000
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		recordOf := func(place int) abi.Record {
			at := int64(place+1) * 100 * ms
			return abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, FD: 5, Conn: conn, Peer: peer, Stream: uint64(place+1) << 32, Time: at, Mono: at, Wall: clock, Data: []byte(method)}
		}
		// The id is in the head, or only in the body.
		bytesOf := func(id int, r *abi.Record) (head, wire []byte) {
			text := fmt.Sprintf(`{"id":"SHP-%d","at":%d}`, id, (r.Mono+r.Wall)/1000)
			if seed%2 == 0 {
				return []byte(text), nil
			}
			return []byte(method), []byte(method + " HTTP/1.1\r\nHost: a\r\n\r\n" + text)
		}
		life := lifeOf("server", "h")
		life.Contents = map[uint64]baseline.Content{}
		var recorded baseline.Contents
		for id := range requests {
			r, seq := recordOf(id), uint64(id+1)
			head, wire := bytesOf(id, &r)
			recorded.Pass(&abi.Record{Kind: abi.Read, FD: r.FD}, wire)
			life.Contents[seq] = recorded.Of(&r, head)
			recorded.Pass(&r, head)
			life.Deliveries = append(life.Deliveries, baseline.Delivery{Place: baseline.PlaceOf(&r, nil), Seq: seq, Peer: peer, Time: r.Time, Method: crc32.ChecksumIEEE(r.Data), Origin: int64(seq)})
		}
		w, ps := changed(life)
		if seed >= 100 { // a story alone
			w.Scope = Scope{}
		}
		p, late := ps[0], rng.IntN(requests)
		p.leftLog, p.delays = true, []Delay{{Record: abi.Record{Kind: abi.Deliver, Seq: uint64(late + 1)}, By: time.Second}}
		for place, id := range append(rng.Perm(requests), 0) { // the last is a retry
			r := recordOf(place)
			head, wire := bytesOf(id, &r)
			q := &Question{Record: r, Inputs: [][]byte{r.Data, head}}
			p.actor.(*scripted).question = q
			p.noteContent(q, &abi.Record{Kind: abi.Read, FD: r.FD}, wire)
			held, isRetry := r, place == requests
			if isDelayed := p.delayAgain(q, &held); isDelayed != (id == late && !isRetry) {
				t.Fatalf("seed %d: request %d is delayed: %v; the change delays %d", seed, id, isDelayed, late)
			}
			if p.answer(q, &r); (r.Result == int64(id+1)) == isRetry || isRetry && r.Result > 0 {
				t.Fatalf("seed %d: request %d in place %d gets the numbers of %d", seed, id, place, r.Result-1)
			}
			p.noteContent(q, &r, nil)
		}
	}
}

// The recording has two computations of 20 slices, and many of 4.
func TestComputingThatTheRecordingLacksIsAGuess(t *testing.T) {
	for name, c := range map[string]struct {
		slices  []int // of the rerun's
		isGuess bool
	}{
		"as recorded, and many short ones": {[]int{20, 3, 3, 3, 3, 3, 3, 20}, false},
		"both in a row":                    {[]int{40}, false},
		"a longer one":                     {[]int{60}, true},
		"a shorter one besides":            {[]int{20, 15, 20}, true},
	} {
		b := windowtest.New(t)
		pricer := b.Start("pricer", 1)
		change := pricer.Add(abi.Record{Kind: abi.Clock, Op: abi.OpClock})
		for _, n := range append(slices.Repeat([]int{4}, 30), 20, 20) {
			for range n {
				b.Now += baseline.SliceTime
				pricer.Add(abi.Record{Kind: abi.Poll, Op: abi.OpPreempt, Checks: baseline.UsualChecks})
			}
			pricer.Add(abi.Record{Kind: abi.Poll, Op: abi.OpWait})
		}
		_, ps := studied(t, b, change)
		p := ps[0]
		for _, n := range c.slices {
			for range n {
				p.noteComputing(&Question{Record: abi.Record{Op: abi.OpPreempt, Checks: p.Tempo.SliceChecks()}}, &abi.Record{Time: b.Now})
			}
			p.noteComputing(&Question{Record: abi.Record{Op: abi.OpWait}}, new(abi.Record))
		}
		if got := len(p.guesses()) > 0; got != c.isGuess {
			t.Errorf("%s: it is a guess: %v", name, got)
		}
	}
}

// The recording has two writes, and the change delays the first one's read. Another comes, late, in that one's place or in none.
func TestADelayOfPlainBytesGoesToTheWriteThatHasThem(t *testing.T) {
	for _, c := range []struct {
		bytes                      string
		isPlaced, does, isDoubtful bool
	}{{"first", true, true, false}, {"first", false, true, false}, {"second", true, false, false}, {"new", true, true, true}, {"new", false, false, false}} {
		accepted := opening(5, abi.Stream)
		reader, sender := lifeOf("reader", "h", accepted), lifeOf("sender", "h")
		if sender.Process.ID = 9; c.isPlaced {
			accepted.Begun = []uint64{12}
		}
		_, ps := changed(reader, sender)
		sender.Writes = map[uint64]*baseline.Write{
			1: {To: accepted, ReadAt: 10 * ms, Digest: sender.Process.Checksum([]byte("first"))},
			2: {To: accepted, ReadAt: 20 * ms, Digest: sender.Process.Checksum([]byte("second"))},
		}
		s := ps[0].world.network.sockets[accepted]
		s.inbox = []*frame{{process: 9, bytes: []byte(c.bytes)}}
		if does, isDoubtful := s.brings(&abi.Record{Seq: 12, FD: 5, Peer: 9, Sent: 1, Time: 10 * ms}, 30*ms); does != c.does || does && isDoubtful != c.isDoubtful {
			t.Errorf("%+v: it is delayed: %v; that is doubtful: %v", c, does, isDoubtful)
		}
	}
}
