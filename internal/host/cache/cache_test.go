package cache_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/cache"
	"reprise.dev/reprise/internal/hostid"
	"reprise.dev/reprise/internal/must"
	"reprise.dev/reprise/internal/query/cachescan"
	"reprise.dev/reprise/internal/seal"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/store/caches"
	"reprise.dev/reprise/internal/store/client"
	"reprise.dev/reprise/internal/store/recorder/recordertest"
)

// The test binary is also the scanner.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "scan" {
		if err := cachescan.Serve(os.Stdin, os.Stdout); err != nil {
			panic(err)
		}
		return
	}
	m.Run()
}

const minute = 60_000_000 // µs

// A host is a cache that is served through real recorders, and one process whose runs are a minute and ten events apart.
type host struct {
	*cache.Cache
	t       *testing.T
	fleet   *recordertest.Fleet
	reader  *caches.Fleet
	process format.Process
	runs    []format.Run
	now     atomic.Int64
	stop    func()
}

func newHost(t *testing.T, size int64) *host {
	t.Parallel()
	h := &host{t: t, fleet: recordertest.Start(t, "us"), process: format.Process{ID: 7, Host: "h", Cluster: "us"}}
	h.reader = caches.New(h.fleet.Dial(config.RoleClient))
	h.reader.Timeout = 5 * time.Minute
	h.start(cache.Options{
		Dir: t.TempDir(), Host: "h", Cluster: must.Get(client.DialAgent(h.fleet.Config, "h", "us")).Cluster("us"),
		Size: size, KeepFor: time.Hour, Now: h.now.Load, Scanner: []string{os.Args[0], "scan"},
	})
	return h
}

func (h *host) start(o cache.Options) {
	c := cache.New(o)
	ctx, cancel := context.WithCancel(h.t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { c.Serve(ctx) })
	h.Cache = c
	h.stop = func() {
		cancel()
		serving.Wait()
	}
	h.t.Cleanup(h.stop)
	h.awaitTunnel()
}

func (h *host) awaitTunnel() {
	must.Eventually(h.t, "a tunnel", func() error {
		_, err := h.reader.Frames(h.t.Context(), &h.process, nil)
		return err
	})
}

// add caches a run whose first events are some records.
func (h *host) add(records ...abi.Record) {
	n := len(h.runs) + 1
	run := format.Run{First: uint64(10 * n), Last: uint64(10*n + 9), From: int64(n) * minute, To: int64(n) * minute}
	frame := format.Frame{Process: h.process.ID, First: run.First, Last: run.Last}
	for i, r := range records {
		r.Seq, r.Time, r.Conn, r.Flags = run.First+uint64(i), run.From, 1, r.Flags|abi.AtMessages
		frame.Add(&r)
	}
	run.Frame = h.Add(&frame, run.From, run.To)
	h.runs = append(h.runs, run)
}

func piece(b []byte) []byte {
	data := make([]byte, abi.PieceOverhead+len(b))
	abi.PutPiece(data, b)
	return data
}

func read(payload string) abi.Record { return abi.Record{Kind: abi.Read, Data: piece([]byte(payload))} }

func noise(size int) abi.Record {
	return read(string(must.Get(io.ReadAll(io.LimitReader(rand.Reader, int64(size))))))
}

// held returns, for each run, a y if a reader gets its frame, or else a dash.
func (h *host) held() (held string) {
	for i, chunk := range must.Get(h.reader.Frames(h.t.Context(), &h.process, h.runs)) {
		if chunk == nil {
			held += "-"
			continue
		}
		must.Do(h.t, new(format.Frame).ParseOf(chunk, h.process.ID, h.runs[i].First, h.runs[i].Last))
		held += "y"
	}
	return held
}

func (h *host) wantHeld(want string) {
	h.t.Helper()
	if got := h.held(); got != want {
		h.t.Errorf("it holds %s, and should hold %s", got, want)
	}
}

func (h *host) wantSearch(text string, hits []uint64, scanned ...caches.Range) {
	h.t.Helper()
	var got []uint64
	dead := hostid.ID{Cluster: "us", Name: "dead"}
	q := caches.Query{Text: text, To: 1000 * minute, Hosts: []hostid.ID{dead, h.process.HostID()}}
	coverage := must.Get(h.reader.Search(h.t.Context(), q, func(hit caches.Hit) { got = append(got, hit.Seq) }))
	slices.Sort(got)
	if diff := cmp.Diff(hits, slices.Compact(got)) + cmp.Diff(caches.Ranges(scanned), coverage.Scanned[h.process.ID]); diff != "" {
		h.t.Errorf("%s: %s", text, diff)
	}
	if len(coverage.Failed) != 1 || coverage.Failed[dead] == "" {
		h.t.Errorf("these failed: %v", coverage.Failed)
	}
}

func events(first, last uint64) caches.Range { return caches.Range{First: first, Last: last} }

func TestASearchSeesThroughEncodingsAndAcrossFrames(t *testing.T) {
	h := newHost(t, 1<<30)
	var zipped bytes.Buffer
	z := gzip.NewWriter(&zipped)
	must.Get(fmt.Fprintf(z, "%0200d order-42 %0200d", 0, 0))
	must.Do(t, z.Close())
	h.add(read("nothing"), read("plain order-42"), read("cut ord"))
	h.add()
	h.add(read("er-42 "), read(base64.StdEncoding.EncodeToString([]byte("this is order-42, in base64"))))
	h.add(abi.Record{Kind: abi.Deliver, Data: []byte("POST /")}, abi.Record{Kind: abi.Part, Offset: 40, Result: int64(abi.Gzip), Data: piece(zipped.Bytes()[:20])})
	h.add(abi.Record{Kind: abi.Part, Offset: 40, Result: int64(abi.Gzip), Data: piece(zipped.Bytes()[20:])})
	h.wantSearch("order-42", []uint64{11, 30, 31, 40}, events(10, 59))

	h.add(abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, Data: []byte("/a.B/C"), Body: []byte{8, 77}})
	h.wantSearch("77", nil, events(10, 59)) // only a replay knows that this is a number
	h.add(abi.Record{Kind: abi.Deliver, Op: abi.OpDeliver, Data: []byte("/a.B/C"), Body: binary.AppendUvarint([]byte{8}, 4815162342)})
	h.wantSearch("4815162342", []uint64{70}, events(10, 79))
}

func TestDamageCostsOnlyTheFramesThatItTouches(t *testing.T) {
	h := newHost(t, 1<<30)
	for range 5 {
		h.add(read("order-42"))
	}
	h.wantHeld("yyyyy")
	change := func(pattern string, change func([]byte) []byte) {
		path := must.Get(filepath.Glob(filepath.Join(h.Dir, pattern)))[0]
		must.Do(t, os.WriteFile(path, change(must.Get(os.ReadFile(path))), 0o600))
	}
	change("*.index", func(b []byte) []byte { b[3] ^= 1; return b })
	change("*.frames", func(b []byte) []byte { b[len(b)/2] ^= 1; return b })
	h.wantHeld("-y-yy")
	h.wantSearch("order-42", []uint64{20, 40, 50}, events(20, 28), events(40, 59))

	change("*.index", func(b []byte) []byte { return b[:len(b)-1] })
	change("*.frames", func(b []byte) []byte { return b[:len(b)-1] })
	h.add(read("order-42"))
	h.wantHeld("-y-y-y")

	must.Do(t, os.RemoveAll(h.Dir))
	h.add(read("order-42"))
	h.wantHeld("------y")
	h.wantSearch("order-42", []uint64{70}, events(70, 79))
}

func TestNoFlippedBitOfAFramePasses(t *testing.T) {
	h := newHost(t, 1<<30)
	h.add(read("order-42"))
	h.wantHeld("y")
	path := must.Get(filepath.Glob(filepath.Join(h.Dir, "*.frames")))[0]
	frame := must.Get(os.ReadFile(path))
	key := must.Get(h.fleet.Dial(config.RoleClient).Cluster("us").FrameKey("h", frame))
	must.Get(client.DecryptFrame(key, frame))
	for bit := range 8 * len(frame) {
		frame[bit/8] ^= 1 << (bit % 8)
		if _, err := client.DecryptFrame(key, frame); err == nil || client.NameOf(frame) == h.runs[0].Frame {
			t.Fatalf("bit %d passed", bit)
		}
		frame[bit/8] ^= 1 << (bit % 8)
	}
}

func TestTheOldestFramesGoFirstEvenAfterARestart(t *testing.T) {
	h := newHost(t, 350_000)
	for range 4 {
		h.add(noise(100_000))
		h.held()
	}
	h.wantHeld("-yyy")
	h.stop()
	h.start(h.Options)
	h.add(noise(100_000))
	h.wantHeld("--yyy")
	h.now.Store(64*minute + 1)
	h.wantHeld("----y")
	if files := must.Get(os.ReadDir(h.Dir)); len(files) != 2 {
		t.Errorf("these files are left: %v", files)
	}
}

func TestWhatAReplayNeedsOutlastsWhatOnlyASearchDoes(t *testing.T) {
	h := newHost(t, 1_000_000)
	for i := range 24 {
		if i == 12 {
			h.stop()
			h.start(h.Options)
		}
		kept := noise(100_000)
		if kept.Flags |= abi.Kept; i%6 == 0 { // it has no small frame
			h.add(noise(40_000), read("order-42"))
		} else {
			h.add(noise(10_000), read("order-42"), kept)
		}
		h.held()
	}
	h.wantHeld(strings.Repeat("y", 24))
	h.wantSearch("order-42", []uint64{11, 71, 131, 191, 201, 211, 221, 231, 241}, events(10, 19), events(70, 79), events(130, 139), events(190, 249))
	if _, extent := h.Figures(); extent.Bytes > h.Size || extent.Replayable != minute || extent.Searchable != 20*minute {
		t.Errorf("it holds %+v", extent)
	}
}

func TestTheLatestTimeCanBeSearchedHoweverMuchAReplayNeeds(t *testing.T) {
	h := newHost(t, 1_000_000)
	kept := read("order-42")
	kept.Flags |= abi.Kept
	h.add(kept)
	for range 20 {
		h.add(noise(100_000))
		h.held()
	}
	h.wantHeld("y" + strings.Repeat("-", 11) + strings.Repeat("y", 9))
}

func TestPinnedFramesOutlastTheOthersInUpToHalfOfTheCache(t *testing.T) {
	h := newHost(t, 550_000)
	must.Do(t, h.Pin(seal.Stretches{{From: minute, To: 3 * minute}}))
	h.stop()
	h.start(h.Options)
	for range 8 {
		h.add(noise(100_000))
		h.held()
	}
	h.wantHeld("-yy--yyy")
	h.now.Store(1000 * minute)
	h.wantHeld("-yy-----")
	must.Do(t, h.Pin(nil))
	h.wantHeld("--------")
}

func TestARecorderMayAskForUploadsAndNothingElse(t *testing.T) {
	h := newHost(t, 1<<30)
	uploaded := make(chan format.Upload, 2)
	o := h.Options
	o.Upload = func(_ context.Context, u format.Upload, _ []byte) bool {
		uploaded <- u
		return true
	}
	h.stop()
	h.start(o)
	h.add(read("first"))
	h.add(read("second"))
	host, second := h.process.HostID(), format.Upload{Process: 7, First: 20, Last: 29, Frame: h.runs[1].Frame}
	if h.reader.Upload(t.Context(), host, []format.Upload{{Process: 7, First: 10, Last: 19, Frame: h.runs[0].Frame}}) == nil {
		t.Error("a client was not refused")
	}
	recorder := h.fleet.Dial(config.RoleRecorder)
	asker := caches.New(recorder)
	asker.Timeout = h.reader.Timeout
	must.Do(t, asker.Upload(t.Context(), host, []format.Upload{{Process: 7, First: 1, Last: 99, Frame: second.Frame}}))
	if got := <-uploaded; got != second {
		t.Errorf("it uploaded %+v", got)
	}

	conn := must.Get(recorder.Cluster("us").DialHost(t.Context(), "h"))
	defer conn.Close()
	var reply caches.Reply
	must.Do(t, gob.NewEncoder(conn).Encode(caches.Request{Process: 7, Frames: []caches.Wanted{{First: 20, Name: second.Frame}}}))
	must.Do(t, gob.NewDecoder(conn).Decode(&reply))
	if reply.Error == "" || reply.Frame != nil {
		t.Errorf("a recorder that asked for a frame got %+v", reply)
	}
}

func TestOnlyAClientReadsACacheAndNoHostGetsAnothersKey(t *testing.T) {
	h := newHost(t, 1<<30)
	other := must.Get(client.DialAgent(h.fleet.Config, "other", "us"))
	for who, fleet := range map[string]*client.Fleet{"an agent": other, "an injector": h.fleet.Dial(config.RoleInjector)} {
		if _, err := fleet.Cluster("us").DialHost(t.Context(), "h"); err == nil {
			t.Errorf("%s opened a tunnel", who)
		}
	}
	engineer := h.fleet.Dial(config.RoleClient).Cluster("us")
	own := must.Get(must.Get(other.Cluster("us").NewFrameCipher("other")).Encrypt(nil, nil))
	frame := must.Get(must.Get(h.Cluster.NewFrameCipher("h")).Encrypt(nil, nil))
	must.Get(engineer.FrameKey("other", own))
	for what, header := range map[string][]byte{
		"another host's frame":   frame,
		"that, renamed":          bytes.Replace(frame, fmt.Appendf(nil, "cache %x", "h"), fmt.Appendf(nil, "cache %x", "other"), 1),
		"that, and then its own": slices.Concat(must.Get(client.FrameHeader(frame)), own),
		"a chunk":                must.Get(h.Cluster.WrapChunk([32]byte{}, nil)).Body,
	} {
		if _, err := engineer.FrameKey("other", header); err == nil {
			t.Errorf("a host got the key to %s", what)
		}
	}
}

func TestAHostIsReachedThroughAnyRecorderUntilItIsGone(t *testing.T) {
	h := newHost(t, 1<<30)
	h.add(read("order-42"))
	h.fleet.Stop(h.fleet.Config.Clusters[0].Recorders[0].Name)
	h.awaitTunnel()
	for range 6 {
		h.wantHeld("y")
	}
	h.stop()
	if _, err := h.reader.Frames(t.Context(), &h.process, h.runs); !errors.Is(err, caches.ErrNotCached) {
		t.Errorf("got %v", err)
	}
}

func TestAScanDoesNotCoverWhatMayCompleteAText(t *testing.T) {
	h := newHost(t, 1<<30)
	h.add(read("cut ord"))
	h.add(read("er-42 "))
	hits := 0
	q := caches.Query{Text: "order-42", From: 2 * minute, To: 3 * minute, Hosts: []hostid.ID{h.process.HostID()}}
	coverage := must.Get(h.reader.Search(t.Context(), q, func(caches.Hit) { hits++ }))
	if hits == 0 && coverage.Covers(h.process.ID, 20, 20) {
		t.Error("the read that completes the text is covered, and is no hit")
	}
}

func TestAHitSaysWhenItsTextBegan(t *testing.T) {
	h := newHost(t, 1<<30)
	h.add(read("cut ord"))
	h.add()
	h.add(read("er%2D42 "))
	var hits []caches.Hit
	q := caches.Query{Text: "order-42", To: 4 * minute, Hosts: []hostid.ID{h.process.HostID()}}
	must.Get(h.reader.Search(t.Context(), q, func(hit caches.Hit) { hits = append(hits, hit) }))
	if len(hits) != 1 || hits[0].Seq != 30 || hits[0].Began != minute {
		t.Errorf("the hits are %+v", hits)
	}
}

func TestAScanDoesNotCoverWhatMayCompleteAnEncodedText(t *testing.T) {
	h := newHost(t, 1<<30)
	h.add(read("cut ord"))
	h.add(read("er%2D42 "))
	q := caches.Query{Text: "order-42", From: 2 * minute, To: 3 * minute, Hosts: []hostid.ID{h.process.HostID()}}
	if must.Get(h.reader.Search(t.Context(), q, func(caches.Hit) {})).Covers(h.process.ID, 20, 20) {
		t.Error("the read that completes the text is covered")
	}
}

func TestATunnelCarriesSeveralSearchesAndAsksForAKeyOnce(t *testing.T) {
	h := newHost(t, 1<<30)
	h.add(read("order-42"))
	engineer := h.fleet.Dial(config.RoleClient).Cluster("us")
	conn := must.Get(engineer.DialHost(t.Context(), "h"))
	defer conn.Close()
	out, in := gob.NewEncoder(conn), gob.NewDecoder(conn)
	keys, hits := 0, 0
	for range 3 {
		must.Do(t, out.Encode(caches.Request{Text: "order-42", To: 1000 * minute}))
		for done := false; !done; {
			var r caches.Reply
			must.Do(t, in.Decode(&r))
			if r.Header != nil {
				keys++
				must.Do(t, out.Encode(caches.Request{Bytes: must.Get(engineer.FrameKey("h", r.Header))}))
			}
			hits, done = hits+len(r.Hits), r.Done
		}
	}
	if keys != 1 || hits != 3 {
		t.Errorf("three searches asked for %d keys, and had %d hits", keys, hits)
	}
}
