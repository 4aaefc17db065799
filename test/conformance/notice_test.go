package conformance

import (
	"net"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"reprise.dev/reprise/internal/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
)

// With no agent, a process calls a recorder as it starts and in each epoch. Its seccomp filter may kill it for that.
func TestAServiceThatMayNotDialSendsNoNotice(t *testing.T) {
	t.Parallel()
	plain.build(t)
	for name, c := range map[string]struct {
		filter    string
		inherited bool
	}{
		"no filter":            {},
		"its own, by prctl":    {filter: "prctl"},
		"its own, by seccomp":  {filter: "seccomp"},
		"that of its launcher": {filter: "seccomp", inherited: true},
	} {
		t.Run(name, func(t *testing.T) {
			recorder, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			must(t, err)
			defer recorder.Close()
			path, recorders := filepath.Join(t.TempDir(), "host"), []netip.AddrPort{recorder.Addr().(*net.TCPAddr).AddrPort()}
			d, err := hostdir.Open(path, hostdir.Config{Name: path, Epoch: 100 * time.Millisecond})
			must(t, err)
			must(t, d.Close())
			must(t, hostdir.PutStandingNotice(path, recorders, make([]byte, 100), 0, 1))

			program, env := plain.shimmed, []string{abi.EnvHost + "=" + path, "FILTER=" + c.filter}
			if c.inherited {
				must(t, hostdir.PutStartNotice(path, recorders, make([]byte, 100)))
				program, env = plain.stock, append(env, "THEN="+plain.shimmed.path(t))
			}
			service := command(t, program.path(t), "-for", "2s", "offline")
			service.Env = env
			run(t, service).expect(t, 0)
			if c.filter == "" {
				must(t, recorder.SetDeadline(time.Now().Add(patience)))
				call, err := recorder.Accept()
				must(t, err)
				must(t, call.Close())
			}
		})
	}
}
