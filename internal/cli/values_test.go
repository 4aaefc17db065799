package cli

import (
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestFlagsReadAsFilesDo(t *testing.T) {
	for _, c := range []struct{ command, flag, text, want string }{
		{"windows", "last", "7d", "168h0m0s"},
		{"pull", "last", "20 min", "20m0s"},
		{"races", "most", "010", "10"},
		{"record", "ring-size", "64Mi", "64MiB"},
		{"record", "ring-size", "1048576", "1MiB"},
	} {
		cmd, _, err := new(app).root().Find([]string{c.command})
		must.Do(t, err)
		err = cmd.Flags().Set(c.flag, c.text)
		if got := cmd.Flag(c.flag).Value.String(); err != nil || got != c.want {
			t.Errorf("%s --%s %s gives %s, %v", c.command, c.flag, c.text, got, err)
		}
	}
}
