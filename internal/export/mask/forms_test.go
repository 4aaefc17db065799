package mask

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
)

// outputCutAt masks one line of output that is cut into two writes, and then the next record.
func outputCutAt(text string, cut int) string {
	s := New([]string{"card_number", "password", "api-key"}).Stream()
	return s.Output(text[:cut]) + s.Output(text[cut:]) + s.Output("level=INFO msg=next\n")
}

func TestOtherSpellingsOfANameAreFound(t *testing.T) {
	for _, text := range []string{
		"card number: SECRET", "API key: SECRET", "card.number=SECRET", "/pay?card+number=SECRET",
		"passwords: [SECRET]", `{"card_numbers":["SECRET"]}`, "PGPASSWORD=SECRET", "dbpassword=SECRET",
		`data:"\010password\022SECRET"`,
		`level=INFO field="card_number" got=SECRET`,
		`{"attr":"password","value":"SECRET"}`, `{"args":["password=","SECRET"]}`,
	} {
		for cut := range len(text) {
			if got := outputCutAt(text+"\n", cut); strings.Contains(got, "SECRET") || !strings.Contains(got, "next") {
				t.Errorf("%q and %q became %q", text[:cut], text[cut:], got)
				break
			}
		}
	}
}

func TestBytesAsGoPrintsThemAreHidden(t *testing.T) {
	for _, c := range []struct {
		print func([]byte) string
		tilde string // how it prints the secret
	}{
		{func(b []byte) string { return fmt.Sprintf("got %v\n", b) }, "126"},
		{func(b []byte) string { return fmt.Sprintf("got %#v\n", b) }, "7e"},
		{func(b []byte) string { return fmt.Sprintf("got % x\n", b) }, "7e"},
		{func(b []byte) string { return fmt.Sprintf("level=INFO body=\"%v\"\n", b) }, "126"},
		{hex.Dump, "7e"},
	} {
		for pad := range 16 {
			text := c.print([]byte(strings.Repeat(" ", pad) + `{"password":"~~~~~~~~~~~~~~~~~~~~"}`))
			for cut := range strings.Index(text, "\n") {
				got := outputCutAt(text, cut)
				if strings.Contains(strings.ReplaceAll(got, c.tilde+" bytes", ""), c.tilde) || strings.Contains(got, "~") || !strings.Contains(got, "next") {
					t.Fatalf("%q and %q became %q", text[:cut], text[cut:], got)
				}
			}
		}
	}
}

func TestANameThatSpansTwoLinesOfBase64IsFound(t *testing.T) {
	encoded := base64.StdEncoding.EncodeToString([]byte(strings.Repeat(" ", 51) + `{"password":"SECRET SECRET"}`))
	text := encoded[:76] + "\n" + encoded[76:] + "\n"
	for _, cut := range []int{0, 40, 77} {
		if got := outputCutAt(text, cut); strings.Contains(got, encoded[88:96]) || !strings.Contains(got, "next") {
			t.Errorf("%q and %q became %q", text[:cut], text[cut:], got)
		}
	}
}

func TestAHexDumpHidesNoLaterLine(t *testing.T) {
	if got := outputCutAt(hex.Dump([]byte(`{["`)), 0); !strings.Contains(got, "next") {
		t.Errorf("got %q", got)
	}
}

func TestTextWithNoMaskedNameIsKept(t *testing.T) {
	for _, text := range []string{
		fmt.Sprintf("got %v\n", []byte(`{"order":"1"}`)), "passwordless login, discardNumber=7, a card, number 3\n",
		"10000000  12345 rows\n", strings.Repeat(strings.Repeat("QUJD", 16)+"\n", 2),
	} {
		if got := outputCutAt(text, 0); !strings.HasPrefix(got, text) {
			t.Errorf("%q became %q", text, got)
		}
	}
}
