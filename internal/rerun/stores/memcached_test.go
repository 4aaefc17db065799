package stores

import "testing"

// The first command passes the second, within the model's own error.
func TestCommandsOfMemcachedMeetOnlyOnAKey(t *testing.T) {
	for commands, words := range map[[2]string]string{
		{"get a\r\n", "set b 0 0 1\r\na\r\n"}:     "",
		{"get a\r\n", "gets a\r\n"}:               "",
		{"incr a 1\r\n", "delete b\r\n"}:          "",
		{"get b a\r\n", "set a 0 0 3\r\n150\r\n"}: `"get b a" got its recorded answer, though "set a 0 0 3 150" may now come before it`,
		{"get a\r\n", "flush_all\r\n"}:            "before it",
	} {
		s, rerun := stage(asking{0, "a", 10, 12, "END\r\n"}, asking{1, "b", 11, 11, "STORED\r\n"}, asking{2, "c", 50, 50, "END\r\n"})
		for i, text := range append(commands[:], "get c\r\n") {
			s.Recorded[i].Request, rerun[i].Request = []byte(text), []byte(text)
		}
		if s.Protocol = ProtocolOf(s.Recorded); s.Protocol != Memcached {
			t.Fatalf("%q is taken for %v", commands, s.Protocol)
		}
		expect(t, commands[0], s.Check(rerun, 0, 2*ms), words)
	}
}
