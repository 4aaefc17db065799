package verdicts

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/test/keep"
	"reprise.dev/reprise/test/needs"
	"reprise.dev/reprise/test/programs"
)

var binaries string

func TestMain(m *testing.M) {
	programs.With([]programs.Program{
		programs.Recorded("shop", "testdata/shop", "."),
		programs.Recorded("fixed", "testdata/shop", "-ldflags=-X main.build=fixed", "."),
		programs.Recorded("broken", "testdata/shop", "-ldflags=-X main.build=broken", "."),
		programs.Recorded("cinema", "testdata/shop", "./cinema"),
		programs.Recorded("stores", "testdata/stores", "."),
		programs.Recorded("desk", "testdata/desk", "."),
		programs.Recorded("rooms", "testdata/rooms", "."),
		programs.Recorded("rooms-fixed", "testdata/rooms", "-ldflags=-X main.build=fixed", "."),
	}, func(folder string) {
		binaries = folder
		m.Run()
	})
}

// A fleet is some processes of the shop, on a loopback address of their own.
type fleet struct {
	*testing.T
	workers   int
	dir, host string
	epoch     string   // if not the usual
	scratch   string   // the file of --scratch that expect gives, or ""
	env       []string // more for its commands
	processes []map[string]any
	traffic   func(n int) // if set, one of the other requests that recordCalmly makes meanwhile
}

func newFleet(t *testing.T) *fleet {
	t.Parallel()
	return newSerialFleet(t)
}

func newSerialFleet(t *testing.T) *fleet {
	dir := t.TempDir()
	keep.OnFailure(t, dir)
	return &fleet{T: t, dir: dir, host: fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))}
}

func (f *fleet) at(port int) string { return fmt.Sprint(f.host, ":", port) }

func (f *fleet) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fleet) eventually(what string, ok func() bool) {
	f.Helper()
	for deadline := time.Now().Add(10 * time.Minute); !ok(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatal("it never happened that", what)
		}
	}
}

func (f *fleet) awaitListener(port int) {
	f.eventually(fmt.Sprint("something listens on port ", port), func() bool {
		c, err := net.Dial("tcp", f.at(port))
		return err == nil && c.Close() == nil
	})
}

// run returns what reprise prints, and its exit code.
func (f *fleet) run(args ...string) (stdout, stderr string, code int) {
	cmd := exec.Command(binaries+"/reprise", args...)
	var out, errs bytes.Buffer
	cmd.Dir, cmd.Stdout, cmd.Stderr = f.dir, &out, &errs
	cmd.Env = append(os.Environ(), "REPRISE_CONFIG="+f.dir+"/fleet/config.yaml", fmt.Sprint("REPRISE_OWNER=", os.Getpid()))
	cmd.Env = append(cmd.Env, f.env...)
	_ = cmd.Run() // the code tells
	return out.String(), errs.String(), cmd.ProcessState.ExitCode()
}

func (f *fleet) ok(args ...string) string {
	f.Helper()
	stdout, stderr, code := f.run(args...)
	if code != 0 {
		f.Fatalf("reprise %v exits %d:\n%s%s", args, code, stdout, stderr)
	}
	return stdout
}

func list[T any](f *fleet, args ...string) (all []T) {
	f.Helper()
	for line := range strings.Lines(f.ok(append(args, "--json")...)) {
		var v T
		f.must(json.Unmarshal([]byte(line), &v))
		all = append(all, v)
	}
	return all
}

// add puts a process in the topology. Its name begins with its role.
func (f *fleet) add(name string, port int, env map[string]string) {
	role, _, _ := strings.Cut(name, "-")
	f.processes = append(f.processes, map[string]any{
		"name": name, "service": role, "host": "us-1", "command": []string{binaries + "/shop", role, f.at(port)}, "env": env,
	})
}

func (f *fleet) up(ports ...int) {
	topology, err := json.Marshal(map[string]any{
		"checkpoint_every": cmp.Or(f.epoch, "2s"), "outgrow_after": "0s", "search_when_busy": true, "processes": f.processes,
		"clusters": []any{map[string]any{"name": "us", "recorders": 3, "workers": f.workers}}, "hosts": []any{map[string]any{"name": "us-1", "cluster": "us"}},
	})
	f.must(err)
	f.must(os.WriteFile(f.dir+"/topology.yaml", topology, 0o644))
	f.Cleanup(func() { f.run("down", "--dir", "fleet") })
	f.ok("up", "topology.yaml", "--dir", "fleet")
	for _, port := range ports {
		f.awaitListener(port)
	}
}

// printed reports whether a process has printed some text live.
func (f *fleet) printed(text string) bool { return f.count(text) > 0 }

// count returns how often they have.
func (f *fleet) count(text string) (n int) {
	logs, _ := filepath.Glob(f.dir + "/fleet/logs/*.out") // the pattern is good
	for _, log := range logs {
		b, _ := os.ReadFile(log) // whoever waits for the text will say that it never came
		n += bytes.Count(b, []byte(text))
	}
	return n
}

// pull fetches the time from one instant until a while after another.
func (f *fleet) pull(name string, from, to time.Time, flags ...string) string {
	f.Helper()
	time.Sleep(time.Until(to))
	f.ok(append([]string{"pull", "--from", from.UTC().Format(time.RFC3339Nano), "--to", to.UTC().Format(time.RFC3339Nano), "--wait", "3m", "-o", name}, flags...)...)
	return name
}

var client = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

// secureDesk is the one port that has TLS.
const secureDesk = 7443

// call makes a request on a connection of its own.
func (f *fleet) call(method string, port int, target string) {
	scheme := map[bool]string{false: "http://", true: "https://"}[port == secureDesk]
	request, err := http.NewRequest(method, scheme+f.at(port)+target, nil)
	if err == nil {
		var reply *http.Response
		if reply, err = client.Do(request); err == nil {
			_, err = io.Copy(io.Discard, reply.Body)
			reply.Body.Close()
		}
	}
	if err != nil {
		f.Error(err)
	}
}

// background keeps making requests until the returned function is called.
func (f *fleet) background(request func(n int)) (stop func()) {
	done := make(chan struct{})
	var all sync.WaitGroup
	all.Go(func() {
		for n := 0; ; n++ {
			select {
			case <-done:
				return
			case <-time.After(40 * time.Millisecond):
				all.Go(func() { request(n) })
			}
		}
	})
	return sync.OnceFunc(func() {
		close(done)
		all.Wait()
	})
}

// serve runs a program that is not recorded, until the test ends. It runs as nobody if the test is root's.
func (f *fleet) serve(dir string, command ...string) *exec.Cmd {
	needs.Programs(f)
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir, cmd.SysProcAttr = dir, &syscall.SysProcAttr{}
	if os.Geteuid() == 0 {
		nobody, err := user.Lookup("nobody")
		f.must(err)
		id, err := strconv.Atoi(nobody.Uid)
		f.must(err)
		f.must(os.Chown(dir, id, id))
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(id), Gid: uint32(id)}
	}
	f.must(cmd.Start())
	f.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGINT) // it may have ended
		_ = cmd.Wait()
	})
	return cmd
}

// folder returns one that another user can reach.
func (f *fleet) folder() string {
	dir, err := os.MkdirTemp("", "reprise-server-")
	f.must(err)
	f.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// postgres starts a server with some tables, and returns its URL.
func (f *fleet) postgres(schema string) string {
	needs.Programs(f)
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin") // the pattern is good
	if len(found) == 0 {
		f.Fatal("PostgreSQL is not installed")
	}
	bin, dir, url := found[len(found)-1], f.folder(), "postgres://shop@"+f.at(5432)+"/postgres?sslmode=disable"
	f.must(f.serve(dir, bin+"/initdb", "-D", "data", "-U", "shop", "-A", "trust", "--no-sync").Wait())
	f.must(os.WriteFile(dir+"/data/pg_hba.conf", []byte("host all all 127.0.0.0/8 trust\n"), 0o600))
	f.serve(dir, bin+"/postgres", "-D", "data", "-h", f.host, "-p", "5432", "-k", "", "-F")
	f.eventually("PostgreSQL has the tables", func() bool { return exec.Command(bin+"/psql", url, "-c", schema).Run() == nil })
	return url
}

func (f *fleet) redis() string {
	f.serve(f.folder(), "redis-server", "--bind", f.host, "--port", "6379", "--save", "", "--protected-mode", "no")
	f.awaitListener(6379)
	return f.at(6379)
}

// nginx starts a proxy with some configuration inside its http block. HOST there stands for the fleet's address.
func (f *fleet) nginx(port int, http string) {
	dir := f.folder()
	var config strings.Builder
	config.WriteString("daemon off; pid nginx.pid; error_log error.log; events {} http { access_log off;\n")
	for _, temporary := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		fmt.Fprintf(&config, "%s_temp_path %s;\n", temporary, temporary)
	}
	config.WriteString(strings.ReplaceAll(http, "HOST", f.host) + "}\n")
	f.must(os.WriteFile(dir+"/nginx.conf", []byte(config.String()), 0o644))
	f.serve(dir, "/usr/sbin/nginx", "-p", dir, "-e", "error.log", "-c", "nginx.conf")
	f.awaitListener(port)
}

// forward passes the bytes of each connection to one port on to another, as address translation does.
func (f *fleet) forward(from, to int) {
	listener, err := net.Listen("tcp", f.at(from))
	f.must(err)
	f.Cleanup(func() { listener.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from) // either end may reset it
		to.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", f.at(to)); err == nil {
				go pass(client, server)
				go pass(server, client)
			}
		}
	}()
}

type event struct {
	ID, Process, Kind, Body string
	Reply                   bool
	Time                    time.Time
	RunUp                   bool `json:"run_up"`
}

// find returns the events that hold some text, but for those before the window's start.
func (f *fleet) find(window, text string) []event {
	return slices.DeleteFunc(list[event](f, "find", window, text), func(e event) bool { return e.RunUp })
}

// delivery returns the first of a request that holds some text to a process whose name begins so.
func (f *fleet) delivery(window, process, text string) event {
	f.Helper()
	for _, e := range f.find(window, text) {
		if e.Kind == "deliver" && !e.Reply && strings.HasPrefix(e.Process, process) {
			return e
		}
	}
	f.Fatalf("no request that holds %s reaches %s", text, process)
	return event{}
}

type outcome struct {
	Verdict, Reason   string
	Observed, Traffic string
	Doubt             struct {
		Step     string
		Exchange struct{ Request, Answer string }
	}
	Confirmed bool
	Controls  []struct{ Agrees bool }
}

// judge reruns with a delay, and writes the derived window in a folder.
func (f *fleet) judge(window string, e event, delay, symptom, about, dir string, flags ...string) outcome {
	f.Helper()
	if f.scratch != "" {
		flags = append(flags, "--scratch", f.scratch)
	}
	o := list[outcome](f, append([]string{"rerun", window, "--delay", e.ID + "=" + delay, "--symptom", symptom, "--about", about, "-o", dir}, flags...)...)[0]
	f.Logf("%s by %s, with %q: %s. %s", about, delay, flags, o.Verdict, o.Reason)
	return o
}

// expect reruns with a delay, and checks the verdict, and that its reason has some words. It returns the derived window.
func (f *fleet) expect(window string, e event, delay, symptom, about, verdict, words string) string {
	f.Helper()
	dir, err := os.MkdirTemp(f.dir, "rerun-")
	f.must(err)
	o := f.judge(window, e, delay, symptom, about, dir)
	if o.Verdict != verdict || !strings.Contains(o.Reason, words) || o.Confirmed != (verdict != "inconclusive") || o.Confirmed && len(o.Controls) == 0 {
		f.Errorf("a delay of %s in %q gives %+v; want %s, and %q", delay, about, o, verdict, words)
	}
	f.ok("check", dir)
	f.ok("replay", dir)
	return dir
}
