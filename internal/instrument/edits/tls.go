package edits

const tlsConn = "crypto/tls/conn.go"

// TLS shows the plain bytes of every connection. Package rpc sets the hook.
var TLS = []Edit{
	field(tlsConn, "Conn", "repriseShow func(outgoing bool, plain []byte)"),
	before(tlsConn, "c.handshakeErr = c.handshakeFn(handshakeCtx)", "c.repriseBegin(); ", "find the socket beneath the session"),
	before(tlsConn, "c.input.Reset(data)", "if c.repriseShow != nil { c.repriseShow(false, data) }; ",
		"show a record that has been decrypted"),
	before(tlsConn, "var m int\n\tif len(b) > 1 && c.vers == VersionTLS10 {", "if c.repriseShow != nil { c.repriseShow(true, b) }; ",
		"show what is about to be encrypted"),
}
