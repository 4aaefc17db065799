package verdicts

import (
	"bufio"
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"debug/buildinfo"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/oauth2-proxy/mockoidc"

	"reprise.dev/reprise/test/browser"
	"reprise.dev/reprise/test/needs"
)

const serverPort, providerPort, alertsPort = 7601, 7602, 7603

// recordedText is in the story's requests and output, and so must be in no masked answer.
var recordedText = regexp.MustCompile(`first-seat|second-seat|paying for|/memory|Go-http-client|refused\\n`)

// startServer returns its address, and a function that kills it.
func (f *fleet) startServer(flags ...string) (address string, kill func()) {
	cmd := exec.Command(binaries+"/reprise", append([]string{"serve", "--json", "--config", "fleet/config.yaml", "--log-level", "warn"}, flags...)...)
	cmd.Dir, cmd.Stderr = f.dir, os.Stderr
	out, err := cmd.StdoutPipe()
	f.must(err)
	f.must(cmd.Start())
	kill = sync.OnceFunc(func() {
		_, _ = cmd.Process.Signal(syscall.SIGKILL), cmd.Wait() // which says that it was killed
	})
	f.Cleanup(kill)
	var said struct{ URL string }
	f.must(json.NewDecoder(bufio.NewReader(out)).Decode(&said))
	return said.URL, kill
}

// serveAlone has only what the contract promises: an address.
func (tm team) serveAlone() {
	address, _ := tm.startServer("--listen", tm.at(0))
	a := tm.connect(&mcp.StreamableClientTransport{Endpoint: address + "/mcp"})
	if tools := a.tools(); len(tools) != 15 {
		tm.Errorf("the owner has the tools %v", tools)
	}
	opened := tm.part(a.ask("history", args{"text": tm.seat, "around": tm.when.Format(time.RFC3339)}), `investigation=(\S+)`)
	tm.eventually("its time is pinned", func() bool { return strings.Contains(tm.ok("pin", "list"), "investigation/"+opened) })
	tm.part(a.ask("close", args{"investigation": opened}), "has closed it")
	tm.eventually("the pin is removed", func() bool { return !strings.Contains(tm.ok("pin", "list"), opened) })

	program, err := buildinfo.ReadFile(binaries + "/reprise")
	tm.must(err)
	for _, module := range program.Deps {
		if strings.Contains(module.Path, "mockoidc") || strings.Contains(module.Path, "chromedp") {
			tm.Errorf("the product holds %s", module.Path)
		}
	}
}

// A served team has a server with TLS and an identity provider.
type served struct {
	team
	url      string
	provider *mockoidc.MockOIDC
	trusting *http.Transport
	keyHash  string
}

// Each right has a group, and a program with a token for every right but that one.
var rights = []string{"read", "bodies", "pull", "inject"}

func tokenWithout(right string) string { return "a-token-for-all-but-" + right }

func (tm team) serveTheTeam() {
	needs.Programs(tm)
	s := &served{team: tm, url: "https://" + tm.at(serverPort)}
	s.configure()
	flags := []string{"--listen", tm.at(serverPort), "--settings", "server.yaml", "--data-dir", "team"}
	_, kill := tm.startServer(flags...)

	first, address := s.goFromAnAlertToItsCause()
	seen := first.See(".trail", "")
	kill()
	tm.startServer(flags...)
	first.Go(address) // with no new sign-in
	first.See("#who", "oncall@example.com")
	s.openAsAColleague(address, seen)
	investigation := tm.part(address, `/(i-\w+)`)
	s.refuseOnThePage(address)
	s.refuseToPrograms(investigation, path.Base(address))
	s.useTheCommandLine(first, investigation)

	log, err := os.ReadFile(tm.dir + "/team/audit.jsonl")
	tm.must(err)
	tm.part(string(log), `"who":"oncall@example.com","subject":"oncall","operation":"explain"`)
	tm.part(string(log), `"who":"reader@example.com".*"operation":"state".*"refused":true`)
	tm.eventually("the recorders name the person too", func() bool {
		said, _, _ := tm.fleet.run("audit")
		return regexp.MustCompile(`client for "oncall@example.com"(?s).*injector for "token:without-pull"\s+\w+\s+apply`).MatchString(said)
	})
}

func (s *served) write(name string, content []byte) {
	s.must(os.WriteFile(s.dir+"/"+name, content, 0o600))
}

func (s *served) configure() {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	s.must(err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(s.host)}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour)}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	s.must(err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	s.must(err)
	s.write("tls.crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}))
	s.write("tls.key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}))
	certificate, err := x509.ParseCertificate(signed)
	s.must(err)
	s.trusting = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}, DisableKeepAlives: true}
	s.trusting.TLSClientConfig.RootCAs.AddCert(certificate)
	hash := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	s.keyHash = base64.StdEncoding.EncodeToString(hash[:])

	s.provider, err = mockoidc.NewServer(nil)
	s.must(err)
	listener, err := net.Listen("tcp", s.at(providerPort))
	s.must(err)
	s.must(s.provider.Start(listener, nil))
	s.Cleanup(func() { s.provider.Server.Close() })
	s.write("client-secret", []byte(s.provider.ClientSecret))

	groups, tokens := args{}, []args{}
	for _, right := range rights {
		groups[right] = []string{right}
		others := slices.DeleteFunc(slices.Clone(rights), func(other string) bool { return other == right })
		tokens = append(tokens, args{"name": "without-" + right, "sha256": fmt.Sprintf("%x", sha256.Sum256([]byte(tokenWithout(right)))), "groups": others})
	}
	settings, err := json.Marshal(args{
		"url": s.url, "tls": args{"certificate": "tls.crt", "key": "tls.key"}, "groups": groups, "tokens": tokens,
		"oidc":           args{"issuer": s.provider.Issuer(), "client_id": s.provider.ClientID, "client_secret_file": "client-secret"},
		"searchable_ids": []string{`seat-\d{4}`}, "symptoms": []string{doubleBooking},
	})
	s.must(err)
	s.write("server.yaml", settings)
}

// signIn opens an address in a new browser, as someone in some groups.
func (s *served) signIn(address, name string, groups ...string) *browser.Page {
	s.provider.QueueUser(&mockoidc.MockUser{Subject: name, Email: name + "@example.com", EmailVerified: true, Groups: groups})
	page := browser.Open(s.Context(), func(err error) { s.Fatal(err) }, chromedp.Flag("ignore-certificate-errors-spki-list", s.keyHash))
	s.Cleanup(page.Close)
	page.Go(address)
	page.See("#who", name+"@example.com")
	return page
}

// submit fills in the fields of a form, and presses its button. It is one step, so no refresh of the page comes between.
func submit(page *browser.Page, form string, values ...string) {
	page.See(form, "")
	encoded, _ := json.Marshal(append([]string{}, values...)) // strings always encode
	browser.Eval[bool](page, fmt.Sprintf(`{
		const form = document.querySelector(%q), fields = form.querySelectorAll('input, textarea');
		%s.forEach((value, i) => { fields[i].value = value; });
		form.querySelector('button').click();
		true
	}`, form, encoded))
}

// await is See for what a command on the server must first answer, which has no bound on a busy machine.
func (s *served) await(page *browser.Page, operation, text string) {
	s.eventually(operation+" has ended", func() bool {
		return browser.Eval[bool](page, fmt.Sprintf(`Boolean(document.querySelector('.complaint[role=alert]:not(:empty), .notice.bad') ||
			document.querySelector('.summary:not(.running) .mono')?.textContent.startsWith(%q))`, operation))
	})
	if said := page.See("main", ""); !strings.Contains(said, text) {
		s.Fatalf("after %s, the page does not say %q, but: %s", operation, text, said)
	}
}

// sendAlert is Alertmanager, and returns the link that its message would have.
func (s *served) sendAlert() string {
	s.write("alerts-token", []byte("secret"))
	receiver := exec.Command(binaries+"/reprise", "alerts", "--config", "fleet/config.yaml", "--listen", s.at(alertsPort), "--token-file", "alerts-token")
	receiver.Dir = s.dir
	s.must(receiver.Start())
	defer func() { _, _ = receiver.Process.Kill(), receiver.Wait() }() // which says that it was killed
	fired := s.when.UTC().Format(time.RFC3339Nano)
	s.eventually("the alert is taken", func() bool {
		body := fmt.Sprintf(`{"alerts": [{"labels": {"alertname": "DoubleBooking"}, "annotations": {"for": "0s"}, "startsAt": %q}]}`, fired)
		request, err := http.NewRequest("POST", "http://"+s.at(alertsPort)+"/alerts", strings.NewReader(body))
		s.must(err)
		request.Header.Set("Authorization", "Bearer secret")
		response, err := client.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return s.url + "/alert/DoubleBooking?" + url.Values{"at": {fired}, "text": {s.seat}}.Encode()
}

const theNote = "The second booking looked before the first had paid. <img src=x>"

// goFromAnAlertToItsCause returns the page, and the address of the cause.
func (s *served) goFromAnAlertToItsCause() (*browser.Page, string) {
	link := s.sendAlert()
	page := s.signIn(link, "oncall", "read", "bodies", "some-other-group")
	page.See("aside h2", "DoubleBooking")
	page.See("aside", "Its time was pinned")
	investigation := s.part(page.Address(), `/(i-\w+)`)
	s.part(s.ok("pin", "list"), "investigation/"+investigation)

	submit(page, "form.history", "first-"+s.seat) // which a reader must not learn of
	s.await(page, "history", "who=first-")
	page.Go(link)
	page.Click("form.history button", "Search")
	s.await(page, "history", "DOUBLE BOOKING of "+s.seat)
	if !strings.Contains(page.Address(), investigation) {
		s.Errorf("the alert's link led to %s, and then to %s", investigation, page.Address())
	}
	page.Click(".row.choosable", "DOUBLE BOOKING")
	submit(page, "form.state", "seat")
	s.await(page, "state", `seat = "`+s.seat)
	browser.Eval[bool](page, "history.back(), true")
	submit(page, "form.explain")
	s.await(page, "explain", "Cause 1, CONFIRMED")
	page.See(".row", "shop/main.go:")
	address, _, _ := strings.Cut(page.Address(), "?")
	submit(page, ".rows form.rerun")
	s.await(page, "rerun", "CURED, and confirmed")
	page.See(".trail", "CURED")
	submit(page, "form.note", theNote)
	page.See(".note", theNote)
	if complaints := page.Complaints(); complaints != nil {
		s.Errorf("the console has %q", complaints)
	}
	return page, address
}

func (s *served) openAsAColleague(address, seen string) {
	page := s.signIn(address, "colleague", "read", "bodies")
	defer page.Close()
	s.await(page, "explain", "Cause 1, CONFIRMED")
	if sees := page.See(".trail", theNote); sees != seen {
		s.Errorf("after a restart a colleague sees\n%s\nand not\n%s", sees, seen)
	}
	browser.Eval[bool](page, `[...document.querySelectorAll('a.entry')][1].click(), true`)
	s.await(page, "history", "DOUBLE BOOKING of "+s.seat)
	page.Click(".row.choosable", "DOUBLE BOOKING")
	submit(page, "form.trace")
	s.await(page, "trace", "paying for")
}

func (s *served) refuseOnThePage(address string) {
	stranger := s.signIn(address, "stranger", "pull", "inject", "bodies")
	stranger.See(".notice", "needs the right read")
	stranger.Close()

	page := s.signIn(address, "reader", "read")
	defer page.Close()
	s.await(page, "explain", "Cause 1, CONFIRMED")
	page.See(".trail", theNote)
	browser.Eval[bool](page, `[...document.querySelectorAll('a.entry')][1].click(), true`)
	s.await(page, "history", "desk gets POST from outside")
	page.Click(".row.choosable", "desk prints")
	page.See(".chosen-event", "")
	if leak := recordedText.FindString(browser.Eval[string](page, "document.documentElement.outerHTML")); leak != "" {
		s.Errorf("the masked page holds %q", leak)
	}
	browser.Eval[bool](page, `document.querySelector('aside details').open = true`)
	for _, c := range []struct {
		form, right string
		values      []string
	}{
		{"form.state", "bodies", nil}, {"aside form.history", "bodies", []string{"who=f"}}, {"form.explain", "bodies", []string{"who=[a-m]"}},
		{"form.pull", "pull", []string{"2027-01-01T00:00:00Z", "2027-01-01T00:00:01Z"}}, {"form.fault_apply", "inject", []string{harmlessFault}},
	} {
		submit(page, c.form, c.values...)
		page.See(c.form+" .complaint", "needs the right "+c.right)
	}
}

const harmlessFault = `faults: [{kind: delay, to: desk, by: 1ms, for: 10m}]`

type bearing struct {
	token string
	next  http.RoundTripper
}

func (b bearing) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+b.token)
	return b.next.RoundTrip(r)
}

// api returns the status and the body of an answer, once it has come.
func (s *served) api(c *http.Client, operation string, question args) (int, string) {
	for {
		encoded, err := json.Marshal(question)
		s.must(err)
		response, err := c.Post(s.url+"/api/"+operation+"?results=true", "application/json", bytes.NewReader(encoded))
		s.must(err)
		body, err := io.ReadAll(response.Body)
		s.must(err)
		s.must(response.Body.Close())
		var a struct{ ID, State string }
		if s.must(json.Unmarshal(body, &a)); a.State != "running" {
			return response.StatusCode, string(body)
		}
		operation, question = "show", args{"id": a.ID}
	}
}

// refuseToPrograms has each program ask one question of each right, by the API and by MCP. It must be refused just that of the right which it lacks.
func (s *served) refuseToPrograms(investigation, cause string) {
	masked := &http.Client{Transport: bearing{tokenWithout("bodies"), s.trusting}}
	_, trail := s.api(masked, "show", args{"id": investigation})
	_, explained := s.api(masked, "show", args{"id": cause})
	event := s.part(explained, `"id":"(\S+?)","text":"It first shows at"`)
	questions := map[string]struct {
		operation string
		arguments args
	}{
		"read":   {"show", args{"id": investigation}},
		"bodies": {"state", args{"window": cause, "event": event}},
		"pull":   {"pull", args{"from": s.began.Format(time.RFC3339Nano), "to": s.when.Format(time.RFC3339Nano)}},
		"inject": {"fault_list", args{}},
	}
	for _, lacked := range rights {
		c := &http.Client{Transport: bearing{tokenWithout(lacked), s.trusting}}
		a := s.connect(&mcp.StreamableClientTransport{Endpoint: s.url + "/mcp", HTTPClient: c})
		for right, q := range questions {
			isRefused, refusal := right == lacked || right == "bodies" && lacked == "read", "needs the right "+lacked
			status, body := s.api(c, q.operation, q.arguments)
			if want := map[bool]int{true: http.StatusForbidden, false: http.StatusOK}[isRefused]; status != want || isRefused != strings.Contains(body, refusal) {
				s.Errorf("without %s, the API answers %s with %d: %.500s", lacked, q.operation, status, body)
			}
			if text, failed := a.try(q.operation, q.arguments); isRefused != (failed && strings.Contains(text, refusal)) || isRefused == strings.HasPrefix(text, "id=") {
				s.Errorf("without %s, MCP answers %s with: %.500s", lacked, q.operation, text)
			}
		}
	}

	// Without bodies, a program gets from the id to the verdict, and sees nothing that a service wrote on the way.
	a := s.connect(&mcp.StreamableClientTransport{Endpoint: s.url + "/mcp", HTTPClient: masked})
	history := a.ask("history", args{"text": s.seat, "investigation": investigation})
	causes := a.ask("explain", args{"window": s.part(history, answerID), "symptom": doubleBooking})
	s.part(causes, `Cause 1, CONFIRMED`)
	failure, _ := a.try("rerun", args{"window": cause, "delay": []string{event + "=1s"}}) // a line of output cannot be delayed
	s.part(failure, `It failed: its command gave an error\. \(masked\)`)
	all := []string{trail, history, causes, failure}
	for _, id := range regexp.MustCompile(`"id":"((?:history|trace|explain|rerun)-\w+)"`).FindAllStringSubmatch(trail, -1) {
		_, body := s.api(masked, "show", args{"id": id[1]})
		all = append(all, body)
	}
	if leak := recordedText.FindString(strings.Join(all, "\n")); leak != "" || len(all) < 9 {
		s.Errorf("%d masked answers hold %q:\n%s", len(all), leak, strings.Join(all, "\n"))
	}
	if status, body := s.api(&http.Client{Transport: s.trusting}, "show", args{}); status != http.StatusUnauthorized {
		s.Errorf("with no token, the API answers %d: %s", status, body)
	}
}

// useTheCommandLine is on a laptop with no config and no key.
func (s *served) useTheCommandLine(page *browser.Page, investigation string) {
	laptop := *s.fleet
	laptop.dir = s.TempDir()
	laptop.env = []string{"REPRISE_CONFIG=", "XDG_CONFIG_HOME=" + laptop.dir, "REPRISE_SERVER=" + s.url}
	page.Click("form.token button", "Token")
	login := exec.Command(binaries+"/reprise", "login", s.url, "--ca-file", s.dir+"/tls.crt")
	login.Env, login.Stdin = append(os.Environ(), laptop.env...), strings.NewReader(page.See(".secret", ""))
	said, err := login.CombinedOutput()
	s.must(err)
	s.part(string(said), "You are oncall@example.com")

	events := list[struct{ Events []event }](&laptop, "history", s.seat, "--around", s.when.Format(time.RFC3339), "--investigation", investigation, "-o", "story")[0].Events
	second := events[slices.IndexFunc(events, func(e event) bool { return strings.Contains(e.Body, "who=second-") })]
	s.part(laptop.ok("trace", "story", second.ID), "DOUBLE BOOKING of "+s.seat)
	if o := laptop.judge("story", second, cure, doubleBooking, s.seat, "what-if"); o.Verdict != "cured" || !o.Confirmed {
		s.Errorf("by the server, the verdict is %+v", o)
	}
	laptop.ok("investigation", "note", investigation, "--", "-- from a laptop")
	s.part(laptop.ok("investigation", "show", investigation), "-- from a laptop")
	for _, flag := range []string{"--scratch", "--faults"} {
		if _, said, code := laptop.run("rerun", "story", "--delay", second.ID+"=1s", flag, "server.yaml", "-o", "never"); code != 2 {
			s.Errorf("a server's file can be named with %s: %d, %s", flag, code, said)
		}
	}
	relay := exec.Command(binaries+"/reprise", "mcp")
	relay.Env = login.Env
	s.part(s.connect(&mcp.CommandTransport{Command: relay}).ask("show", args{"id": investigation}), "-- from a laptop")

	span := []string{"pull", "--from", s.began.Format(time.RFC3339Nano), "--to", s.when.Format(time.RFC3339Nano), "-o", "pulled"}
	if _, said, code := laptop.run(span...); code != 1 || !strings.Contains(said, "needs the right pull") {
		s.Errorf("without the right, a pull exits %d: %s", code, said)
	}
	person := laptop.env
	laptop.env = append(slices.Clone(person), "REPRISE_TOKEN="+tokenWithout("inject"))
	laptop.ok(span...)
	laptop.ok("replay", "pulled")
	s.part(laptop.ok("history", "pulled", s.seat), "who=second-") // here, since the window is
	laptop.env = append(slices.Clone(person), "REPRISE_TOKEN="+tokenWithout("pull"))
	s.must(os.WriteFile(laptop.dir+"/faults.yaml", []byte(harmlessFault), 0o600))
	for _, command := range [][]string{{"fault", "apply", "faults.yaml"}, {"fault", "clear"}} {
		s.eventually(fmt.Sprint("the host confirms ", command), func() bool { // a command waits only some seconds for that
			_, _, code := laptop.run(command...)
			listed, _, listCode := s.fleet.run("fault", "list")
			return code == 0 && listCode == 0 && strings.Contains(listed, "delay") == (command[1] == "apply")
		})
	}

	laptop.env = person
	browser.Eval[bool](page, `document.querySelector('#token').close(), true`)
	page.Click("form.sign_out button", "Sign out")
	page.See(".notice", "You have signed out")
	if _, said, code := laptop.run("investigation", "show"); code != 1 || !strings.Contains(said, "not signed in") {
		s.Errorf("after signing out, the token gives %d: %s", code, said)
	}
}
