package fleet

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/test/needs"
)

// A routed fleet has a server, and two callers that reach it by each of some routes.
type routed struct {
	*fleet
	routes     []string
	atMessages bool // every process is at that level
}

// route starts one. The routes are as the program takes them, and others are more lines of processes. $IP is the server's address.
func (f *fleet) route(ip string, routes map[string]string, others ...string) routed {
	var args []string
	for name, to := range routes {
		args = append(args, fmt.Sprintf("%q", name+"="+to))
	}
	slices.Sort(args)
	f.start(strings.NewReplacer("$ROUTES", program("routes"), "$ARGS", strings.Join(args, ", "), "$IP", ip).Replace(strings.ReplaceAll(`checkpoint_every: 4s
outgrow_after: 0s
clusters: [{name: us, recorders: 1}]
hosts: [{name: us-1, cluster: us}, {name: us-2, cluster: us, clock_offset: 100ms}]
processes:
  - {name: server, host: us-1, command: [$ROUTES, serve, $IP]}
  - {name: ann, host: us-2, command: [$ROUTES, call, ann, $ARGS]}
  - {name: bob, host: us-1, command: [$ROUTES, call, bob, $ARGS]}
  - `+strings.Join(others, "\n  - "), "$ARGS", strings.ReplaceAll(strings.Join(args, ", "), "$IP", ip))))
	r := routed{fleet: f, routes: slices.Sorted(maps.Keys(routes))}
	r.succeeds("ann")
	r.succeeds("bob")
	return r
}

// startBeside runs the program routes as a recorded process, on the host of another.
func (f *fleet) startBeside(other, name string, args ...string) {
	cmd := f.command(append([]string{program("routes")}, args...)...)
	cmd.Env = append(os.Environ(), "REPRISE_HOST="+f.node(other).HostDir, "REPRISE_PROCESS="+name)
	f.must(cmd.Start())
	f.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
}

// hear returns a function that gives what a process has printed from now on.
func (f *fleet) hear(process string) func() testimony {
	path := f.node(process).Stdout
	before := len(f.read(path))
	return func() testimony { return testimonyOf(f.read(path)[before:]) }
}

func (r routed) succeeds(caller string) {
	r.Helper()
	r.sees(caller+"'s calls succeed", r.hear(caller), func(t testimony) bool { return t.calls(succeeded).overEach(r.routes) })
}

// A linked is a message, as find shows it.
type linked struct {
	ID, Process, Kind, Peer, Body string
	Time                          time.Time
	SentAt                        string `json:"sent_at"`
	DeliveredAt                   string `json:"delivered_at"`
	BegunAt                       string `json:"begun_at"`
	LinkedBy                      string `json:"linked_by"`
	Reply, Unlinked               bool
}

var uniqueText = regexp.MustCompile(`text-(\w+)-\w+-\d+;( answer-\d+;)?`)

// linksTruly records a window, and demands that each delivery in it, by some routes, is linked to the one send that had its text.
func (r routed) linksTruly(routes []string) {
	r.Helper()
	heard, from := r.hear("ann"), time.Now().Add(blur)
	r.sees("each route is used", heard, func(t testimony) bool {
		return time.Since(from) > 2*blur && !slices.ContainsFunc(routes, func(route string) bool { return len(t.calls(succeeded).where("over", "^"+route+"$")) < 60 })
	})
	if slices.Contains(routes, "cached") { // only a miss reaches the server, and nginx has one in two seconds
		r.sees("the cache misses", r.hear("server"), func(t testimony) bool { return len(t.where("msg", "missed")) > 0 })
		time.Sleep(blur)
	}
	var w window
	if r.atMessages {
		w, _ = r.pullPartial(since(from.Add(-blur)))
	} else {
		w = r.pull(since(from.Add(-blur)))
	}
	r.ok("check", w.path)
	r.ok("replay", w.path)
	all, byID := list[linked](r.fleet, r.ok("find", w.path, "text-")), map[string]linked{}
	for _, m := range all {
		byID[cmp.Or(m.BegunAt, m.ID)] = m // a later part of a body stands for its message
	}
	requests, replies := map[string]int{}, map[string]int{}
	for _, m := range all {
		text := uniqueText.FindStringSubmatch(m.Body)
		if m.Kind != "deliver" || text == nil || !slices.Contains(routes, text[1]) || m.Time.Before(from) {
			continue
		}
		route, send := text[1], byID[m.SentAt]
		switch {
		case m.BegunAt != "" && m.Peer != "outside": // a part has no links
			continue
		case send.ID == "" && m.Peer != "outside" && (m.SentAt != "" || m.Unlinked) && m.Time.Sub(from) < 2*time.Second: // it may be from before the window
			continue
		case send.Kind != "send" || uniqueText.FindString(send.Body) != text[0] || m.Peer != send.Process || send.BegunAt == "" && !send.Time.Before(m.Time):
			r.Fatalf("by the route %s, %+v is linked to %+v", route, m, send)
		case send.Peer == "outside" || send.BegunAt == "" && uniqueText.FindString(byID[send.DeliveredAt].Body) != text[0]:
			r.Fatalf("by the route %s, %+v is not linked to a delivery such as %s", route, send, m.ID)
		}
		counts := map[bool]map[string]int{false: requests, true: replies}[m.Reply]
		counts[route]++
		if counts[route] == 5 {
			if x := one[struct{ Relation string }](r.fleet, r.ok("why", w.path, m.SentAt, m.ID)); x.Relation != "before" {
				r.Errorf("by the route %s, why says %q of %s and its delivery", route, x.Relation, send.ID)
			}
		}
	}
	for _, route := range routes {
		if requests[route] == 0 || replies[route] == 0 {
			r.Errorf("the route %s has %d linked requests and %d linked replies", route, requests[route], replies[route])
		}
	}
	r.Logf("linked requests: %v; replies: %v", requests, replies)
	for _, process := range []string{"server", "ann", "bob"} {
		if leaks := testimonyOf(r.read(r.node(process).Stdout)).where("msg", "leak"); len(leaks) > 0 {
			r.Errorf("%s saw a tag: %v", process, leaks[0])
		}
	}
}

// faultsKnowTheSender applies faults that name ann. By some routes, they must fail her calls, and spare bob's.
func (r routed) faultsKnowTheSender(routes []string) {
	r.Helper()
	for _, test := range []struct{ fault, outcome string }{
		{"{kind: error, from: ann, to: server, for: 1h}", "503|Unavailable desc = reprise"},
		{"{kind: partition, between: [ann, server], for: 1h}", timedOut},
		{"{kind: partition, from: server, to: ann, for: 1h}", timedOut},
	} {
		r.ok("fault", "apply", r.faultFile(test.fault))
		ann, bob := r.hear("ann"), r.hear("bob")
		r.sees(test.fault+" fires", ann, func(t testimony) bool { return t.calls(test.outcome).overEach(routes) })
		ann = r.hear("ann")
		r.sees("bob is spared by "+test.fault, bob, func(t testimony) bool { return t.calls(succeeded).overEach(routes) })
		r.sees(test.fault+" goes on firing", ann, func(t testimony) bool { return t.calls(test.outcome).overEach(routes) })
		if passed := ann().calls(succeeded).where("over", "^("+strings.Join(routes, "|")+")$"); len(passed) > 0 {
			r.Errorf("under %s, a call passed: %v", test.fault, passed[0])
		}
		if hit := bob().calls("reprise|503"); len(hit) > 0 {
			r.Errorf("%s failed a call of bob's: %v", test.fault, hit[0])
		}
		r.ok("fault", "clear")
		r.succeeds("ann")
	}
}

const spy = `{name: spy, host: us-1, record: false, command: [$ROUTES, proxy, "$IP:8000", "$IP:7001"]}`

func TestATagIsSmallAndCannotBeForged(t *testing.T) {
	t.Parallel()
	ip := loopback() + ".1"
	r := (&fleet{T: t, dir: t.ArtifactDir()}).route(ip, map[string]string{"spied": "http://$IP:8000"}, spy,
		`{name: dan, host: us-2, command: [$ROUTES, call, dan, "forwarded=http://example.test?$IP:8000"]}`)
	r.sees("dan is answered", r.hear("dan"), func(t testimony) bool { return len(t.calls(succeeded)) > 0 })
	r.linksTruly([]string{"spied"})
	passed := testimonyOf(r.read(r.node("spy").Stdout))
	if tagged := passed.where("host", "example").where("request", "."); len(tagged) > 0 {
		t.Errorf("a forward proxy was sent a tag: %v", tagged[0])
	}
	seen := passed.where("host", ip).where("reply", ".")[0]
	genuine, err := base64.RawURLEncoding.DecodeString(seen["request"])
	if err != nil || len(genuine) != 16 {
		t.Fatalf("the tag %q is not 16 bytes: %v", seen["request"], err)
	}

	forgeries := []string{seen["reply"], "not a tag", seen["request"] + "AAAA"}
	for i := range genuine {
		changed := slices.Clone(genuine)
		changed[i] ^= 1
		forgeries = append(forgeries, base64.RawURLEncoding.EncodeToString(changed))
	}
	from := time.Now().Add(-blur)
	for _, forged := range forgeries {
		request, err := http.NewRequest(http.MethodPut, "http://"+ip+":7001/spied", strings.NewReader("forgery"))
		r.must(err)
		request.Header.Set("Reprise-Tag", forged)
		reply, err := new(http.Transport).RoundTrip(request)
		r.must(err)
		_, _ = io.Copy(io.Discard, reply.Body)
		if r.must(reply.Body.Close()); reply.Header.Get("Reprise-Tag") != "" {
			t.Errorf("the reply to the tag %q has one", forged)
		}
	}
	toXNet := http.Transport{Protocols: new(http.Protocols)}
	toXNet.Protocols.SetUnencryptedHTTP2(true)
	request, err := http.NewRequest(http.MethodGet, "http://"+ip+":7004", nil)
	r.must(err)
	request.Header.Set("Reprise-Tag", seen["request"])
	reply, err := toXNet.RoundTrip(request)
	r.must(err)
	r.must(reply.Body.Close())

	found := list[linked](r.fleet, r.ok("find", r.pull(span{From: from, To: time.Now().Add(blur)}).path, "forgery"))
	if len(found) < 2*len(forgeries) {
		t.Errorf("%d requests and their replies are %d messages", len(forgeries), len(found))
	}
	for _, m := range found {
		if m.Peer != "outside" || m.SentAt != "" {
			t.Errorf("a forged tag was believed: %+v", m)
		}
	}
	if leaks := testimonyOf(r.read(r.node("server").Stdout)).where("msg", "leak"); len(leaks) > 0 {
		t.Errorf("the server saw a tag: %v", leaks[0])
	}
	r.faultsKnowTheSender([]string{"spied"})
}

// A proxy that retries, or has a long queue, passes on a request that was tagged before any fault.
func TestAFaultFiresOnAMessageThatWasTaggedBeforeIt(t *testing.T) {
	t.Parallel()
	ip := loopback() + ".1"
	r := (&fleet{T: t, dir: t.ArtifactDir()}).route(ip, map[string]string{"spied": "http://$IP:8000"}, spy)
	early := testimonyOf(r.read(r.node("spy").Stdout)).where("host", ip).where("reply", ".")[0]["request"]
	fault := r.faultFile("{kind: error, from: [ann, bob], to: server, method: PUT, for: 1h}")
	r.eventually("the fault fails the early request", func() bool {
		defer r.ok("fault", "clear")
		r.ok("fault", "apply", fault)
		request, err := http.NewRequest(http.MethodPut, "http://"+ip+":7001/spied", nil)
		r.must(err)
		request.Header.Set("Reprise-Tag", early)
		request.Close = true
		reply, err := new(http.Transport).RoundTrip(request)
		r.must(err)
		r.must(reply.Body.Close())
		if reply.StatusCode == http.StatusServiceUnavailable {
			return true
		}
		// The fleet is so new that the sender's agent had yet to tell of its calls.
		r.eventually("the fault owns up to sparing it", func() bool {
			return strings.Contains(list[coverage](r.fleet, r.ok("fault", "list"))[0].Unknown, "had not heard of the fault")
		})
		return false
	})
}

const nginxConfig = `daemon off; master_process off; pid $DIR/nginx.pid; error_log stderr;
events {}
http {
	access_log off;
	client_body_temp_path $DIR/t1; proxy_temp_path $DIR/t2; fastcgi_temp_path $DIR/t3; uwsgi_temp_path $DIR/t4; scgi_temp_path $DIR/t5;
	proxy_cache_path $DIR/cache keys_zone=replies:1m;
	proxy_http_version 1.1;
	proxy_set_header Connection "";
	upstream web { server $IP:7001 max_fails=0; server $IP:7001 max_fails=0; keepalive 4; }
	upstream rpc { server $IP:7002 max_fails=0; keepalive 4; }
	server {
		listen $IP:8001;
		location / { proxy_pass http://web; gzip on; gzip_min_length 1; gzip_types *; }
		location /retried { proxy_pass http://web; proxy_next_upstream http_503; }
		location /cached { proxy_pass http://web; proxy_cache replies; proxy_cache_methods POST; proxy_cache_valid 1s; }
	}
	server { listen $IP:8002 http2; location / { grpc_pass grpc://rpc; } }
}`

const haproxyConfig = `global
	nbthread 1
	maxconn 500
defaults
	mode http
	timeout connect 1m
	timeout client 1m
	timeout server 1m
	http-reuse always
listen web
	bind $IP:8011
	server one $IP:7001 proto h2
listen web2
	bind $IP:8012 proto h2
	server one $IP:7001
listen rpc
	bind $IP:8013 proto h2
	server one $IP:7002 proto h2
listen bytes
	mode tcp
	bind $IP:8014
	server one $IP:7002
`

func TestLinksAndFaultsCrossRealProxies(t *testing.T) {
	needs.Programs(t)
	t.Parallel()
	f, ip := &fleet{T: t, dir: t.ArtifactDir()}, loopback()+".1"
	for name, text := range map[string]string{"nginx.conf": nginxConfig, "haproxy.cfg": haproxyConfig} {
		f.must(os.WriteFile(f.path(name), []byte(strings.NewReplacer("$IP", ip, "$DIR", f.dir).Replace(text)), 0o644))
	}
	r := f.route(ip, map[string]string{
		"nginx": "http://$IP:8001", "retried": "http://$IP:8001", "cached": "http://$IP:8001", "nginxGRPC": "grpc://$IP:8002", "nginxStream": "stream://$IP:8002",
		"haproxy": "http://$IP:8011", "haproxy2": "http2://$IP:8012", "haproxyGRPC": "grpc://$IP:8013", "haproxyStream": "stream://$IP:8013", "haproxyTCP": "grpc://$IP:8014",
	},
		fmt.Sprintf("{name: nginx, host: us-1, record: false, command: [/usr/sbin/nginx, -e, stderr, -c, %q]}", f.path("nginx.conf")),
		fmt.Sprintf("{name: haproxy, host: us-1, record: false, command: [/usr/sbin/haproxy, -db, -f, %q]}", f.path("haproxy.cfg")))
	r.linksTruly(r.routes)
	// A cache answers for a server that ann cannot reach.
	r.faultsKnowTheSender(slices.DeleteFunc(slices.Clone(r.routes), func(route string) bool { return route == "cached" }))

	r.ok("mode", "set", "messages")
	for _, process := range []string{"server", "ann", "bob"} {
		r.awaitLevel(process, "messages")
	}
	r.atMessages = true
	r.linksTruly(r.routes)
}
