package decode

import "bytes"

// IsTLS reports whether b begins with a record of TLS application data.
func IsTLS(b []byte) bool { return bytes.HasPrefix(b, []byte("\x17\x03\x03")) }

// HasHTTP2Header reports whether b is whole frames of HTTP/2 (RFC 9113), of which one is HEADERS. The payload
// of the last may be missing, since a server reads that by itself.
func HasHTTP2Header(b []byte) (has bool) {
	const headerLength, headers, lastType, headersFlags = 9, 1, 9, 0x2d
	b = bytes.TrimPrefix(b, []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"))
	for len(b) >= headerLength && b[3] <= lastType {
		length := int(b[0])<<16 | int(b[1])<<8 | int(b[2])
		has = has || b[3] == headers && length > 0 && b[4]&^headersFlags == 0 && b[8]%2 == 1
		b = b[headerLength:]
		if len(b) == 0 || len(b) == length {
			return has
		}
		b = b[min(length, len(b)):]
	}
	return false
}
