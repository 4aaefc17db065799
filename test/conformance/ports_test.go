package conformance

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/host/hostdir"
	"reprise.dev/reprise/internal/shim/abi"
)

// portUser starts the program ports, with no agent if d is nil. The result has it carry out some lines, in which $ is the address.
func portUser(t *testing.T, d *hostdir.Dir, at netip.AddrPort) func(lines ...string) {
	path, limit := filepath.Join(t.TempDir(), "no-agent"), "ulimit -n 60; " // which rules out recording at once
	if removeNotes(t, path); d != nil {
		path, limit = d.Path(), ""
	}
	c := command(t, "sh", "-c", limit+`exec "$0" ports`, plain.shimmed.path(t))
	c.Env = []string{abi.EnvHost + "=" + path}
	in, err := c.StdinPipe()
	must(t, err)
	out, err := c.StdoutPipe()
	must(t, err)
	must(t, c.Start())
	t.Cleanup(func() { _ = c.Process.Kill() })
	done := bufio.NewReader(out)
	return func(lines ...string) {
		t.Helper()
		for _, line := range lines {
			_, err := fmt.Fprintln(in, strings.ReplaceAll(line, "$", at.String()))
			must(t, err)
			_, err = done.ReadString('\n')
			must(t, err)
		}
	}
}

// ownAddress is one that no other test has.
func ownAddress() netip.AddrPort {
	return netip.MustParseAddrPort(fmt.Sprintf("127.%d.%d.%d:7431", 128+rand.IntN(127), rand.IntN(256), 1+rand.IntN(254)))
}

func TestAServiceWithNoAgentIsAHoleOnlyAtAnAddressThatItStillServes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lines []string
		hole  bool
	}{
		"open":                 {[]string{"listen $"}, true},
		"closed":               {[]string{"listen $", "close listen"}, false},
		"opened again":         {[]string{"listen $", "close listen", "listen $"}, true},
		"a connection is left": {[]string{"listen $", "tcp $", "accept", "close listen"}, true},
		"none is left":         {[]string{"listen $", "tcp $", "accept", "close listen", "close accept"}, false},
		"a copy is left":       {[]string{"listen $", "copy", "close listen"}, true},
		"another protocol":     {[]string{"bind $"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, at := openHost(t, filepath.Join(t.TempDir(), "host")), ownAddress()
			portUser(t, nil, at)(c.lines...)
			var hole bool
			for _, answered := range [][]hostdir.Dialled{nil, nil, nil, {{AddrPort: at, Stream: true}}} { // some flushes later
				var err error
				must(t, d.CheckClaims(hostdir.ThisFolder))
				hole, err = d.CheckDialled(answered, nil)
				must(t, err)
			}
			if hole != c.hole {
				t.Errorf("a hole: %v", hole)
			}
		})
	}
}

func TestAServiceWithNoAgentIsNoHoleForAListenerThatCameAfterItsCall(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, after []string
		listen        string
		hole          bool
	}{
		"an earlier call":     {[]string{"tcp $"}, nil, "listen $", false},
		"and a later one":     {[]string{"tcp $"}, []string{"tcp $"}, "listen $", true},
		"an open UDP socket":  {[]string{"udp $"}, nil, "bind $", true},
		"a closed UDP socket": {[]string{"udp $", "close udp"}, nil, "bind $", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, at := openHost(t, filepath.Join(t.TempDir(), "host")), ownAddress()
			outside, err := net.Listen("tcp", at.String())
			must(t, err)
			stray := portUser(t, nil, at)
			stray(c.before...)
			must(t, outside.Close())
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1200 * time.Millisecond))) // claims are dated to the second
			for !addressIsFree(at) {                                                              // a fork may hold the socket for a moment yet
				time.Sleep(time.Millisecond)
			}
			portUser(t, d, at)(c.listen)
			stray(c.after...)
			before := d.Sighting()
			must(t, d.CheckClaims(hostdir.ThisFolder))
			if hole := d.Sighting() != before; hole != c.hole {
				t.Errorf("a hole: %v", hole)
			}
		})
	}
}

func addressIsFree(at netip.AddrPort) bool {
	conn, err := net.Dial("tcp", at.String())
	if err == nil {
		_ = conn.Close()
	}
	return err != nil
}
