package mask

import (
	"strings"
	"testing"
)

func TestAValueOfSeveralLinesIsHiddenWhenEachIsWrittenAlone(t *testing.T) {
	for _, text := range []string{"password: 'a\nSECRET'\n", "{'password': 'a}\nSECRET'}\n", "password = `a\nSECRET`\n", "password:\n- a\n- SECRET\n", "password: it's SECRET\n"} {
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
