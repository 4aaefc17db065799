package fleet

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/test/needs"
)

// rerunsTruly delays one of ann's calls by each route, at the server. Her calls time out after a second, so 1.5 s causes an error and 0.2 s does not.
// Unless a rerun can carry them, the verdict must be inconclusive.
// The proxies are the routes that pass one, which is declared to wait for a minute.
func (r routed) rerunsTruly(carried bool, proxies ...string) {
	limits := "proxies:\n"
	for _, route := range proxies {
		_, address, _ := strings.Cut(route, "://")
		limits += fmt.Sprintf("- {address: %q, timeout: 1m, max_connections: 500}\n", address)
	}
	r.must(os.WriteFile(r.path("proxies.yaml"), []byte(limits), 0o644))
	var w window
	r.eventually("a recording has no stall that nearly times a call out", func() bool {
		from := time.Now().Add(blur)
		time.Sleep(2 * blur)
		w = r.pull(span{From: from, To: from.Add(3 * time.Second)})
		return !r.isStarved(w)
	})
	r.down()
	for _, route := range r.routes {
		all := list[message](r.fleet, r.ok("find", w.path, "text-"+route+"-ann-"))
		i := slices.IndexFunc(all, func(m message) bool { return m.Kind == "deliver" && m.Process == "server" && m.Time.After(w.From) })
		if i < 0 {
			r.Fatalf("no call by %s reaches the server", route)
		}
		n := strings.TrimSuffix(uniqueText.FindString(all[i].Body), ";")
		symptom := fmt.Sprintf(`over=%s n=%s error=".*(?i:deadline|timeout)`, route, n[strings.LastIndex(n, "-")+1:])
		for delay, want := range map[time.Duration]string{1500 * time.Millisecond: "caused", 200 * time.Millisecond: "absent"} {
			if !carried {
				want = "inconclusive"
			}
			dir, err := os.MkdirTemp(r.dir, "rerun-")
			r.must(err)
			got := one[struct{ Verdict, Reason string }](r.fleet, r.ok("rerun", w.path, "--delay", fmt.Sprint(all[i].ID, "=", delay), "--symptom", symptom, "--scratch", r.path("proxies.yaml"), "-o", dir))
			if r.Log(route, delay, got); got.Verdict != want {
				r.Errorf("by %s, a delay of %v gives %+v, not %s", route, delay, got, want)
			}
			r.ok("check", dir)
			r.ok("replay", dir)
			r.must(os.RemoveAll(dir))
		}
	}
}

func TestARerunCrossesRealProxies(t *testing.T) {
	needs.Programs(t)
	t.Parallel()
	for carried, routes := range map[bool]map[string]string{
		true:  {"nginx": "http://$IP:8001", "nginxGRPC": "grpc://$IP:8002", "haproxyGRPC": "grpc://$IP:8013"},
		false: {"translated": "http2://$IP:8012"}, // to HTTP/1
	} {
		f, ip := &fleet{T: t, dir: t.TempDir()}, loopback()+".1"
		for name, text := range map[string]string{"nginx.conf": nginxConfig, "haproxy.cfg": haproxyConfig} {
			f.must(os.WriteFile(f.path(name), []byte(strings.NewReplacer("$IP", ip, "$DIR", f.dir).Replace(text)), 0o644))
		}
		var proxies []string
		for _, route := range routes {
			proxies = append(proxies, strings.ReplaceAll(route, "$IP", ip))
		}
		f.route(ip, routes,
			fmt.Sprintf("{name: nginx, host: us-1, record: false, command: [/usr/sbin/nginx, -e, stderr, -c, %q]}", f.path("nginx.conf")),
			fmt.Sprintf("{name: haproxy, host: us-1, record: false, command: [/usr/sbin/haproxy, -db, -f, %q]}", f.path("haproxy.cfg")),
		).rerunsTruly(carried, proxies...)
	}
}
