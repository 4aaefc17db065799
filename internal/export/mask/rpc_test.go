package mask

import (
	"strings"
	"testing"
)

func TestRPCsThatHTTPCarriesDoNotLeak(t *testing.T) {
	for message, secret := range map[string]string{
		"/s.S/Pay\nCard-Bin: CgQ0MTEx\n\n":                                 "CgQ0MTEx",
		"/s.S/Pay?base64=1&encoding=proto&message=CgQ0MTEx\n\n":            "CgQ0MTEx",
		"/s.S/Pay\nGrpc-Encoding: gzip\n\n\x01\x00\x00\x00\x06\n\x044111":  "4111",
		"200\nContent-Type: application/grpc-web-text\n\nAAAAAAYKBDQxMTE=": "KBDQxMTE",
	} {
		if masked := New([]string{"card_number"}).HTTP(message); strings.Contains(masked, secret) {
			t.Errorf("%q is exported as %q", message, masked)
		}
	}
}
