package fleet

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"reprise.dev/reprise/test/needs"
)

func TestSmallLogsLeaveOutTheBodiesThatPassAProxy(t *testing.T) {
	needs.Programs(t)
	t.Parallel()
	f, ip := &fleet{T: t, dir: t.ArtifactDir(), routedWith: "small_logs: true\nfence_after: 3s\n"}, loopback()+".1"
	f.must(os.WriteFile(f.path("nginx.conf"), []byte(strings.NewReplacer("$IP", ip, "$DIR", f.dir).Replace(strings.ReplaceAll(nginxConfig, "gzip on", "gzip off"))), 0o644))
	f.relay("tcp", ip+":8003", ip+":7001")
	r := f.route(ip, map[string]string{
		"largeHTTP": "http://$IP:8001", "largeGRPC": "grpc://$IP:8002", "largeStream": "stream://$IP:8002", "largeRelayed": "http2://$IP:8003",
	}, fmt.Sprintf("{name: nginx, host: us-1, record: false, command: [/usr/sbin/nginx, -e, stderr, -c, %q]}", f.path("nginx.conf")))

	// No compression can store a body in under 625 bytes. A claim that is late costs space, so a starved window is not judged.
	var w window
	r.eventually("a window has lost most of its bodies", func() bool {
		w = r.pull(next(3 * time.Second))
		sizes := one[struct {
			Deliveries   int
			PayloadBytes int `json:"payload_bytes"`
		}](f, r.ok("check", w.path))
		t.Logf("%d bytes of payloads for %d messages", sizes.PayloadBytes, sizes.Deliveries)
		return sizes.Deliveries > 100 && sizes.PayloadBytes < 400*sizes.Deliveries
	})
	r.replaysExactly(w, []node{r.node("server"), r.node("ann"), r.node("bob")})
	r.linksTruly(r.routes)

	// Ann goes on calling, and her agent stops. It has usually claimed some bodies whose log it has not stored.
	agent, from := r.node("agent-us-2"), time.Now().Add(-2*time.Second)
	r.signal(syscall.SIGSTOP, agent)
	loss := span{From: from, To: time.Now().Add(time.Second)}
	r.eventually("the server is sealed across the loss", func() bool { return slices.Equal(r.statesOf("server", loss), []string{"sealed"}) })
	r.ok(loss.pull(r.path("mended"), "--process", "server")...)
	r.ok("check", r.path("mended"))
	r.ok("replay", r.path("mended"))
	r.signal(syscall.SIGCONT, agent)
	r.down()

	calls := list[message](f, r.ok("find", w.path, "text-largeHTTP-ann-"))
	call := calls[slices.IndexFunc(calls, func(m message) bool { return m.Kind == "deliver" && m.Process == "server" && m.Time.After(w.From) })]
	if changed := r.rerun(w.path, "--delay="+call.ID+"=200ms"); changed.FirstDifference == nil {
		t.Errorf("a delay changed nothing: %+v", changed)
	} else {
		r.ok("check", changed.path)
		r.ok("replay", changed.path)
		r.ok("diff", w.path, changed.path)
	}
	r.ok("state", w.path, call.ID)
}
