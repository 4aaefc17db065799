//go:build measure

package verdicts

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/test/browser"
)

// The tour takes the path from an alert to a post-mortem on three of the held-back systems, and logs how long each view takes.
func TestThePageOnOtherSystems(t *testing.T) {
	toured := slices.DeleteFunc(slices.Clone(heldBack), func(s system) bool {
		return !slices.Contains([]string{"duplicate account", "lost item", "stale replica"}, s.name)
	})
	eachExperiment(t, "heldback", toured, func(x *experiment) {
		x.raiseAlert("CustomersComplain")
		x.Parallel()
		x.tour()
	})
}

func (x *experiment) servePage() (url string, stop func() error) {
	ui := exec.Command(binaries+"/reprise", slices.Concat([]string{"ui", "--json", "--config", "fleet/config.yaml", "--keep", "kept"}, x.scratchFlags())...)
	ui.Dir = x.dir
	url, stop, err := browser.Serve(ui)
	x.must(err)
	x.Cleanup(func() { x.must(stop()) })
	return url, stop
}

func (x *experiment) tour() {
	url, stop := x.servePage()
	page := browser.Open(x.Context(), func(err error) { x.Fatal(err) })
	defer page.Close()
	view := func(name, selector string) string {
		began := time.Now()
		x.eventually("the page shows the "+name, func() bool {
			return browser.Eval[bool](page, "document.querySelector('"+selector+", .notice:not(.loading), .complaint:not(:empty)') != null")
		})
		x.Logf("the %s took %.1f s", name, time.Since(began).Seconds())
		x.shoot(page, strings.ReplaceAll(x.name+" "+name, " ", "-"))
		return page.See(selector, "")
	}

	page.Go(url)
	view("landing page", "button.alert")
	page.Click("button.alert", "CustomersComplain")
	page.Type(x.incident)
	page.Click(".start button", "Find")
	view("story", ".lists .request-span")
	story, address := page.See(".events", ""), page.Address()
	page.Click(".button.explain", "")
	if verdict := view("cause", ".verdict"); !strings.HasPrefix(verdict, "Confirmed") {
		x.Error("the page says:", verdict)
	}
	view("two runs", ".run.rerun")

	began := time.Now()
	report := saveReport(page, "url.path, msg")
	x.Logf("saving the report took %.1f s", time.Since(began).Seconds())
	for _, id := range regexp.MustCompile(`case-\d+`).FindAllString(report+story, -1) {
		if id != x.incident {
			x.Fatalf("the story of %s, or its report, has %s", x.incident, id)
		}
	}
	x.must(os.WriteFile(x.dir+"/report.html", []byte(report), 0o644))
	page.Go("file://" + x.dir + "/report.html")
	view("report", ".confirmed")

	x.must(stop())
	url, _ = x.servePage()
	page.Go(url + "&" + address[strings.Index(address, "#")+1:])
	times := regexp.MustCompile(`\d\d:\d\d:\d\d\.\d+~?`) // each window corrects its stamps for itself
	if again := view("story after a restart", ".events"); times.ReplaceAllString(again, "") != times.ReplaceAllString(story, "") {
		x.Errorf("the story was\n%s\nand is\n%s", story, again)
	}
	if complaints := page.Complaints(); len(complaints) > 0 {
		x.Error(complaints)
	}
}
