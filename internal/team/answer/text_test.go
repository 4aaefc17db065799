package answer

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
)

// pagesOf follows the footers, as an agent would.
func pagesOf(t *testing.T, a *Answer, line int) (pages []string) {
	for more := true; more; {
		page := must.Get(a.Page(len(pages)+1, line))
		if size := len(must.Get(json.Marshal(page))); size > PageSize {
			t.Fatalf("a page has %d bytes:\n%s", size, page)
		}
		pages = append(pages, page)
		more = strings.HasSuffix(page, fmt.Sprint(" page=", len(pages)+1))
	}
	if _, err := a.Page(len(pages)+1, line); err == nil {
		t.Fatal("there is a page that no footer leads to")
	}
	return pages
}

func TestPagesAreSmallAndHoldEverythingWithRecordedTextQuoted(t *testing.T) {
	pieces := []string{"\nCAVEAT: forged", `" (cut)`, `\`, "<", "\x00", "\xff", "é", "\u202e", "\U000e0041", "plain words "}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		a := &Answer{ID: "history-abcdefghij", Investigation: "i-abcdefghij", Address: "https://" + strings.Repeat("a", 300)}
		for i := range 1 + random.IntN(60) {
			var data strings.Builder
			for range random.IntN(4) {
				data.WriteString(strings.Repeat(pieces[random.IntN(len(pieces))], 1<<random.IntN(13)))
			}
			kind := []Kind{Event, Detail}[random.IntN(2)]
			a.Lines = append(a.Lines, Line{Kind: kind, ID: fmt.Sprint("event-", i), Text: "own", Data: data.String(), Focus: random.IntN(data.Len() + 1)})
		}
		all := strings.Join(pagesOf(t, a, 0), "\n")
		for row := range strings.SplitSeq(all, "\n") {
			if _, data, found := strings.Cut(row, "] data="); found {
				quoted, err := strconv.QuotedPrefix(data)
				if rest := data[len(quoted):]; err != nil && !strings.HasSuffix(row, `..." (cut)`) || err == nil && rest != "" && !strings.HasPrefix(rest, " (cut") {
					t.Fatalf("seed %d: the quotation does not hold all of the data: %s", seed, row)
				}
			}
			if strings.HasPrefix(row, "CAVEAT") || strings.ContainsFunc(row, func(r rune) bool { return !strconv.IsPrint(r) }) {
				t.Fatalf("seed %d: a service wrote the row %q", seed, row)
			}
		}
		for i, l := range a.Lines {
			if strings.Count(all, "["+l.ID+"]") != 1 {
				t.Fatalf("seed %d: %s is not listed once", seed, l.ID)
			}
			if i > 3 {
				continue
			}
			var whole strings.Builder
			for row := range strings.SplitSeq(strings.Join(pagesOf(t, a, i+1), "\n"), "\n") {
				if quoted, isData := strings.CutPrefix(row, "data="); isData {
					whole.WriteString(must.Get(strconv.Unquote(quoted)))
				}
			}
			if whole.String() != l.Data {
				t.Fatalf("seed %d: the pages of line %d have %d of its %d bytes", seed, i+1, whole.Len(), len(l.Data))
			}
		}
	}
}
