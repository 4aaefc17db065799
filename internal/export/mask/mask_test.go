package mask

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"net/url"
	"strconv"
	"strings"
	"testing"
)

func TestASecretNeverGetsOut(t *testing.T) {
	m := New([]string{"card_number", "authorization"})
	output := func(text string) string { return m.Stream().Output(text) }
	for _, c := range []struct {
		mask       func(string) string
		text, kept string
	}{
		{m.Body, `{"order":[{"cardNumber":"SECRET","cents":12345678901234567890}]}`, `"cents":12345678901234567890`},
		{m.Body, `{"card_number":{"digits":["SECRET"]},"a":"<"}`, `"a":"<"`},
		{m.Body, `{"inner":"{\"card_number\":\"SECRET\"}","a":1}`, `"a":1`},
		{m.Body, `{"card_number":"SECRET", "cut sh`, "withheld"},
		{m.Body, `"SECRET"`, "withheld"},
		{m.Body, `4111111111111111`, "withheld"},
		{m.Body, `{} SECRET`, "withheld"},
		{m.Body, "\x12\x06SECRET", "withheld"},
		{m.HTTP, "GET /a?b=1&card-number=SECRET&c=2\nAuthorization: Bearer SECRET\n\n", "b=1&card-number=***&c=2"},
		{m.HTTP, "200\nSet-Cookie: a=1; card_number=SECRET\n\n" + `{"card_number":"SECRET"}`, "a=1;"},
		{m.HTTP, "GET /a?user%5Bcard_number%5D=SECRET&c=2\n\n", "c=2"},
		{m.HTTP, "GET /\nCookie: a=1; card_number=\"a SECRET\"\nAccept: b\n\n", "Accept: b"},
		{m.Body, `{"fields":[{"key":"card_number","value":"SECRET"}],"pair":["card_number","SECRET"],"a":1}`, `"a":1`},
		{m.Body, `{"oldCardNumber":"SECRET","cardNumberAgain":"SECRET","EUCardNumber":"SECRET","discardNumber":7}`, `"discardNumber":7`},
		{m.Body, `{"card_number2":"SECRET","a":1}`, `"a":1`},
		{m.Body, `{"key":"card_number","value":"SECRET.card_number"}`, "key"},
		{m.Body, `[{"op":"replace","path":"/user/card_number","value":"SECRET"}]`, "/user/"},
		{output, "got {Cents:3 NewCardNumber:SECRET}\n", "Cents:3"},
		{m.HTTP, "200\n\ncard_number=SECRET", "withheld"},
		{output, `msg=paid user.card_number="a \" SECRET" cents=3` + "\n", "cents=3\n"},
		{output, `msg="paid with card_number=SECRET today" url=/a?card_number=SECRET`, "paid with"},
		{output, `msg="paid with card_number=a SECRET" cents=3` + "\n", "cents=3\n"},
		{output, "level=INFO card_number=SECRET cents=3\n", "card_number=*** cents=3\n"},
		{output, `{"card_number":"SECRET"}` + "\nplain words\n", "plain words"},
		{output, `got {"card_number": "SECRET"}`, "withheld"},
		{output, "{\n \"a\": 1,\n \"card_number\": [\n  \"SECRET\"\n ]\n}\n", `"a": 1`},
	} {
		if got := c.mask(c.text); strings.Contains(got, "SECRET") || !strings.Contains(got, c.kept) {
			t.Errorf("%q became %q; want the secret gone, and %q there", c.text, got, c.kept)
		}
	}
	if got := New(nil).Body("\x00"); got != "\x00" {
		t.Errorf("with nothing to hide, a body became %q", got)
	}
}

// secret shares no letter with anything around it, so that one letter of it in a result is a leak.
const secret = "ЖЖЖЖ ЖЖЖЖ"

// forms are ways to give a name a value.
var forms = []string{
	"NAME=VALUE", "NAME: VALUE", `NAME="VALUE"`, `{"NAME":"VALUE"}`, `{"a":{"NAME":{"b":["VALUE"]}}}`,
	"{User:ada NAME:VALUE}", "map[NAME:[VALUE]]", `user:"ada" NAME:"VALUE"`, "<NAME>VALUE</NAME>", "--NAME VALUE",
	"a[NAME]=VALUE", "NAME.inner=VALUE", "a=1\nNAME=VALUE", "a=1&NAME=VALUE", "\x1b[36mNAME\x1b[0m=VALUE",
	"{\n \"NAME\": [\n\"VALUE\",\n\"VALUE\"\n]\n}", "NAME:\n  a: VALUE\n  b: VALUE", "NAME:\nVALUE",
	"NAME=a\n  VALUE", "NAME=-----BEGIN KEY-----\nVALUE\nVALUE\n-----END KEY-----", "NAME=\"a\nVALUE\"",
	`level=INFO msg=paid NAME="VALUE" a=1`, "level=INFO NAME=VALUE",
	"NAME=[a\nLOG VALUE]", "{NAME:{Text:a\nLOG VALUE}}", "{User:ada NAME:a\nLOG VALUE\nLOG VALUE}", "NAME \"a\nLOG VALUE\"",
	"got \"NAME is a\nLOG VALUE\"", "NAME=-----BEGIN KEY-----\nLOG VALUE\n-----END KEY-----", "f(NAME, `a)\nLOG VALUE`)",
}

// An encoding wraps a text. Each leaves the secret's bytes in a form that leaks can recognize.
var encodings = []func(string) string{
	strconv.Quote,
	url.QueryEscape,
	func(s string) string { b, _ := json.Marshal(map[string]string{"a": s}); return string(b) },
	func(s string) string { return "level=INFO msg=got body=" + strconv.Quote(s) },
	func(s string) string { return "2027/01/05 10:00:00 got " + s },
}

func leaks(text string) bool { return strings.Contains(text, "Ж") || strings.Contains(text, "D0%") }

func plant(random *rand.Rand) string {
	name := []string{"card_number", "CardNumber", "CARD-NUMBER", "user.cardNumber"}[random.IntN(4)]
	log := []string{"2027/01/05 10:00:01", "level=INFO", "I0105 10:00:01"}[random.IntN(3)]
	text := strings.NewReplacer("NAME", name, "LOG", log, "VALUE", secret).Replace(forms[random.IntN(len(forms))])
	for range random.IntN(4) {
		text = encodings[random.IntN(len(encodings))](text)
	}
	return text
}

func FuzzASecretInAnyEncodingCutAnywhere(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	m := New([]string{"card_number"})
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		for range 500 {
			text := plant(random)
			line := strings.ReplaceAll(text, "\n", " ")
			for _, got := range []string{m.Body(text), m.HTTP("GET /?" + url.QueryEscape(text) + "\nX: " + line + "\n\n" + text)} {
				if leaks(got) {
					t.Fatalf("%q became %q", text, got)
				}
			}
			output, socket := m.Stream(), m.Stream()
			var pieces, printed, sent []string
			for rest := "start\n" + text + "\n"; rest != ""; {
				n := 1 + random.IntN(min(len(rest), 1<<random.IntN(8)))
				pieces, printed, sent = append(pieces, rest[:n]), append(printed, output.Output(rest[:n])), append(sent, socket.Body(rest[:n]))
				rest = rest[n:]
			}
			if leaks(strings.Join(printed, "")) || leaks(strings.Join(sent, "")) {
				t.Fatalf("%q became %q and %q", pieces, printed, sent)
			}
			const next = "level=INFO msg=next\n"
			if got := output.Output(next); got != next {
				t.Fatalf("after %q, a whole record became %q", pieces, got)
			}
		}
	})
}

func TestEncodedBytesThatHoldAMaskedNameAreHidden(t *testing.T) {
	m := New([]string{"card_number"})
	for _, encode := range []func([]byte) string{base64.StdEncoding.EncodeToString, base64.RawURLEncoding.EncodeToString, hex.EncodeToString} {
		for pad := range 3 {
			hidden, other := encode([]byte(strings.Repeat(" ", pad)+`{"card_number":"SECRET"}`)), encode([]byte(`{"order":"1"}`))
			if got, want := m.Body(`["`+hidden+`","`+other+`"]`), `["***","`+other+`"]`; got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		}
	}
}

func TestAValueThatIsSentByItselfIsWithheld(t *testing.T) {
	s := New([]string{"card_number"}).Stream()
	got := s.Body(`{"card_number":`) + s.Body(`["SECRET"]`) + s.Body("}\n") + s.Body(`{"a":1}`)
	if strings.Contains(got, "SECRET") || !strings.Contains(got, `{"a":1}`) {
		t.Errorf("got %s", got)
	}
}

func TestOutputThatBeginsAtAnUnknownPlaceMayBeInsideAValue(t *testing.T) {
	s := New([]string{"card_number"}).Resume()
	got := s.Output("SECRET\n") + s.Output("plain words\n")
	if strings.Contains(got, "SECRET") || !strings.Contains(got, "plain words") {
		t.Errorf("got %s", got)
	}
}

// At quadratic cost these take hours, and the test binary's own time limit fails them.
func TestMaskingTakesLinearTime(t *testing.T) {
	m := New([]string{"password"})
	for _, unit := range []string{"a=", "%25", `\`, "p_", "_", "A", `a="`, "password=1&", " password=1", "[", "password:\n", "1 ", "p ", "&#38;", "password=a\nb\n", "value=1\n password\n"} {
		text := strings.Repeat(unit, (1<<20)/len(unit))
		m.HTTP("GET /?" + text + "\nX: " + text + "\n\n" + text)
		m.Stream().Output("msg=" + text + "\n")
	}
}

func TestALogLineInsideAQuotedValueIsHidden(t *testing.T) {
	const text = "2027/01/05 12:00:01 note=\"first\n2027/01/05 12:00:02 SECRET\"\n2027/01/05 12:00:03 next\n"
	if got := New([]string{"note"}).Stream().Output(text); strings.Contains(got, "SECRET") || !strings.Contains(got, "next") {
		t.Errorf("%q became %q", text, got)
	}
}
