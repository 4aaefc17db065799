package cli

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/pflag"
)

func TestAFaultGoesToAServerOnlyIfThatIsClearlyMeant(t *testing.T) {
	var asked atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Store(true)
		http.Error(w, `{"reason": "denied", "message": "the server refuses"}`, http.StatusForbidden)
	}))
	defer server.Close()
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	config := t.TempDir() + "/absent.yaml"
	for _, c := range []struct{ envServer, envConfig, flags, says string }{
		{server.URL, "", "", "the server refuses"},
		{"", config, "--server " + server.URL, "the server refuses"},
		{server.URL, "", "--config " + config, "absent.yaml"},
		{server.URL, config, "", "both a server and a config"},
		{"", "", "--server " + server.URL + " --config " + config, "both a server and a config"},
		{"", "", "--server " + strings.Replace(server.URL, "http", "ftp", 1), "not a server's URL"},
	} {
		t.Setenv("REPRISE_SERVER", c.envServer)
		t.Setenv("REPRISE_CONFIG", c.envConfig)
		var out strings.Builder
		code := Main(append([]string{"fault", "clear"}, strings.Fields(c.flags)...), &out, &out)
		if code == 0 || !strings.Contains(out.String(), c.says) || asked.Swap(false) != (c.says == "the server refuses") {
			t.Errorf("%+v exits %d: %s", c, code, &out)
		}
	}
}

func TestAServerTakesEveryFlagThatNamesNoFile(t *testing.T) {
	root := new(app).root()
	for path, s := range servedCommands {
		cmd, _, _ := root.Find(strings.Fields(path))
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if !s.takes(f.Name) && !slices.Contains([]string{"output", "scratch", "faults", "resolve"}, f.Name) { // the last goes with --binary
				t.Errorf("a server does not take %s --%s", path, f.Name)
			}
		})
	}
}

func TestATextThatIsNotUTF8IsNotSentAsAnother(t *testing.T) {
	t.Setenv("REPRISE_CONFIG", "")
	var out strings.Builder
	if code := Main([]string{"history", "M\xfcller", "--server", "http://127.0.0.1:1"}, &out, &out); code != exitUsage || !strings.Contains(out.String(), "UTF-8") {
		t.Errorf("it exits %d: %s", code, &out)
	}
}
