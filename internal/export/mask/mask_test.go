package mask

import (
	"strings"
	"testing"
)

func TestASecretNeverGetsOut(t *testing.T) {
	m := New([]string{"card_number", "authorization"})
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
		{m.HTTP, "200\n\ncard_number=SECRET", "withheld"},
		{m.Output, `msg=paid user.card_number="a \" SECRET" cents=3` + "\n", "cents=3\n"},
		{m.Output, `msg="paid with card_number=SECRET today" url=/a?card_number=SECRET`, "today"},
		{m.Output, `{"card_number":"SECRET"}` + "\nplain words\n", "plain words"},
		{m.Output, `got {"card_number": "SECRET"}`, "withheld"},
		{m.Output, "{\n \"a\": 1,\n \"card_number\": [\n  \"SECRET\"\n ]\n}\n", `"a": 1`},
	} {
		if got := c.mask(c.text); strings.Contains(got, "SECRET") || !strings.Contains(got, c.kept) {
			t.Errorf("%q became %q; want the secret gone, and %q there", c.text, got, c.kept)
		}
	}
	if got := New(nil).Body("\x00"); got != "\x00" {
		t.Errorf("with nothing to hide, a body became %q", got)
	}
}
