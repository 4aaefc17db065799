package collect

import (
	"encoding/hex"
	"fmt"
	"net/netip"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// A pod's address is its host's. A socket that is bound to all addresses does not show it, so the collector also
// reads the addresses of each recorded process's network namespace, if it can see that process.

// namespaceAddresses are those of one network namespace.
type namespaceAddresses struct {
	all    []netip.Addr
	readAt int64
}

// rereadAddresses is how long such a reading is used, in µs.
const rereadAddresses = 5_000_000

// podAddresses returns the addresses of the recorded processes' network namespaces, other than the collector's own.
func (f *flush) podAddresses() (all []netip.Addr) {
	own, current := namespaceOf("self"), map[uint64]namespaceAddresses{}
	for id, v := range f.views {
		if _, done := current[v.Network]; done || !v.alive || v.Network == 0 || v.Network == own {
			continue
		}
		known, ok := f.namespaces[v.Network]
		if !ok || f.now-known.readAt > rereadAddresses {
			known = namespaceAddresses{addressesOf(fmt.Sprint(f.rings[id].Pid), v.Network), f.now}
		}
		current[v.Network], all = known, append(all, known.all...)
	}
	f.namespaces = current
	return all
}

// namespaceOf returns the inode of a process's network namespace, or 0.
func namespaceOf(pid string) uint64 {
	var stat unix.Stat_t
	if unix.Stat("/proc/"+pid+"/ns/net", &stat) != nil {
		return 0
	}
	return stat.Ino
}

// addressesOf returns nothing unless the pid is that of a process in the namespace, which it need not be in another PID namespace.
func addressesOf(pid string, namespace uint64) []netip.Addr {
	if namespaceOf(pid) != namespace {
		return nil
	}
	routes, _ := os.ReadFile("/proc/" + pid + "/net/fib_trie") // what cannot be read gives no addresses
	version6, _ := os.ReadFile("/proc/" + pid + "/net/if_inet6")
	if namespaceOf(pid) != namespace {
		return nil
	}
	return parseAddresses(string(routes), string(version6))
}

// parseAddresses reads /proc/net/fib_trie, where a line with an address is followed by its routes, and /proc/net/if_inet6.
func parseAddresses(routes, version6 string) (all []netip.Addr) {
	var leaf netip.Addr
	for line := range strings.Lines(routes) {
		line = strings.TrimSpace(line)
		if text, ok := strings.CutPrefix(line, "|-- "); ok {
			leaf, _ = netip.ParseAddr(text) // the zero value is skipped
		} else if line == "/32 host LOCAL" && leaf.IsGlobalUnicast() {
			all = append(all, leaf)
		}
	}
	for line := range strings.Lines(version6) {
		digits, _, _ := strings.Cut(line, " ")
		raw, _ := hex.DecodeString(digits) // likewise
		if ip, _ := netip.AddrFromSlice(raw); ip.IsGlobalUnicast() {
			all = append(all, ip)
		}
	}
	return all
}
