package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const mostPlainly = 3e9

// timePull fetches the whole window afresh each time, until it is on the disk, and beside that
// writes as many bytes plainly, or as many as there is sure to be room for.
// What it fetched is checked by the next rows.
func (b *waitBench) timePull(ctx context.Context) error {
	for range b.runs {
		if err := os.RemoveAll(b.window); err != nil {
			return err
		}
		syscall.Sync()
		began := time.Now()
		res, size, err := b.pullWindow(ctx)
		if err != nil {
			return err
		}
		syscall.Sync()
		synced := time.Since(began)
		written := min(size, mostPlainly)
		plain, err := writePlainly(b.window+".plain", int64(written))
		if err != nil {
			return err
		}
		log.Printf("pulled in %v", res.Wall)
		b.figures.add("window, MB", size/1e6)
		b.figures.add("pull, s", res.Wall.Seconds())
		b.figures.add("pull, CPU s", res.CPU.Seconds())
		b.figures.add("pull, peak MB", res.Memory/1e6)
		b.figures.add("the disk, MB/s", written/1e6/plain.Seconds())
		b.figures.add("pull / the disk", size/synced.Seconds()/(written/plain.Seconds())).AtLeast = 0.8
	}
	return nil
}

func writePlainly(path string, size int64) (time.Duration, error) {
	block := make([]byte, 4<<20)
	_, _ = rand.Read(block) // it never fails
	began := time.Now()
	f, err := os.Create(path)
	if err != nil {
		return 0, err
	}
	for ; size > 0 && err == nil; size -= int64(len(block)) {
		_, err = f.Write(block[:min(size, int64(len(block)))])
	}
	err = errors.Join(err, f.Sync(), f.Close())
	return time.Since(began), errors.Join(err, os.Remove(path))
}

// timeThinPull is timePull for an engineer whose link to all the recorders is the narrowest place.
func (b *waitBench) timeThinPull(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	link, config, err := b.overThinLink(ctx)
	if err != nil {
		return err
	}
	dir := filepath.Join(b.home, "thin")
	for range b.runs {
		var pulled struct{ Bytes float64 }
		res, err := b.ask(ctx, &pulled, "pull", "--config", config, "-o", dir, "--wait", "1m",
			"--from", b.from.Format(time.RFC3339Nano), "--to", b.to.Format(time.RFC3339Nano))
		if err != nil {
			return err
		}
		if _, err := b.ask(ctx, nil, "check", dir); err != nil {
			return err
		}
		b.figures.add(fmt.Sprintf("pull at %v Mbit/s, s", b.linkMbit), res.Wall.Seconds())
		b.figures.add("pull / the link", pulled.Bytes/link.rate/res.Wall.Seconds()).AtLeast = 0.8
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
	}
	return nil
}

// overThinLink returns a link to all the recorders that lasts until ctx ends, and a config that uses it.
func (b *waitBench) overThinLink(ctx context.Context) (link *thinLink, config string, _ error) {
	text, err := os.ReadFile(b.config())
	if err != nil {
		return nil, "", err
	}
	link = &thinLink{rate: b.linkMbit * 1e6 / 8}
	text = regexp.MustCompile(`127\.\d+\.\d+\.\d+:\d+`).ReplaceAllFunc(text, func(address []byte) []byte {
		l, failure := net.Listen("tcp", "127.0.0.1:0")
		if err = errors.Join(err, failure); failure != nil {
			return address
		}
		context.AfterFunc(ctx, func() { l.Close() })
		go link.serve(l, string(address))
		return []byte(l.Addr().String())
	})
	config = b.config() + ".thin"
	return link, config, errors.Join(err, os.WriteFile(config, text, 0o600))
}

// A thinLink carries so many bytes a second towards its callers, among all its connections.
type thinLink struct {
	rate    float64
	carried atomic.Int64

	mu   sync.Mutex
	free time.Time // when all that it has taken will have crossed
}

func (t *thinLink) serve(l net.Listener, target string) {
	for {
		caller, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer caller.Close()
			callee, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(callee, caller); callee.Close() }()
			for piece := make([]byte, 32<<10); err == nil; {
				var n int
				if n, err = callee.Read(piece); n > 0 {
					t.cross(n)
					t.carried.Add(int64(n))
					_, err = caller.Write(piece[:n])
				}
			}
		}()
	}
}

func (t *thinLink) cross(bytes int) {
	t.mu.Lock()
	if now := time.Now(); t.free.Before(now) {
		t.free = now
	}
	t.free = t.free.Add(time.Duration(float64(bytes) / t.rate * float64(time.Second)))
	arrives := t.free
	t.mu.Unlock()
	time.Sleep(time.Until(arrives))
}
