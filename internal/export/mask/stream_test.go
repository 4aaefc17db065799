package mask

import (
	"strings"
	"testing"
)

func TestAValueOfSeveralLinesIsHiddenWhenEachIsWrittenAlone(t *testing.T) {
	for _, text := range []string{"password: 'a\nSECRET'\n", "{'password': 'a}\nSECRET'}\n", "password = `a\nSECRET`\n", "password:\n- a\n- SECRET\n", "password: it's SECRET\nuser: ada\n"} {
		stream := New([]string{"password"}).Stream()
		var got strings.Builder
		for line := range strings.Lines(text + "plain words\n") {
			got.WriteString(stream.Output(line))
		}
		if strings.Contains(got.String(), "SECRET") || !strings.Contains(got.String(), "plain words") {
			t.Errorf("%q became %q", text, got.String())
		}
	}
}

func TestALogLineInsideABracketedValueIsHidden(t *testing.T) {
	for _, c := range []struct{ start, end string }{
		{"note=[first", "]"}, {"{Note:{Text:first", "}}"}, {`note "first`, `"`}, {"{ID:1 Note:first", "}"},
		{`got "the note is first`, `"`}, {`a 5" pipe, note="first`, `" and a 6" one`}, {"note=['a]", "']"},
		{"note=[" + strings.Repeat("long ", 1<<18), "]"},
	} {
		lines := []string{"2027/01/05 12:00:01 " + c.start + "\n", "2027/01/05 12:00:02 SECRET" + c.end + "\n"}
		for _, writes := range [][]string{lines, {lines[0] + lines[1]}} {
			stream, got := New([]string{"note"}).Stream(), ""
			for _, write := range append(writes, "2027/01/05 12:00:03 next\n") {
				got += stream.Output(write)
			}
			if strings.Contains(got, "SECRET") || !strings.Contains(got, "next") {
				t.Errorf("%.80q became %.200q", writes, got)
			}
		}
	}
}

func TestALogLineInTheSameWriteAsABareValueIsHidden(t *testing.T) {
	for _, start := range []string{"note=first", "{Note:a}", `note="a" note=b`} {
		stream := New([]string{"note"}).Stream()
		got := stream.Output("2027/01/05 12:00:01 "+start+"\n2027/01/05 12:00:02 SECRET\n") + stream.Output("2027/01/05 12:00:03 next\n")
		if strings.Contains(got, "SECRET") || !strings.Contains(got, "next") {
			t.Errorf("%q became %q", start, got)
		}
	}
}

func TestAStrayQuoteOrBracketInAnEarlierRecordHidesNothing(t *testing.T) {
	for _, stream := range []*Stream{New([]string{"note"}).Stream(), New([]string{"note"}).Resume()} {
		got := stream.Output("a 5\" pipe :(\n2027/01/05 12:00:01 \"(\" note=SEC") + stream.Output("RET\n2027/01/05 12:00:02 next")
		if strings.Contains(got, "RET") || !strings.Contains(got, "next") {
			t.Errorf("got %q", got)
		}
	}
}

func TestALogLineInsideAValueThatNeverClosesIsHidden(t *testing.T) {
	for _, start := range []string{"note=[first", "{Note:{Text:first", `note "first`} {
		lines := []string{"2027/01/05 12:00:01 " + start + "\n", "2027/01/05 12:00:02 SECRET\n"}
		for _, writes := range [][]string{lines, {lines[0] + lines[1]}} {
			stream, got := New([]string{"note"}).Stream(), ""
			for _, write := range writes {
				got += stream.Output(write)
			}
			if strings.Contains(got, "SECRET") {
				t.Errorf("%q became %q", writes, got)
			}
		}
	}
}
