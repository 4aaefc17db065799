package agent

import (
	"net/netip"
	"slices"
	"testing"

	"reprise.dev/reprise/internal/config"
	"reprise.dev/reprise/internal/shim/abi"
)

func TestAListenerOnAnyAddressIsDialledByEachThatItHears(t *testing.T) {
	machine := []netip.Addr{netip.MustParseAddr("192.0.2.7"), netip.MustParseAddr("2001:db8::7")}
	const four, six = "tcp-00000000000000000000ffffc0000207-80", "tcp-20010db8000000000000000000000007-80"
	for families, want := range [][]string{nil, {four}, {six}, {four, six}} {
		if got := dialledAs("tcp-any-80", abi.Listener{Families: uint64(families)}, machine); !slices.Equal(got, want) {
			t.Errorf("with families %d: %v", families, got)
		}
	}
	if got := dialledAs("tcp-any-80+2", abi.Listener{Families: 1}, machine); !slices.Equal(got, []string{four + "+2"}) || reachable("tcp-any-80+/..") {
		t.Errorf("a shared port is dialled as %q", got)
	}
	if got := dialledAs("udp-any-80", abi.Listener{Families: 1}, machine); !slices.Equal(got, []string{"udp" + four[3:]}) {
		t.Errorf("a UDP socket is reached as %v", got)
	}
	for _, name := range []string{"sctp-any-80", "tcp-../x-80", "tcp-00-80", "unix-1"} {
		if _, _, ok := parseListener(name); ok {
			t.Errorf("%s was taken for a TCP or UDP listener", name)
		}
	}
}

func TestANoticeCanNameOnlyAnAddressAndACompanionPort(t *testing.T) {
	const address = "tcp-00000000000000000000ffffc0000207-"
	notice := `{"` + address + `80": {"Companion": 61000}, "` + address + `5432": {"Companion": 53}, "` + address + `1/../../host": {"Companion": 61000}}`
	got := announced([]byte(notice), config.DefaultRecording().CompanionPorts)
	if _, sound := got[address+"80"]; !sound || len(got) != 1 {
		t.Errorf("believed %v", got)
	}
}
