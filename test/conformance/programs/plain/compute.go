package main

import (
	"bytes"
	"compress/flate"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net"
	"net/http"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"

	. "example.com/programs/program"
)

// computes has goroutines compute side by side in many ways, with no data race, while one stops the world.
func computes(ctx context.Context) {
	works := []func() any{sortNumbers, growTree, fillMap, compress, decodeJSON, switchTypes, fault, callBack, observe}
	Repeat(ctx, func(int) {
		results := make(chan any, 4)
		Together(cap(results), func(int) { results <- works[rand.N(len(works))]() })
		fmt.Println(<-results, <-results, <-results, <-results)
	})
}

// A lockFreeSource has no state, so goroutines may share a Rand of it.
type lockFreeSource struct{}

func (lockFreeSource) Uint64() uint64 { return rand.Uint64() }

// sharesAGenerator has goroutines draw from one Rand as they compute, each at its own pace, with no data race.
func sharesAGenerator(ctx context.Context) {
	shared := rand.New(lockFreeSource{})
	Repeat(ctx, func(int) {
		var sums [4]uint64
		Together(len(sums), func(id int) {
			for range 200 >> id {
				x := shared.Uint64()
				for range 5000 << id {
					x = x*6364136223846793005 + 1442695040888963407
				}
				sums[id] += x
			}
		})
		fmt.Println(sums)
	})
}

func sortNumbers() any {
	numbers := rand.Perm(20_000)
	first := numbers[0]
	slices.Sort(numbers)
	for i, n := range numbers {
		if n != i {
			Assert(false, "%d was sorted to place %d", n, i)
		}
	}
	return first
}

type treeNode struct {
	left, right *treeNode
	label       []byte
}

func newTree(depth int) *treeNode {
	if depth == 0 {
		return nil
	}
	return &treeNode{newTree(depth - 1), newTree(depth - 1), bytes.Repeat([]byte{byte(depth)}, depth*depth)}
}

func (b *treeNode) size() int {
	if b == nil || len(b.label) != int(b.label[0])*int(b.label[0]) {
		return 0
	}
	return 1 + b.left.size() + b.right.size()
}

func growTree() any {
	tree := newTree(13)
	Assert(tree.size() == 1<<13-1, "the tree has %d sound nodes", tree.size())
	return fmt.Sprintf("%p", tree)
}

func fillMap() any {
	m := map[string][]int{}
	for i := range 10_000 {
		m[strconv.Itoa(i%3000)] = append(m[strconv.Itoa(i%3000)], i)
	}
	Assert(len(m) == 3000 && len(m["7"]) == 4, "the map has %d keys", len(m))
	for key := range m {
		return key
	}
	return nil
}

func compress() any {
	var packed bytes.Buffer
	text := bytes.Repeat(Noise(500), 100)
	w := Must(flate.NewWriter(&packed, flate.BestSpeed))
	Must(w.Write(text))
	Check(w.Close())
	Assert(bytes.Equal(Must(io.ReadAll(flate.NewReader(&packed))), text), "compression changed the text")
	return sha256.Sum256(text)[0]
}

func decodeJSON() any {
	var rows []map[string]any
	Check(json.Unmarshal(fmt.Appendf(nil, "[%s{}]", bytes.Repeat([]byte(`{"a":[1,"b"]},`), 1000)), &rows))
	Assert(len(rows) == 1001, "decoded %d rows", len(rows))
	return fmt.Sprintf("%p", rows[500])
}

// switchTypes keeps meeting types that the runtime has made no itab for.
func switchTypes() any {
	matched := 0
	for range 20 {
		name := reflect.StructField{Name: "F" + strconv.Itoa(rand.N(1000)), Type: reflect.TypeFor[int]()}
		embedded := reflect.StructField{Name: "Kind", Type: reflect.TypeFor[reflect.Kind](), Anonymous: true}
		values := []any{reflect.Zero(reflect.StructOf([]reflect.StructField{embedded, name})).Interface(), io.EOF, 1}
		for i := range 3000 {
			switch values[i%3].(type) {
			case fmt.Stringer, error:
				matched++
			}
		}
	}
	Assert(matched == 40_000, "%d values matched", matched)
	return matched
}

// fault ends a long computation with a nil pointer, a nil function or a bad index.
func fault() (recovered any) {
	defer func() {
		recovered = recover()
		runtime.KeepAlive(churn(100_000)) // so that it returns to the runtime from a stretch
		Assert(recovered != nil, "there was no panic")
	}()
	var tree *treeNode
	var function func()
	switch churn(100_000+rand.N(100)) >> 40 % 3 {
	case 0:
		return tree.left
	case 1:
		function()
	}
	return []int{}[churn(1)]
}

// callBack has the runtime call code that computes: finalizers, cleanups, a coroutine, and the deferred calls of Goexit.
func callBack() any {
	work := func() { runtime.KeepAlive(churn(20_000)) }
	runtime.SetFinalizer(new(treeNode), func(*treeNode) { work() })
	runtime.AddCleanup(new(treeNode), func(int) { work() }, 0)
	Together(1, func(int) {
		for range 2 {
			defer work()
		}
		runtime.Goexit()
	})
	next, stop := iter.Pull(func(func(int) bool) { work() })
	defer stop()
	_, more := next()
	return more
}

// observe looks at the other goroutines while they compute.
func observe() any {
	var stats runtime.MemStats
	runtime.KeepAlive(churn(100_000))
	runtime.ReadMemStats(&stats)
	return fmt.Sprint(stats.Mallocs, ":", runtime.Stack(make([]byte, 1<<16), true))
}

var (
	priced    atomic.Int64
	unguarded uint64
)

// price takes some milliseconds.
//
//go:noinline
func price(order int64) (total uint64) {
	for step := range 2000 {
		total += priceStep(order, step)
	}
	return total
}

//go:noinline
func priceStep(order int64, step int) uint64 { return churn(2000) + uint64(order) + uint64(step) }

// computingServer has handlers that compute, and no data race.
func computingServer(ctx context.Context) {
	serve(ctx, Listen(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		order := priced.Add(1)
		fmt.Fprint(w, "quote for ", string(Must(io.ReadAll(r.Body))), ": ", price(order))
		fmt.Println("priced", order)
	}))
}

// racingServer has a data race in every twentieth request. That ends only once a goroutine has seen another run at the
// very same time, which no replay can repeat.
func racingServer(ctx context.Context) {
	serve(ctx, Listen(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		order, laps := priced.Add(1), uint64(0)
		if order%20 == 0 {
			laps = raceUntilSeen()
		}
		fmt.Fprint(w, "quote for ", string(Must(io.ReadAll(r.Body))), ": ", price(order)+laps)
		fmt.Println("priced", order)
	}))
}

//go:noinline
func peek() uint64 { return unguarded }

func raceUntilSeen() (laps uint64) {
	var seen atomic.Bool
	Together(2, func(id int) {
		for !seen.Load() {
			for range 1_000_000 {
				if id == 0 {
					unguarded++
					continue
				}
				laps++
				if first := peek(); peek() != first {
					seen.Store(true)
					break
				}
			}
		}
	})
	return laps
}

// quotingClient makes at least forty calls, however slow the machine is.
func quotingClient(ctx context.Context) {
	Together(4, func(id int) {
		for i := 0; i < 10 || ctx.Err() == nil; i++ {
			name := fmt.Sprintf("parcel-%d-%d;", id, i)
			fmt.Printf("%s\n", body(http.Post("http://"+Address(), "text/plain", bytes.NewReader([]byte(name)))))
		}
	})
}

// servedRace calls its own handlers, which have a data race as they compute.
func servedRace(ctx context.Context) {
	l := Must(net.Listen("tcp", "127.0.0.1:0"))
	go serve(context.WithoutCancel(ctx), l, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for step := range 2000 {
			unguarded = unguarded*31 + priceStep(0, step)
		}
		fmt.Fprint(w, unguarded)
	}))
	Together(3, func(int) {
		for ctx.Err() == nil {
			body(http.Get("http://" + l.Addr().String()))
		}
	})
}

// computesAlone has no other goroutine that could wait for the thread.
func computesAlone(context.Context) {
	runtime.Gosched() // the runtime's own goroutines have their first turns
	for order := range int64(20) {
		runtime.KeepAlive(price(order))
	}
}
