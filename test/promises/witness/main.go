// Witness passes requests along their routes, and prints a fact for everything that it does.
//
//	witness [-heap MB] NAME IP:PORT
package main

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"log"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"time"

	"reprise.dev/promises/fact"
)

// The checker changes these from outside, behind the recording's back. One shows in the next fact,
// and the other only in memory.
var spoken, unspoken uint32

// spoke counts the facts that have been printed, for the checker to look at in a replay.
var spoke int64

// ballast makes a checkpoint take long enough to be struck.
var ballast = make([]uint32, 1<<19)

type witness struct {
	mu    sync.Mutex
	last  fact.ID
	clock fact.Clock
	state uint32
	heap  heap
	keys  sync.Map
}

func main() {
	megabytes := flag.Int("heap", 0, "keep this many megabytes, on which every fact depends")
	flag.Parse()
	address, err := netip.ParseAddrPort(flag.Arg(1))
	if err != nil {
		log.Fatal("usage: witness [-heap MB] NAME IP:PORT")
	}
	for i := range ballast {
		ballast[i] = uint32(i)
	}
	runtime.KeepAlive(&unspoken)
	runtime.KeepAlive(&spoke)
	unspoken++
	w := &witness{last: fact.ID{Name: flag.Arg(0), Life: fact.Now()}, clock: fact.Clock{}, heap: newHeap(*megabytes)}
	w.note("began", &fact.Message{})
	for via, serve := range servers {
		go func() { log.Fatal(via, ": ", serve(fact.Hop{Witness: address, Via: via}.Address(), w.handle)) }()
	}
	for range time.Tick(100 * time.Millisecond) {
		w.note("ticked", &fact.Message{})
	}
}

// note takes in a message, and prints a fact about it.
func (w *witness) note(did string, m *fact.Message) fact.Fact {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.last.N++
	w.clock.Merge(m.Clock)
	w.clock[w.last.Name] = [2]int64{w.last.Life, w.last.N}
	w.state = crc32.Update(w.state^spoken, crc32.IEEETable, fmt.Append(nil, m.ID, m.Padding, m.Failed, rand.Uint32()))
	w.state = w.heap.stir(w.state)
	ballast[w.state%1024] = w.state

	f := fact.Fact{ID: w.last, At: fact.Now(), Did: did, Message: m.ID, Clock: maps.Clone(w.clock), State: w.state, Draws: draw()}
	if err := json.NewEncoder(os.Stdout).Encode(f); err != nil {
		log.Fatal(err)
	}
	spoke++
	return f
}

func draw() [2]uint64 {
	var secret [8]byte
	cryptorand.Read(secret[:])
	return [2]uint64{rand.Uint64(), binary.LittleEndian.Uint64(secret[:])}
}

func (w *witness) handle(request *fact.Message) *fact.Message {
	got := w.note("got", request)
	answer := &fact.Message{}
	if len(request.Route) > 0 {
		hop := request.Route[0]
		onward := &fact.Message{ID: request.ID + ">", Route: request.Route[1:], Padding: request.Padding, Put: request.Put, Want: request.Want}
		onward.Clock = w.note("sent", onward).Clock
		if err := callers[hop.Via](hop.Address(), onward, answer); err != nil {
			answer = &fact.Message{ID: onward.ID, Failed: err.Error()}
			w.note("failed", answer)
		} else {
			w.note("heard", answer)
		}
	} else if request.Put != "" {
		w.keys.Store(request.Put, true)
	} else if request.Want != "" && !w.has(request.Want) {
		answer.Failed = "it lacks " + request.Want
	}
	if answer.ID = request.ID; request.Rounds > 0 {
		answer.Result = fact.Toil(request.ID, request.Rounds)
	}
	if request.Racing > 0 {
		answer.Padding = fmt.Sprint(race(request.Racing)) // every later fact depends on it
	}
	if request.Save {
		if err := os.WriteFile(request.ID, []byte(request.ID), 0o644); err != nil {
			answer.Failed = err.Error()
		}
	}
	answered := w.note("answered", answer)
	answer.Clock, got.Clock, answered.Clock = answered.Clock, nil, nil
	answer.Trail = append(append([]fact.Fact{got}, answer.Trail...), answered)
	return answer
}

// whenLacking is set by the linker, to make builds that treat a missing key in other ways.
var whenLacking string

func (w *witness) has(key string) bool {
	if _, ok := w.keys.Load(key); ok {
		return true
	}
	if whenLacking == "exit" {
		os.Exit(1)
	}
	wait, _ := time.ParseDuration(whenLacking) // the usual build does not wait
	time.Sleep(wait)
	_, ok := w.keys.Load(key)
	return ok
}

var contested [64]uint64

// race has a data race with every other call, on purpose.
func race(rounds int) uint64 {
	for i := range rounds {
		contested[i%64] = contested[(i+1)%64]*6364136223846793005 + uint64(i)
	}
	return contested[0]
}
