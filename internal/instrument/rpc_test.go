package instrument

import (
	"bytes"
	goflag "flag"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/record"
	"reprise.dev/reprise/internal/replay"
	"reprise.dev/reprise/internal/shim/abi"
	"reprise.dev/reprise/internal/window"
	"reprise.dev/reprise/internal/window/windowtest"
)

var rewriteGolden = goflag.Bool("rewrite", false, "rewrite testdata/rpcs.txt")

var grpcVersions = goflag.String("grpc", "", "versions of grpc-go, with commas between, for TestRPCHooks to try in place of its own")

type versions struct{ toolchain, grpc, xnet string }

// The program calls itself, so one log holds both ends of every message. testdata/rpcs.txt has
// what it prints, and then its messages as a replay shows them.
func TestRPCHooks(t *testing.T) {
	cases := []versions{
		{toolchains[0], "v1.85.0", "v0.64.0"},
		{toolchains[0], "v1.68.2", "v0.33.0"},
		{toolchains[0], "v1.56.3", "v0.17.0"},
		{toolchains[1], "v1.85.0", "v0.60.0"},
	}
	if *grpcVersions != "" {
		cases = nil
		for grpc := range strings.SplitSeq(*grpcVersions, ",") {
			cases = append(cases, versions{toolchains[0], grpc, "v0.60.0"})
		}
	}
	for _, c := range cases {
		t.Run(c.toolchain+"-"+c.grpc, func(t *testing.T) {
			t.Parallel()
			dir := buildRPCs(t, c)
			t.Run("a server does not act on a held request", func(t *testing.T) { playScenes(t, dir, "unseen") })
			t.Run("all that comes with a request is held with it", func(t *testing.T) { playScenes(t, dir, "early") })
			t.Run("a rerun's delay holds a tap", func(t *testing.T) { rerunHoldsTaps(t, dir) })
			t.Run("a failed reply is retried as a real failure is", func(t *testing.T) { playScenes(t, dir, "retries") })
			t.Run("a lost request gets no 100 Continue", func(t *testing.T) { playScenes(t, dir, "continues") })
			t.Run("a tag breaks no signature", func(t *testing.T) { playScenes(t, dir, "signatures") })
			t.Run("a tag pushes no head over a limit", func(t *testing.T) { playScenes(t, dir, "limits") })
			t.Run("no tag enters a tunnel", func(t *testing.T) { playScenes(t, dir, "tunnels") })
			t.Run("a wrapper sees no tag on its way to a recorded neighbour", func(t *testing.T) {
				messages := playScenes(t, dir, "wrappers")
				unnamed := func(m *message) bool { return m.Kind == abi.Deliver && m.Peer == 0 }
				if len(messages) != 4 || slices.ContainsFunc(messages, unnamed) {
					t.Errorf("of %d sends and deliveries, a delivery may have no sender", len(messages))
				}
			})
			t.Run("the channels of one connection are not numbered alike", func(t *testing.T) {
				if messages := playScenes(t, dir, "channels"); len(messages) != 4 {
					t.Errorf("there are %d sends and deliveries, and only the first call was alone on its connection", len(messages))
				}
			})
			t.Run("a refused header does not swell the log", func(t *testing.T) { playSwollenHeader(t, dir) })
			t.Run("no tag is sent with recording off", func(t *testing.T) { playUntagged(t, dir, hostdir.Config{Mode: abi.Off}) })
			t.Run("no tag is sent to a peer that is listed", func(t *testing.T) {
				playUntagged(t, dir, hostdir.Config{NoHeaderTo: []format.Endpoint{{Prefix: netip.MustParsePrefix("127.0.0.0/8")}}})
			})
			t.Run("no tag is sent to a declared server", func(t *testing.T) {
				playUntagged(t, dir, hostdir.Config{}, format.Endpoint{Prefix: netip.MustParsePrefix("127.0.0.0/8")})
			})
			t.Run("a request that upgrades to h2c is delivered once, and answered", func(t *testing.T) {
				var served []string
				for _, m := range playScenes(t, dir, "upgrade") {
					if m.Kind != abi.Write && (m.Kind == abi.Send) == (m.Flags&abi.Reply != 0) {
						served = append(served, fmt.Sprint(int32(m.Stream), " ", gist(m)))
					}
				}
				if want := []string{`0 "POST /echo upgrading" in 9 bytes`, `1 "200 UPGRADING" in 9 bytes`}; !slices.Equal(served, want) {
					t.Errorf("the server's messages are %q, and not %q", served, want)
				}
			})

			var got bytes.Buffer
			cmd := exec.CommandContext(t.Context(), filepath.Join(dir, "program"))
			cmd.Stdout, cmd.Stderr = &got, &got
			o := record.Options{Window: filepath.Join(dir, "window"), CheckpointEvery: endless}
			if result, err := record.Run(cmd, o); err != nil || result.ExitCode != 0 {
				t.Fatalf("exit code %d, %v\n%s", result.ExitCode, err, &got)
			}
			got.WriteString("\n" + transcribe(t, replayMessages(t, o.Window)))

			const golden = "testdata/rpcs.txt"
			if *rewriteGolden {
				if err := writeFile(golden, got.Bytes()); err != nil {
					t.Fatal(err)
				}
			}
			diff := exec.Command("diff", golden, "-")
			diff.Stdin = &got
			if out, err := diff.CombinedOutput(); err != nil {
				t.Errorf("%v\n%s", err, out)
			}
		})
	}
}

// buildRPCs builds testdata/programs/rpcs with testdata/hold.go, and returns the folder that it is in.
func buildRPCs(t *testing.T, v versions) string {
	dir, env := t.TempDir(), "GOTOOLCHAIN="+v.toolchain
	if err := os.CopyFS(dir, os.DirFS("testdata/programs")); err != nil {
		t.Fatal(err)
	}
	if err := writeFile(filepath.Join(dir, "go.mod"), []byte("module programs\n\ngo 1.26.0\n")); err != nil {
		t.Fatal(err)
	}
	run(t, dir, "go", "get", "google.golang.org/grpc@"+v.grpc, "golang.org/x/net@"+v.xnet)
	run(t, dir, "go", "get", "./rpcs")
	goroot := strings.TrimSpace(run(t, dir, "env", env, "go", "env", "GOROOT"))
	hold, _ := filepath.Abs("testdata/hold.go")
	overlay := fmt.Sprintf(`{"Replace": {%q: %q}}`, filepath.Join(goroot, "src", addedPrefix, "rpc/hold.go"), hold)
	if err := writeFile(filepath.Join(dir, "hold.json"), []byte(overlay)); err != nil {
		t.Fatal(err)
	}
	tags := "-tags="
	if v.grpc < "v1.61" {
		tags += "oldgrpc"
	}
	if out, err := goWithShim(t, dir, []string{env}, "build", "-overlay=hold.json", "-o=program", tags, "./rpcs"); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return dir
}

// playScenes records and replays some of the scenes in unseen.go.
func playScenes(t *testing.T, dir, scenes string) []*message {
	var out bytes.Buffer
	cmd := exec.CommandContext(t.Context(), filepath.Join(dir, "program"), scenes)
	cmd.Stdout, cmd.Stderr = &out, &out
	o := record.Options{Window: filepath.Join(dir, scenes), CheckpointEvery: endless}
	if result, err := record.Run(cmd, o); err != nil || result.ExitCode != 0 {
		t.Fatalf("exit code %d, %v\n%s", result.ExitCode, err, &out)
	}
	return replayMessages(t, o.Window)
}

// playSwollenHeader sends each server 16 kB that decode to 13 MB, at the level which logs every field.
func playSwollenHeader(t *testing.T, dir string) {
	cmd := exec.CommandContext(t.Context(), filepath.Join(dir, "program"), "swollen")
	o := record.Options{Window: filepath.Join(dir, "swollen"), CheckpointEvery: endless, Messages: true}
	if result, err := record.Run(cmd, o); err != nil || result.ExitCode != 0 {
		t.Fatalf("exit code %d, %v", result.ExitCode, err)
	}
	w, logged := windowtest.Open(t, o.Window), 0
	for _, s := range w.Processes[0].Segments {
		for c := w.Records(s); c.Next(); {
			logged += len(c.Record.Data) + len(c.Record.Body)
		}
	}
	if logged < 48_000 || logged > 1<<20 || len(w.Holes) > 0 {
		t.Errorf("the log holds %d bytes, and the holes are %v", logged, w.Holes)
	}
}

// playUntagged calls a server that refuses the tag, on a host with some settings.
func playUntagged(t *testing.T, dir string, c hostdir.Config, servers ...format.Endpoint) {
	path := filepath.Join(t.TempDir(), "host")
	c.Name = "host"
	host, err := hostdir.Open(path, c)
	if err != nil {
		t.Fatal(err)
	}
	defer host.Close()
	host.SetServers(servers)
	if out := run(t, dir, "env", abi.EnvHost+"="+path, "./program", "untagged"); out != "" {
		t.Error(out)
	}
}

// A message is a Send or a Deliver, or a Write on a connection that carries no RPCs.
type message struct {
	abi.Record
	method, body string
}

func replayMessages(t *testing.T, path string) (messages []*message) {
	w, err := window.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	bySeq := map[uint64]*message{}
	_, err = replay.Run(t.Context(), w, replay.Options{
		Epochs: 1,
		Observe: func(_ *window.Segment, r *abi.Record, shown []byte) error {
			if r.Kind == abi.Send || r.Kind == abi.Deliver || r.Kind == abi.Write && r.Flags&abi.Carrier == 0 {
				bySeq[r.Seq] = &message{*r, string(r.Data), string(shown)}
				messages = append(messages, bySeq[r.Seq])
			}
			return nil
		},
		Parts: func(_ *window.Segment, of *abi.Record, part []byte) error {
			if of.Seq&(abi.MetadataOf|abi.Decrypted|abi.HeaderField) == 0 { // only bodies are compared
				bySeq[of.Seq].body += string(part)
			}
			return nil
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	slices.SortFunc(messages, func(a, b *message) int { return int(a.Seq) - int(b.Seq) })
	return messages
}

// transcribe matches each Deliver with its Send, and returns a line for each message. Requests
// come before replies, since the two directions of a stream race.
func transcribe(t *testing.T, messages []*message) string {
	type key struct {
		conn, stream uint64
		reply        abi.Flags
	}
	keyOf := func(m *message) key { return key{m.Conn, m.Stream, m.Flags & abi.Reply} }
	sends, fates := map[key]*message{}, map[key]string{}
	for _, m := range messages {
		switch k := keyOf(m); {
		case m.Kind == abi.Send && sends[k] == nil && m.Conn != 0:
			sends[k], fates[k] = m, "never delivered"
		case m.Kind == abi.Deliver && fates[k] == "never delivered" && m.method == sends[k].method && gist(m) == gist(sends[k]):
			fates[k] = "delivered"
			if m.Flags&abi.Collect != 0 {
				fates[k] = "delivered late"
			}
		case m.Kind != abi.Write:
			t.Errorf("event %d, %s %s, fits no other: %+v", m.Seq, m.method, gist(m), k)
		}
	}
	var requests, replies, raw string
	for _, m := range messages {
		line := fmt.Sprintf("%s #%d: %s, %s\n", m.method, int32(m.Stream), gist(m), fates[keyOf(m)])
		switch {
		case m.Kind == abi.Write && strings.HasPrefix(m.body[1:], "\x03"): // x/net's client makes its TLS handshake before it has a connection to mark
		case m.Kind == abi.Write:
			raw += fmt.Sprintf("raw %q\n", m.body)
		case m.Kind == abi.Send && m.Flags&abi.Reply == 0:
			requests += "> " + line
		case m.Kind == abi.Send:
			replies += "< " + line
		}
	}
	return requests + "\n" + replies + "\n" + raw
}

// gist is a body in brief. HTTP's headers are left out, as each end sees some that the other does not.
func gist(m *message) string {
	first, body := "", m.body
	if !strings.HasPrefix(m.method, "/") {
		first, _, _ = strings.Cut(body, "\n")
		_, body, _ = strings.Cut(body, "\n\n")
	}
	return fmt.Sprintf("%q in %d bytes", strings.Join(strings.Fields(first+" "+body), " "), len(body))
}

func TestALibraryThatTheHooksDoNotFitIsBuiltWithoutThem(t *testing.T) {
	t.Parallel()
	dir := tree(t, map[string]string{
		"go.mod":           goMod + "require google.golang.org/grpc v1.0.0\nreplace google.golang.org/grpc => ./grpc\n",
		"main.go":          "package main\n\nimport _ \"google.golang.org/grpc\"\n\nfunc main() {}\n",
		"grpc/go.mod":      "module google.golang.org/grpc\n",
		"grpc/rpc_util.go": "package grpc\n",
	})
	out, err := goWithShim(t, dir, nil, "build", "-o", os.DevNull)
	if err != nil || !strings.Contains(out, "gRPC calls show only as reads and writes") {
		t.Errorf("%v\n%s", err, out)
	}
}
