package format

import (
	"bytes"
	"reflect"
	"testing"
)

// A node of 0.4 decompresses a summary, and refuses it if any bytes follow the fields that it knows.
func TestTheNewFieldsOfASummaryAreWhereEarlierVersionsSkipThem(t *testing.T) {
	old := Summary{Host: "h", Cluster: "us", Since: 1, Time: 2, Peers: []Peer{{Address: "10.0.0.1"}}}
	s := old
	s.ClockError, s.Kernel, s.Ends = -5, KernelSample{Clock: 1, Before: 2, After: 3, Switches: 4}, []PeerEnds{{Ends: []End{6}}}
	if got, want := must(decompress(s.Encode()[2:])), must(decompress(old.Encode()[2:])); !bytes.Equal(got, want) {
		t.Errorf("0.4 would read %x, and not %x", got, want)
	}
	if got, err := ParseSummary(s.Encode()); err != nil || !reflect.DeepEqual(*got, s) {
		t.Errorf("got %+v, %v", got, err)
	}
}
