package fleet

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// background runs a program until the test ends.
func (f *fleet) background(args ...string) {
	cmd := exec.CommandContext(f.Context(), args[0], args[1:]...)
	f.must(cmd.Start())
	f.Cleanup(func() { _ = cmd.Wait() }) // the test's end has killed it
}

func TestAMonitorThatSamplesOffloadsStillShowsTheSeal(t *testing.T) {
	t.Parallel()
	f, address := larkspur(t, 12), loopback()+".1:7403"
	f.background(program("reprise"), "monitor", "--config", f.path("fleet/config.yaml"), "--metrics", address, "--every", "1s")
	f.eventually("one scrape has the seal and the samples", func() bool {
		reply, err := http.Get("http://" + address + "/metrics")
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		page, err := io.ReadAll(reply.Body)
		return err == nil && strings.Contains(string(page), "\nreprise_seal_lag_seconds ") && strings.Contains(string(page), "\nreprise_offload_samples_total{")
	})
}

func TestPrometheusSeesWhoHoldsTheSealBack(t *testing.T) {
	t.Parallel()
	f, ip := larkspur(t, 12), loopback()+".1"
	// The monitor has no key to what is recorded.
	f.must(os.CopyFS(f.path("monitor/keys"), os.DirFS(f.path("fleet/keys"))))
	f.must(os.Remove(f.path("monitor/keys/data.identity")))
	config := strings.ReplaceAll(f.read(f.path("fleet/config.yaml")), f.path("fleet/keys"), "keys")
	f.must(os.WriteFile(f.path("monitor/config.yaml"), []byte(config), 0o600))
	f.background(program("reprise"), "monitor", "--config", f.path("monitor/config.yaml"), "--metrics", ip+":7403", "--every", "1s")
	if a := f.exits(1, "pull", "--config", f.path("monitor/config.yaml"), "--last", "1s", "-o", f.path("never")); !strings.HasPrefix(a.stderr, "reprise: reading what was recorded takes the key") {
		t.Errorf("a pull without the key must blame nothing else: %v", a)
	}

	targets := []string{ip + ":7403"}
	agents := f.nodes("agent-")
	for _, n := range append(f.nodes("recorder-"), agents...) {
		address := f.read(filepath.Join(n.DataDir, "ready"))
		reply, err := http.Get("http://" + address + "/readyz")
		f.must(err)
		if f.must(reply.Body.Close()); reply.StatusCode != http.StatusOK {
			t.Errorf("%s is not ready: %s", n.Name, reply.Status)
		}
		targets = append(targets, address)
	}
	rules, err := filepath.Abs("../../deploy/prometheus/rules.yaml")
	f.must(err)
	f.must(os.WriteFile(f.path("prometheus.yaml"), fmt.Appendf(nil, `{
		global: {scrape_interval: 2s, evaluation_interval: 1s}, rule_files: [%q],
		scrape_configs: [{job_name: reprise, static_configs: [{targets: ["%s"]}]}]}`, rules, strings.Join(targets, `", "`)), 0o600))
	f.background("prometheus", "--config.file", f.path("prometheus.yaml"), "--storage.tsdb.path", f.path("series"), "--web.listen-address", ip+":9090")
	sees := func(query string) {
		t.Helper()
		f.eventually("Prometheus has "+query, func() bool {
			time.Sleep(200 * time.Millisecond)
			reply, err := http.Get("http://" + ip + ":9090/api/v1/query?query=" + url.QueryEscape(query))
			if err != nil {
				return false
			}
			defer reply.Body.Close()
			var answer struct{ Data struct{ Result []any } }
			return json.NewDecoder(reply.Body).Decode(&answer) == nil && len(answer.Data.Result) > 0
		})
	}
	sees(fmt.Sprint("sum(up) == ", len(targets)))
	sees("sum(reprise_agent_processes) == 12 and sum(reprise_copies) == 9 and count(reprise_process_longest_stall_seconds{cause='checkpoint'} > 0) == 12")
	// An alert on a name that nothing shows would never fire. These two are shown only when there is cause.
	for _, name := range regexp.MustCompile(`reprise_\w+`).FindAllString(f.read(rules), -1) {
		if name != "reprise_recent_holes" && name != "reprise_archive_lag_seconds" {
			sees(name)
		}
	}

	f.signal(syscall.SIGSTOP, agents[0])
	sees(fmt.Sprintf("reprise_seal_waiting_for{host=%q} and on() reprise_seal_lag_seconds > 6", agents[0].Host))
	f.signal(syscall.SIGCONT, agents[0])
	sees("absent(reprise_seal_waiting_for) and on() reprise_seal_lag_seconds")

	// An agent that loses its spool and its rings makes a hole.
	f.signal(syscall.SIGSTOP, agents[0])
	time.Sleep(2 * time.Second)
	f.remove(agents[0].HostDir)
	f.must(os.RemoveAll(agents[0].DataDir))
	f.restart(syscall.SIGKILL, agents[0])
	sees(`ALERTS{alertname="RepriseHasHoles", alertstate="firing"}`)
}

func TestDoctorSaysWhatToFix(t *testing.T) {
	t.Parallel()
	f := larkspur(t, 12)
	type finding struct{ Level, Subject, Fix string }
	failures := func(code int, args ...string) (subjects []string) {
		for _, found := range list[finding](f, f.exits(code, append([]string{"doctor"}, args...)...)) {
			if found.Level == "failure" && found.Fix != "" {
				subjects = append(subjects, found.Subject)
			}
		}
		return subjects
	}
	failures(0, program("larkspur"))
	failures(0, "--host", "us-1")
	f.signal(syscall.SIGSTOP, f.node("recorder-eu-2"))
	defer f.signal(syscall.SIGCONT, f.node("recorder-eu-2"))
	want := fmt.Sprint([]string{"recorder recorder-eu-2", program("peer-stock"), program("reprise"), "/bin/sh"})
	if got := failures(1, program("peer-stock"), program("reprise"), "/bin/sh"); fmt.Sprint(got) != want {
		t.Errorf("it finds fault with %v, want %v", got, want)
	}
}
