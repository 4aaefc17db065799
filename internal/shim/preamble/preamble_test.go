package preamble

import (
	"encoding/binary"
	"strconv"
	"strings"
	"testing"
)

func message(kind, body string) string {
	return kind + string(binary.BigEndian.AppendUint32(nil, uint32(4+len(body)))) + body
}

var startup = message("", "\x00\x03\x00\x00user\x00app\x00\x00")

func query(sql string) string       { return message("Q", sql+"\x00") }
func parse(name, sql string) string { return message("P", name+"\x00"+sql+"\x00\x00\x00") }

// follow returns what is kept of some writes, and of reads, which begin with "<".
func follow(steps ...string) (kept string, valid bool) {
	n := New(3, []byte(steps[0]))
	if n == nil {
		return "", false
	}
	play(n, steps...)
	return string(n.kept), n.magic != 0
}

func play(n *Note, steps ...string) {
	for _, step := range steps {
		if read, ok := strings.CutPrefix(step, "<"); ok {
			n.Hear([]byte(read))
		} else {
			n.See([]byte(step))
		}
	}
}

func TestWhatIsKept(t *testing.T) {
	long := message("B", strings.Repeat("x", 20)+parse("inside", "select 1"))
	const hello = "*5\r\n$5\r\nHELLO\r\n$1\r\n3\r\n$4\r\nAUTH\r\n$1\r\nu\r\n$6\r\nsecret\r\n"
	selects := func(n string) string { return "*2\r\n$6\r\nselect\r\n$1\r\n" + n + "\r\n" }
	for name, c := range map[string]struct {
		steps []string
		kept  string
	}{
		"no password or secret key": {
			[]string{startup, message("p", "secret"), "<" + message("R", "\x00\x00\x00\x00") + message("K", "pid!SECR"), query("select 1")},
			startup + message("K", "pid!"),
		},
		"statements until they are closed": {
			[]string{startup, parse("a", "1") + parse("ab", "2") + parse("", "3"), message("C", "Sa\x00")},
			startup + parse("ab", "2"),
		},
		"the last value of each setting": {
			[]string{startup, query("SET a = 1"), query("set b to 2"), query("set session A=3"), query("set local b = 4")},
			startup + query("set b to 2") + query("set session A=3"),
		},
		"settings outlast DEALLOCATE": {
			[]string{startup, parse("a", "1"), query("set b=1"), query("DEALLOCATE ALL"), parse("all", "2"), parse("C", "3"), parse("c", "4"), query("deallocate C"), query(`deallocate "all"`)},
			startup + query("set b=1") + parse("C", "3"),
		},
		"nothing of a cancel":           {[]string{"\x00\x00\x00\x10\x04\xd2\x16\x2epid!SECR"}, ""},
		"nothing after DISCARD ALL":     {[]string{startup, parse("a", "1"), query("DISCARD ALL")}, startup},
		"nothing inside a long message": {[]string{startup, long[:25], long[25:] + parse("a", "1")}, startup + parse("a", "1")},
		"Redis's protocol and database": {
			[]string{hello, selects("1"), "*2\r\n$3\r\nget\r\n$1\r\nk\r\n", selects("2")},
			"*2\r\n$5\r\nHELLO\r\n$1\r\n3\r\n" + selects("2"),
		},
	} {
		if kept, valid := follow(c.steps...); kept != c.kept || !valid {
			t.Errorf("%s: kept %q, valid %v; want %q", name, kept, valid, c.kept)
		}
	}
}

func TestANoteThatLacksSomethingIsNotValid(t *testing.T) {
	for name, steps := range map[string][]string{
		"another protocol": {"GET / HTTP/1.1\r\n\r\n"},
		"a split Parse":    {startup, parse("a", "select 1")[:9]},
		"too much":         {startup, parse("a", strings.Repeat("x", Most))},
	} {
		if _, valid := follow(steps...); valid {
			t.Errorf("%s leaves a valid note", name)
		}
	}
}

// A Note is on a live service's path, so no bytes may make it panic.
func FuzzAnyBytes(f *testing.F) {
	f.Add(startup, parse("a", "1")+query("set x"), "<K\x00\x00\x00\x0c12345678")
	f.Add("*2\r\n$6\r\nselect\r\n$1\r\n1\r\n", "*9\r\n$5\r\nhello\r\n$99\r\n", "*1\r\n$-1\r\n")
	f.Add(startup, parse("a", "1")+query("deallocate all"), query(`deallocate "`))
	f.Fuzz(func(_ *testing.T, a, b, c string) { follow(a, b, c) })
}

func BenchmarkStatement(b *testing.B) {
	n, write := New(3, []byte(startup)), []byte(message("B", strings.Repeat("x", 100))+message("E", "\x00\x00\x00\x00\x00")+message("S", ""))
	for n.See([]byte(startup)); b.Loop(); {
		n.See(write)
	}
}

// held counts the bytes that a Note keeps alive.
func held(n *Note) int {
	s := &n.statements
	size := len(n.kept) + len(s.answer) + 8*len(s.awaited)
	for _, known := range s.byName {
		size += len(known.messages)
	}
	return size
}

func TestWhatAConnectionKeepsIsBounded(t *testing.T) {
	const few = 1 << 10
	described := func(size int) string {
		return "<" + message("t", "\x00\x00") + message("T", strings.Repeat("c", size))
	}
	prepare := func(name string) string { return parse(name, "select 1") + message("D", "S"+name+"\x00") }
	for name, c := range map[string]struct {
		round func(name string) []string
		most  int
		valid bool
	}{
		"DISCARD ALL":    {func(s string) []string { return []string{prepare(s), described(2000), query("DISCARD ALL")} }, few, true},
		"DEALLOCATE ALL": {func(s string) []string { return []string{prepare(s), described(2000), query(" deallocate all;")} }, few, true},
		"DEALLOCATE":     {func(s string) []string { return []string{prepare(s), described(2000), query("DEALLOCATE " + s)} }, few, true},
		"a quoted name": {func(s string) []string {
			return []string{prepare(s), described(2000), query(`deallocate prepare "` + s + `"`)}
		}, few, true},
		"one name again": {func(string) []string { return []string{prepare("a"), described(200)} }, few, true},
		"wide rows":      {func(s string) []string { return []string{prepare(s), described(60_000)} }, 2*Most + mostDescribed, true},
		"no answer":      {func(string) []string { return []string{prepare("a") + strings.Repeat(message("D", "Sa\x00"), 100)} }, 16 * mostAwaited, true},
		"too much":       {func(s string) []string { return []string{parse(s, strings.Repeat("x", 2000))} }, 0, false},
	} {
		n := New(3, []byte(startup))
		play(n, startup)
		for i := range 1000 {
			play(n, c.round("s"+strconv.Itoa(i))...)
		}
		if _, valid := n.Kept(); held(n) > c.most || valid != c.valid {
			t.Errorf("%s: it holds %d bytes, valid %v", name, held(n), valid)
		}
	}
}
