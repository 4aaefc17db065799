package baseline

import (
	"slices"
	"testing"

	"reprise.dev/reprise/internal/shim/abi"
)

func TestAConnectionThatWasNeverUsedBringsOnlyAHandshake(t *testing.T) {
	record := func(kind byte) []byte { return []byte{kind, 3, 3, 0, 2, 1, 0} }
	hello, change, sealed := record(22), record(20), record(23)
	for name, c := range map[string]struct {
		turns [][]byte
		want  bool
	}{
		"a hello":                {[][]byte{hello}, true},
		"TLS 1.3":                {[][]byte{hello, slices.Concat(change, sealed)}, true},
		"TLS 1.2":                {[][]byte{hello, slices.Concat(hello, change, hello)}, true},
		"TLS 1.3, with data":     {[][]byte{hello, slices.Concat(change, sealed, sealed)}, false},
		"TLS 1.3, data later":    {[][]byte{hello, sealed, sealed}, false},
		"TLS 1.2, with data":     {[][]byte{hello, slices.Concat(hello, change, hello, sealed)}, false},
		"the beginning of more":  {[][]byte{hello, slices.Concat(sealed, sealed[:6])}, false},
		"another protocol":       {[][]byte{[]byte("PING 1234\r\n")}, false},
		"data with no handshake": {[][]byte{sealed}, false},
	} {
		o := &Opening{Opened: 1}
		for _, b := range c.turns {
			o.Exchanges = append(o.Exchanges, &Exchange{Answers: []Input{{Record: abi.Record{Result: int64(len(b))}, Payload: b}}})
		}
		if got := o.BringsOnlyAHandshake(); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
