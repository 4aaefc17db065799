package fleet

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

const peers = `checkpoint_every: 4s
clusters: [{name: us}, {name: eu, recorders: 1}]
links: [{between: [us, eu], delay: 10ms}]
hosts: [{name: us-1, cluster: us}, {name: eu-1, cluster: eu}]
processes:
  - {name: server, host: us-1, command: [$PEER, serve, server, $ALL]}
  - {name: caller, host: eu-1, command: [$PEER, call, caller, $ALL]}
  - {name: proxied, host: eu-1, command: [$PEER, call, proxied, "http://$IP:7080"]}
  - {name: stranger, host: eu-1, record: false, command: [$STOCK, call, stranger, $ALL]}
  - {name: nginx, host: us-1, record: false, command: [/usr/sbin/nginx, -e, stderr, -p, ., -c, $DIR/nginx.conf]}
`

const nginx = `daemon off; master_process off; pid nginx.pid; events {}
http {
	access_log off;
	client_body_temp_path a; proxy_temp_path b; fastcgi_temp_path c; uwsgi_temp_path d; scgi_temp_path e;
	server { listen $IP:7080; location / { proxy_pass http://$IP:7003; } }
}`

func TestOutsidePeersSeeUntouchedBytes(t *testing.T) {
	t.Parallel()
	f, ip := &fleet{T: t, dir: t.ArtifactDir()}, loopback()+".1"
	sockets, err := os.MkdirTemp("", "peer") // a socket's path must be short
	f.must(err)
	t.Cleanup(func() { os.RemoveAll(sockets) })
	networks := []string{"tcp", "udp", "http", "unix"}
	targets := []string{"tcp://" + ip + ":7001", "udp://" + ip + ":7002", "http://" + ip + ":7003", "unix://" + sockets + "/s"}
	fill := strings.NewReplacer("$PEER", program("peer"), "$STOCK", program("peer-stock"), "$IP", ip, "$DIR", f.dir,
		"$ALL", `"`+strings.Join(targets, `", "`)+`"`).Replace
	f.must(os.WriteFile(f.path("nginx.conf"), []byte(fill(nginx)), 0o644))
	f.start(fill(peers))
	from := time.Now()

	allHear := func(server string) {
		t.Helper()
		for name, over := range map[string][]string{"caller": networks, "stranger": networks, "proxied": {"http"}} {
			for _, network := range over {
				line := fmt.Sprintf(`msg=heard over=%s text="hello from %s"`, network, server)
				before := strings.Count(f.read(f.node(name).Stdout), line)
				f.eventually(name+" prints "+line, func() bool { return strings.Count(f.read(f.node(name).Stdout), line) >= before+10 })
			}
		}
		for _, port := range []string{"7003", "7080"} {
			out, err := exec.Command("curl", "-sS", "--noproxy", "*", "-d", "hello from curl", ip+":"+port).CombinedOutput()
			if err != nil || string(out) != "hello from "+server {
				t.Errorf("curl got %q from port %s: %v", out, port, err)
			}
		}
	}
	allHear("server")

	// A stock build stands by, and takes each address within a millisecond of the server's death.
	// Then it dies in turn, and the server's next life takes them back.
	squatted, err := os.Create(f.path("squatter.out"))
	f.must(err)
	defer squatted.Close()
	squatter := exec.CommandContext(t.Context(), program("peer-stock"), append([]string{"serve", "squatter"}, targets...)...)
	squatter.Stdout = squatted
	f.must(squatter.Start())
	time.Sleep(time.Second)
	f.restart(syscall.SIGKILL, f.node("server"))
	allHear("squatter")
	f.must(squatter.Process.Kill())
	_ = squatter.Wait()
	allHear("server")

	w := f.pull(since(from))
	f.down()
	for _, n := range append(f.services(), node{Name: "squatter", Stdout: squatted.Name()}) {
		if _, rest, garbled := strings.Cut(f.read(n.Stdout), "GARBLED"); garbled {
			t.Errorf("%s got bytes that were not sent: %.200s", n.Name, rest)
		}
	}
	f.replaysExactly(w, []node{f.node("server"), f.node("caller"), f.node("proxied")})
}
