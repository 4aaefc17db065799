package mask

import (
	"bytes"
	"compress/gzip"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestABareValueIsHiddenUntilANewRecordWhereverItIsCut(t *testing.T) {
	for _, c := range []struct{ text, next string }{
		{"password = first line\nSECRET\n\nmore SECRET\n", logged + "next"},
		{logged + "password=abc\nSECRET==\n", "level=INFO msg=next"},
		{"user=ada password: abc\nSECRET\nthe password SECRET\nSECRET\n", "next id=3"},
		{"password=a old_password=b\nSECRET\n", "next: 3"},
		{"#12 set password=abc\nSECRET\n", "#13 next"},
		{"[api] 10:00:00 password=abc\nSECRET\n", "[db] 10:00:01 next"},
		{"password = <<text_end\na=1 SECRET\ntext_end\n", logged + "next"},
		{"stamp,password\ntime=1,SECRET\n", strings.Repeat(logged+"next\n", linesAfterTable)},
		{logged + "UPDATE u SET password=$1\n" + logged + "with [SECRET]\n" + logged + "$1 is SECRET\n", logged + "next"},
		{`level=WARN msg="wrong password" input=SECRET` + "\n" + `{"msg":"wrong password","attempt":"SECRET"}` + "\n", "next"},
	} {
		for size := 0; size <= len(c.text); size++ {
			s, got := New([]string{"password"}).Stream(), ""
			for rest := c.text; rest != ""; {
				n := min(size, len(rest))
				if size == 0 {
					n = strings.IndexByte(rest, '\n') + 1
				}
				got, rest = got+s.Output(rest[:n]), rest[n:]
			}
			got += s.Output(c.next + "\n")
			inPieces := size > 0 && strings.Contains(c.text, "wrong") // such a record is withheld only from the name on
			if strings.Contains(got, "SEC") || strings.Contains(got, "RET") || !inPieces && !strings.Contains(got, "next") {
				t.Errorf("in writes of %d bytes, %q became %q", size, c.text, got)
				break
			}
		}
	}
}

func TestAValueThatHasEndedHidesNoLaterLine(t *testing.T) {
	for _, line := range []string{`password="a"`, "password=a user=ada", "{Password:a}", "password=[a]", "changed the password of ada"} {
		if got := outputOf(line, "plain words"); !strings.Contains(got, "plain words") {
			t.Errorf("after %q: %q", line, got)
		}
	}
}

func TestBase32EntitiesAndCompressedBytesAreHidden(t *testing.T) {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	must.Get(w.Write([]byte(strings.Repeat(`{"password":"SECRET"}`, 20))))
	must.Do(t, w.Close())
	texts := []string{"pass&#119;&#x6f;rd=SECRET", base64.StdEncoding.EncodeToString(zipped.Bytes()), hex.EncodeToString(zipped.Bytes())}
	encoded := base32.StdEncoding.EncodeToString([]byte("a=1234567 password=SECRET"))
	for skip := range 8 {
		texts = append(texts, encoded[skip:], strings.ToLower(encoded[skip:]))
	}
	for _, text := range texts {
		if got := outputOf("got " + text); strings.Contains(got, text[len(text)-12:]) || strings.Contains(got, "SECRET") {
			t.Errorf("%q became %q", text, got)
		}
	}
	if other := base32.StdEncoding.EncodeToString([]byte("user=ada order=12345")); !strings.Contains(outputOf(other), other) {
		t.Error("base32 with no name was hidden")
	}
}

func TestAValueBeforeItsNameIsHidden(t *testing.T) {
	for _, line := range []string{
		"level=INFO value=SECRET key=password", `<input value="SECRET" name="password">`, `{"html":"<input value='SECRET' name='password'>"}`,
		logged + "{Value:SECRET Name:password}", logged + `got {"value":"SECRET","key":"password"}`, `{"keys":["id","password"],"vals":[1,"SECRET"]}`,
	} {
		if got := outputOf(line); strings.Contains(got, "SECRET") {
			t.Errorf("%q became %q", line, got)
		}
		for cut := range strings.Index(line, "SECRET") { // what an earlier write held has been shown by then
			if got := outputCutAt(line+"\n", cut); strings.Contains(got, "SECRET") {
				t.Errorf("%q and %q became %q", line[:cut], line[cut:], got)
			}
		}
	}
}

func TestAValueBeforeItsNameIsHiddenInOtherShapes(t *testing.T) {
	for _, write := range []string{
		"- value: SECRET\n  name: password", "- value: |\n    a\n    SECRET\n  name: password", logged + "set {\n \"Value\": \"SECRET\",\n \"Name\": \"password\"\n}",
		"value = SECRET, key = password", "{'value': 'SECRET', 'key': 'password'}", "new_val=SECRET key=password", "{NewValue:SECRET Field:password}",
		"value\t= SECRET key = password", "{NewVal:SECRET Key:password}", "<e><value>SECRET</value><name>password</name></e>",
		`<e><value type="string">SECRET</value><name>password</name></e>`, "<e><ns:value>SECRET</ns:value><ns:name>password</ns:name></e>",
		"<e><val>SECRET</val><key>password</key></e>", "<e><NewValue>SECRET</NewValue><Field>password</Field></e>",
		"{DBVal:SECRET Key:password}", "{QueryArgs:[SECRET] Key:password}", "{sqlParams:[SECRET] Key:password}",
	} {
		if got := outputOf(logged + "first\n" + write); strings.Contains(got, "SECRET") || !strings.Contains(got, "first") {
			t.Errorf("%q became %q", write, got)
		}
	}
	if got := New([]string{"password"}).HTTP("GET /set?id=3&value=SECRET&key=password\n\n"); !strings.HasPrefix(got, "GET /set?id=3&value=***\n") {
		t.Errorf("a query became %q", got)
	}
	for _, write := range []string{logged + "value=kept\n" + logged + "password=a", `{"value":"kept"}` + "\n" + `{"password":"a"}`, "interval=kept password=a"} {
		if got := outputOf(write); !strings.Contains(got, "kept") {
			t.Errorf("%q became %q", write, got)
		}
	}
}

func TestABracketThatClosesNothingDoesNotEndABareValue(t *testing.T) {
	if got := outputOf("password: abc)", "SECRET"); strings.Contains(got, "SECRET") {
		t.Errorf("got %q", got)
	}
}

func TestCompressedBytesAreHiddenBehindAPrefixOrEscapes(t *testing.T) {
	for _, magic := range []string{gzipMagic + "\x00", zstdMagic} {
		raw := magic + "\x01({[compressed"
		encoded := base64.RawURLEncoding.EncodeToString([]byte(raw))
		for _, text := range []string{"GET /state/" + encoded, "session_" + encoded, strconv.Quote(raw), strconv.Quote(strconv.Quote(raw)), url.QueryEscape(raw)} {
			if got := outputOf(text, logged+"next"); strings.Contains(got, text[len(text)-10:]) || !strings.Contains(got, "next") {
				t.Errorf("%q became %q", text, got)
			}
		}
	}
}
