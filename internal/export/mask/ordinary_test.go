package mask

import (
	"strings"
	"testing"
)

// Each of these used to hide all the rest of its output.
func TestAnOrdinaryRecordHidesNoLaterOneWhereverItIsCut(t *testing.T) {
	const at = "2027/01/05 12:00:01 "
	for _, records := range []string{
		`{"time":"x","msg":"wrong password :(","user":{"Password":"SECRET"}}`,
		`time=x msg="wrong password :(" password=SECRET`,
		at + `Get "http://a/?password=SECRET==": refused`,
		at + `Get "http://a/?password=": refused`,
		at + `prompt "Enter password:" shown`,
		at + `a 5" pipe, password=SECRET size="large"`,
		at + "password=SECRET\n" + at + `in the range [0,5) of "x`,
		at + "in the range [0,5 :(\n" + at + "password=SECRET",
	} {
		text := records + "\n"
		for cut := range len(text) {
			stream := New([]string{"password"}).Stream()
			got := stream.Output(text[:cut]) + stream.Output(text[cut:]) + stream.Output(at+"next\n")
			if strings.ContainsAny(strings.NewReplacer("Enter", "").Replace(got), "SECRT") || !strings.Contains(got, "next") {
				t.Errorf("%q and %q became %q", text[:cut], text[cut:], got)
				break
			}
		}
	}
}

func TestAValueAfterAQuotedPromptIsHidden(t *testing.T) {
	stream := New([]string{"password"}).Stream()
	if got := stream.Output("\"Enter password:\"\n") + stream.Output("SECRET\n"); strings.Contains(got, "SECRET") {
		t.Errorf("got %q", got)
	}
}

func TestAValueOutlastsACheckpointWhileItsLinesAreIndented(t *testing.T) {
	m := New([]string{"note"})
	whole, resumed := m.Stream(), m.Resume()
	whole.Output("note: [\n")
	for _, write := range []string{"a\n", "b\n", "]\n"} {
		whole.Output(write)
		resumed.Output(write)
	}
	if !whole.Outlasts(resumed) {
		t.Errorf("the resumed stream is trusted, and shows %q", resumed.Output("  SECRET\n"))
	}
}

func TestAValueWithDoubtfulQuotesIsHiddenToItsEnd(t *testing.T) {
	for _, start := range []string{
		`password="say "hi" to`,
		`password="{"a1": "b",`,
		`password = r"`,
		`password=b" a`,
		`password: [L" a]`,
		"password: \x1b[31m\"",
		"x=\x1b[31m\" password",
		`a 5"x pipe password="`,
		`error "bad password="`,
		`error "bad password=":a`,
	} {
		stream := New([]string{"password"}).Stream()
		got := stream.Output(start + "\n")
		for range 3 {
			got += stream.Output("SECRET\n")
		}
		if strings.Contains(got, "SECRET") {
			t.Errorf("after %q: %q", start, got)
		}
	}
}
