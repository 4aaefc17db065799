package verdicts

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"reprise.dev/reprise/test/browser"
	"reprise.dev/reprise/test/needs"
)

var screenshots = flag.String("screenshots", "", "keep pictures of the page and the report in this `folder`")

func TestFromAnAlertToAPostMortem(t *testing.T) {
	f := newFleet(t)
	f.add("desk", desk, nil)
	f.up(desk)
	var seat string
	window := f.recordCalmly(patience+aftermath, func() { seat = f.stage(race{path: "/memory", ports: [2]int{desk, desk}, gap: near}, true) })
	second := f.delivery(window, "desk", "second-"+seat)
	f.checkReports(window, seat, second.ID)

	needs.Programs(t)
	f.raiseAlert("DoubleBooking")
	ui := exec.Command(binaries+"/reprise", "ui", "--json", "--config", f.dir+"/fleet/config.yaml")
	url, stop, err := browser.Serve(ui)
	f.must(err)
	defer func() { f.must(stop()) }()
	page := browser.Open(t.Context(), func(err error) { t.Fatal(err) })
	defer page.Close()

	page.Go(url)
	page.Click("button.alert", "DoubleBooking")
	page.Type(seat)
	f.shoot(page, "landing")
	page.Click(".start button", "Find")
	page.Click(".event.output", doubleBooking)
	f.shoot(page, "symptom")
	page.Click("form.symptom button", "Find the cause")
	if verdict := page.See(".verdict, .notice:not(.loading)", ""); !strings.HasPrefix(verdict, "Confirmed") || !strings.Contains(verdict, second.ID) {
		t.Fatalf("the cause is %s, and the page says: %s", second.ID, verdict)
	}
	page.See(".plot-row.cured .plot-dot", "")
	page.See(".run.rerun", "The rerun")
	f.shoot(page, "cause")
	if saved := saveReport(page, "url.path"); !strings.Contains(saved, "--delay "+second.ID) || !strings.Contains(saved, "/memory") || strings.Contains(saved, "paying for") {
		t.Errorf("the saved report lacks the proof or a field, or holds a line that was not asked for:\n%s", saved)
	}

	page.Go("file://" + f.dir + "/explained.html")
	page.See(".confirmed", second.ID)
	f.shoot(page, "report")
	if complaints := page.Complaints(); len(complaints) > 0 {
		t.Error(complaints)
	}
}

// saveReport has the page save one with some fields, and returns its text.
func saveReport(page *browser.Page, fields string) string {
	browser.Eval[bool](page, `(real => URL.createObjectURL = blob => real(window.saved = blob))(URL.createObjectURL),
		addEventListener('click', e => e.target.download && e.preventDefault()), true`)
	page.Click("form.report input", "")
	page.Type(fields + "\r")
	page.See(".saved a[download]", "post-mortem.html")
	return browser.Eval[string](page, "saved.text()")
}

func (f *fleet) checkReports(window, seat, cause string) {
	check := func(file string, flags, wanted, unwanted []string) {
		f.ok(append([]string{"report", window, "--about", seat, "-o", file}, flags...)...)
		text, err := os.ReadFile(filepath.Join(f.dir, file))
		f.must(err)
		for _, want := range append(wanted, seat, "<svg", cause) {
			if !strings.Contains(string(text), want) {
				f.Errorf("%s lacks %q", file, want)
			}
		}
		if found := regexp.MustCompile(strings.Join(append(unwanted, `<script|src=|href="[^#]|url\(`), "|")).Find(text); found != nil {
			f.Errorf("%s holds %q", file, found)
		}
	}
	check("plain.html", nil, nil, []string{"/memory", "second-", "paying for", doubleBooking})
	check("raw.html", []string{"--raw"}, []string{"/memory", "second-", "paying for"}, nil)
	check("explained.html", []string{"--symptom", "DOUBLE B", "--show", "url.path", "--print", cause + "=len(os.Args)*1111"},
		[]string{"/memory", "Confirmed", "shop/main.go", "--delay " + cause, "<pre>3333</pre>"}, []string{"second-", "paying for", doubleBooking})

	for args, want := range map[string]int{"--about nothing-holds-this -o none.html": 1, "--about " + seat + " -o plain.html": 2, "--about " + seat + " --print x -o none.html": 2} {
		_, stderr, code := f.run(append([]string{"report", window}, strings.Fields(args)...)...)
		if _, err := os.Stat(f.dir + "/none.html"); code != want || err == nil {
			f.Errorf("report %s exits %d, want %d, or leaves a file: %s", args, code, want, stderr)
		}
	}
}

// raiseAlert starts Alertmanager and its webhook, and waits until an alert has been pinned.
func (f *fleet) raiseAlert(name string) {
	const webhook, manager = 9094, 9093
	f.must(os.WriteFile(f.dir+"/token", []byte("secret\n"), 0o600))
	receiver := exec.CommandContext(f.Context(), binaries+"/reprise", "alerts", "--config", f.dir+"/fleet/config.yaml", "--listen", f.at(webhook), "--token-file", f.dir+"/token")
	f.must(receiver.Start())
	f.Cleanup(func() { _ = receiver.Wait() }) // it has been killed

	dir := f.folder()
	f.must(os.WriteFile(dir+"/alertmanager.yml", fmt.Appendf(nil, `
route: {receiver: reprise, group_wait: 0s}
receivers: [{name: reprise, webhook_configs: [{url: "http://%s/alerts", http_config: {authorization: {credentials: secret}}}]}]`, f.at(webhook)), 0o644))
	f.serve(dir, "prometheus-alertmanager", "--config.file=alertmanager.yml", "--storage.path=.", "--cluster.listen-address=", "--web.listen-address="+f.at(manager))
	f.eventually("Alertmanager takes an alert", func() bool {
		return exec.Command("amtool", "--alertmanager.url=http://"+f.at(manager), "alert", "add", name).Run() == nil
	})
	f.eventually("the alert is pinned", func() bool {
		pins, _, _ := f.run("pin", "list")
		return strings.Contains(pins, "alert/"+name)
	})
}

func (f *fleet) shoot(page *browser.Page, name string) {
	if *screenshots == "" {
		return
	}
	for _, scheme := range []string{"light", "dark"} {
		f.must(os.WriteFile(filepath.Join(*screenshots, name+"-"+scheme+".png"), page.Screenshot(scheme), 0o644))
	}
}
