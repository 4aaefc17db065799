package kernel

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheBudgetIsTheLowestLimitOfAnyCgroup(t *testing.T) {
	const mib = 1 << 20
	pod := "/kubepods.slice" + strings.Repeat("/"+strings.Repeat("p", 120), 3)
	var others string
	for i := range 40 {
		others += fmt.Sprintf("%d:name=other%d:%s\n", i+2, i, pod)
	}
	first := map[string]any{"/memory" + pod + "/memory.limit_in_bytes": 512 * mib, "/memory" + pod + "/memory.usage_in_bytes": 12 * mib}
	for name, c := range map[string]struct {
		list  string
		files map[string]any
		want  Budget
	}{
		"none":         {"0::/a\n", map[string]any{"/a/memory.max": "max", "/a/memory.high": "max"}, Budget{unlimited, unlimited}},
		"max":          {"0::/a\n", map[string]any{"/a/memory.max": 64 * mib, "/a/memory.high": "max", "/a/memory.current": 4 * mib}, Budget{64 * mib, 60 * mib}},
		"high":         {"0::/a\n", map[string]any{"/a/memory.max": 64 * mib, "/a/memory.high": 32 * mib, "/a/memory.current": 4 * mib}, Budget{32 * mib, 28 * mib}},
		"high above":   {"0::/a/b\n", map[string]any{"/a/b/memory.max": "max", "/a/memory.high": 32 * mib, "/a/memory.current": 8 * mib}, Budget{32 * mib, 24 * mib}},
		"listed first": {"1:memory:" + pod + "\n" + others, first, Budget{512 * mib, 500 * mib}},
		"listed last":  {others + "1:memory:" + pod + "\n", first, Budget{512 * mib, 500 * mib}},
		"unified last": {others + "0::/\n", map[string]any{"/memory.max": 64 * mib}, Budget{64 * mib, 64 * mib}},
	} {
		mount := t.TempDir()
		c.files["/list"] = strings.TrimSuffix(c.list, "\n")
		for file, text := range c.files {
			if err := os.MkdirAll(filepath.Dir(mount+file), 0o700); err != nil {
				t.Fatal(err)
			}
			if err := os.WriteFile(mount+file, fmt.Appendln(nil, text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if got := readBudget(Open(0, mount+"/list", 0), mount, 0); got != c.want {
			t.Errorf("%s: the budget is %+v, not %+v", name, got, c.want)
		}
	}
}
