package main

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"time"
	"unique"
	"weak"

	. "example.com/programs/program"
)

// A thing is too large for the allocator to pack with others, so it is collected by itself.
type thing struct {
	id  int
	pad [100]byte
}

// mapOrder prints the order of maps whose keys hash by value, by address and by type.
func mapOrder(ctx context.Context) {
	Repeat(ctx, func(int) {
		byName, byAddress, byType := map[string]int{}, map[*thing]int{}, map[any]int{}
		var shared sync.Map
		for i := range 20 {
			byName[fmt.Sprint(i)] = i
			byAddress[&thing{id: i}] = i
			byType[[]any{i, float64(i), new(thing)}[i%3]] = i
			shared.Store(new(thing), i)
		}
		var order []int
		for _, v := range shared.Range {
			order = append(order, v.(int))
		}
		order = slices.AppendSeq(order, maps.Values(byName))
		order = slices.AppendSeq(order, maps.Values(byAddress))
		order = slices.AppendSeq(order, maps.Values(byType))
		Assert(len(order) == 80, "saw %d entries", len(order))
		fmt.Printf("%v %p\n", order, byAddress)
	})
}

// litter allocates enough that the collector starts by itself every few calls.
func litter() { runtime.KeepAlive(make([]byte, rand.N(1<<20))) }

// pool prints which things a sync.Pool kept across collections.
func pool(ctx context.Context) {
	things := sync.Pool{New: func() any { return &thing{id: rand.N(1000)} }}
	Repeat(ctx, func(int) {
		got := make([]int, rand.N(12))
		Together(len(got), func(id int) {
			t := things.Get().(*thing)
			Assert(t.pad[0] == 0, "two goroutines hold one thing")
			t.pad[0] = 1
			dawdle()
			got[id], t.pad[0] = t.id, 0
			things.Put(t)
		})
		litter()
		fmt.Println(got)
	})
}

// finalizers prints when, and in what order, finalizers and cleanups ran.
func finalizers(ctx context.Context) {
	ran := make(chan int, 1<<16)
	Repeat(ctx, func(i int) {
		runtime.SetFinalizer(&thing{id: i}, func(t *thing) { ran <- t.id })
		runtime.AddCleanup(new(thing), func(id int) { ran <- id }, -i)
		litter()
		var order []int
		for len(ran) > 0 {
			order = append(order, <-ran)
		}
		fmt.Println(i, order)
	})
	runtime.SetFinalizer(new(thing), func(*thing) { ran <- 0 })
	runtime.GC()
	fmt.Println("last", <-ran)
}

// weakPointers prints how many weak pointers are still good.
func weakPointers(ctx context.Context) {
	kept := new(thing)
	toKept := weak.Make(kept)
	var pointers []weak.Pointer[thing]
	Repeat(ctx, func(i int) {
		pointers = append(pointers, weak.Make(&thing{id: i}))
		litter()
		pointers = slices.DeleteFunc(pointers, func(p weak.Pointer[thing]) bool { return p.Value() == nil })
		Assert(toKept.Value() == kept, "a weak pointer lost a live thing")
		fmt.Println(i, len(pointers), unique.Make(fmt.Sprint(i%7)))
	})
}

type tree struct{ left, right *tree }

func grow(depth int) *tree {
	if depth == 0 {
		return nil
	}
	return &tree{grow(depth - 1), grow(depth - 1)}
}

func (t *tree) size() int {
	if t == nil {
		return 0
	}
	return 1 + t.left.size() + t.right.size()
}

// descend makes its goroutine's stack grow, for the collector to shrink again.
func descend(depth int) int {
	var frame [64]int
	if frame[depth%64] = depth; depth == 0 {
		dawdle()
		return 0
	}
	return descend(depth-1) + frame[rand.N(64)]
}

// collector moves pointers while the collector marks, resizes stacks, and gives memory back.
func collector(ctx context.Context) {
	var forest [4][8]*tree
	Load(ctx, func(id, i int) {
		t := grow(13)
		forest[id][rand.N(8)] = t
		t.left, t.right = t.right, t.left
		Assert(t.size() == 1<<13-1, "a tree has %d nodes", t.size())
		if id == 0 && i%50 == 49 {
			debug.FreeOSMemory()
		}
		fmt.Printf("%d %p %d\n", id, t, descend(rand.N(1000)))
	})
}

// largeHeap keeps 128 MB alive and changes it here and there, while pages come and go by every
// road: the heap grows and is given back, and mappings are made, emptied and unmapped.
// On SIGUSR1 it makes a call that cannot be recorded.
func largeHeap(ctx context.Context) {
	const page = 4096
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1)
	fill := func(b []byte) []byte {
		for at := 0; at < len(b); at += page {
			b[at] = byte(1 + rand.N(255))
		}
		return b
	}
	fresh := func() []byte {
		return fill(Must(syscall.Mmap(-1, 0, 4<<20, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)))
	}
	heap, mappings := make([][]byte, 2048), [][]byte{fresh(), fresh(), fresh()}
	for i := range heap {
		heap[i] = fill(make([]byte, 16*page))
	}
	Repeat(ctx, func(i int) {
		a, b, m := rand.N(len(heap)), rand.N(len(heap)), rand.N(len(mappings))
		heap[a][rand.N(16)*page] += heap[b][0]
		heap[b] = fill(make([]byte, 16*page))
		switch {
		case len(asked) > 0:
			<-asked
			askTimeSlice()
		case i%60 == 0:
			debug.FreeOSMemory()
		case i%20 == 0:
			Check(syscall.Munmap(mappings[m]))
			mappings[m] = fresh()
		case i%10 == 0:
			Check(syscall.Madvise(mappings[m][rand.N(512)*page:][:2<<20], syscall.MADV_DONTNEED))
		}
		fmt.Println(i, heap[a][0], mappings[m][rand.N(1024)*page])
	})
}

// garbage fills objects of many sizes with one byte, and leaves them in a pool.
// It keeps some neighbours that hold another, and prints how many of those bytes are still there.
func garbage(ctx context.Context) {
	const dropped, kept = 0xa7, 0x5c
	var neighbours [][]byte
	var buffers sync.Pool
	for size := 256; size < 100_000; size += size / 2 {
		for range 4 {
			neighbours = append(neighbours, bytes.Repeat([]byte{kept}, size))
			litter := bytes.Repeat([]byte{dropped}, size)
			buffers.Put(&litter)
		}
	}
	Repeat(ctx, func(i int) {
		n := 0
		for _, b := range neighbours {
			n += bytes.Count(b, []byte{kept})
		}
		fmt.Println(i, n)
	})
	runtime.KeepAlive(&buffers)
}

// discards keeps emptying pages that it has written, which changes them without a write.
func discards(ctx context.Context) {
	const page, pages = 4096, 256
	memory := Must(syscall.Mmap(-1, 0, pages*page, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON))
	Repeat(ctx, func(i int) {
		for n := range pages {
			memory[n*page] = byte(1 + rand.N(255))
		}
		fmt.Println(i, memory[0])
		for n := range pages {
			Check(syscall.Madvise(memory[n*page:][:page], syscall.MADV_DONTNEED))
			time.Sleep(100 * time.Microsecond)
		}
	})
}
