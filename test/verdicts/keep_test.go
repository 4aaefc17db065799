package verdicts

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"
)

// The exit codes of "reprise test".
const gone, there, undecided = 0, 1, 6

// keep writes an incident's file, and returns its text.
func (f *fleet) keep(window, symptom, about string, flags ...string) string {
	f.Helper()
	kept := list[struct {
		Bytes int
		Holds []string
	}](f, append([]string{"keep", window, "--symptom", symptom, "--about", about, "-o", about + ".json"}, flags...)...)[0]
	file, err := os.ReadFile(f.dir + "/" + about + ".json")
	f.must(err)
	f.Logf("%s has %d bytes, and holds %q", about, kept.Bytes, kept.Holds)
	if kept.Bytes != len(file) || len(file) > 100_000 {
		f.Errorf("%s has %d bytes, and is said to have %d", about, len(file), kept.Bytes)
	}
	return string(file)
}

// expectOfTest runs a kept incident on some builds, each as SERVICE=NAME, and checks the exit code, and that the answer has some words.
func (f *fleet) expectOfTest(about string, code int, words string, builds ...string) {
	f.Helper()
	args := []string{"test", about + ".json", "--json"}
	for _, build := range builds {
		service, name, _ := strings.Cut(build, "=")
		args = append(args, "--binary", service+"="+f.cinemaBuild(name))
	}
	began := time.Now()
	stdout, stderr, got := f.run(args...)
	f.Logf("%s on %v, in %.1f s: %s", about, builds, time.Since(began).Seconds(), stdout)
	var result struct{ Verdict string }
	_ = json.Unmarshal([]byte(stdout), &result) // bad usage has none
	if got != code || result.Verdict != map[int]string{gone: "cured", there: "persists", undecided: "inconclusive"}[code] || !strings.Contains(stdout+stderr, words) {
		f.Errorf("%s on %v exits %d; want %d, and %q:\n%s%s", about, builds, got, code, words, stdout, stderr)
	}
}

// cinemaBuild returns the path of a build of the cinema, or else of another program.
func (f *fleet) cinemaBuild(name string) string {
	if _, err := os.Stat(binaries + "/" + name); err == nil && name != "fixed" && name != "broken" {
		return binaries + "/" + name
	}
	b, err := os.ReadFile(binaries + "/cinema")
	f.must(err)
	b = bytes.ReplaceAll(b, []byte("build:original"), fmt.Appendf(nil, "%-14s", name))
	if name == "reworded" {
		b = bytes.ReplaceAll(b, []byte(doubleBooking), []byte("SOLD ONCE MORE"))
	}
	f.must(os.WriteFile(f.dir+"/"+name, b, 0o755))
	return f.dir + "/" + name
}

// upCinema starts a front, two desks, a ledger and a service that no story needs, and has other customers come during recordings.
func (f *fleet) upCinema(env map[string]string) {
	const front = till
	env["LEDGER"], env["UNREAD_PASSWORD"] = "http://"+f.at(ledger), "hunter2"
	for name, port := range map[string]int{"front": front, "desk-1": desk, "desk-2": otherDesk} {
		f.add(name, port, env)
		process := f.processes[len(f.processes)-1]
		process["command"].([]string)[0] = binaries + "/cinema"
	}
	f.add("ledger", ledger, nil)
	f.add("till", proxy, nil)
	f.up(front, desk, otherDesk, ledger)
	f.traffic = func(n int) {
		if n%5 == 0 {
			f.call("POST", front, fmt.Sprintf("/sell?store=memory&desk=%s&seat=bystander-%d", f.at(otherDesk), time.Now().UnixNano()))
		}
	}
}

// sellTwice has two sales of a new seat overlap, at two desks or twice at one, and returns the seat once that has been reported.
func (f *fleet) sellTwice(path, store string, second int, newSeat func() string) (seat string) {
	for isSoldTwice := false; !isSoldTwice; {
		seat = newSeat()
		sell := func(at int) {
			f.call("POST", till, fmt.Sprintf("%s?store=%s&desk=%s&seat=%s", path, store, f.at(at), seat))
		}
		var both sync.WaitGroup
		both.Go(func() { sell(desk) })
		f.eventually("the first sale has begun", func() bool { return f.printed("paying for " + seat) })
		sell(second)
		both.Wait()
		isSoldTwice = f.count("paying for "+seat) == 2
	}
	f.eventually("the second sale is reported", func() bool { return f.printed(doubleBooking + " of " + seat) })
	return seat
}

func anySeat() string { return fresh("seat") }

// forget leaves nothing of the fleet or of a window.
func (f *fleet) forget(window string) {
	f.ok("down", "--dir", "fleet")
	f.must(os.RemoveAll(f.dir + "/fleet"))
	f.must(os.RemoveAll(f.dir + "/" + window))
}

func TestAKeptIncidentIsARegressionTest(t *testing.T) {
	f := newFleet(t)
	f.upCinema(map[string]string{})
	// The front makes a ticket's name up, and only once a request that is not the story's has opened the hall.
	newTicket := func() string {
		f.call("POST", till, "/open")
		reply, err := http.Get("http://" + f.at(till) + "/ticket")
		f.must(err)
		defer reply.Body.Close()
		name, err := io.ReadAll(reply.Body)
		f.must(err)
		return strings.TrimSpace(string(name))
	}
	var seat, swept, ticket string
	window := f.recordCalmly(near, func() {
		ticket = f.sellTwice("/redeem", "memory", desk, newTicket)
		seat, swept = f.sellTwice("/sell", "memory", desk, anySeat), f.sellTwice("/sell", "swept", desk, anySeat)
	})
	for _, about := range []string{seat, swept, ticket} {
		if file := f.keep(window, doubleBooking, about); strings.Contains(file, "bystander-") || strings.Contains(file, "hunter2") {
			t.Errorf("a file holds what its story did not need:\n%s", file)
		}
	}
	if _, stderr, code := f.run("keep", window, "--symptom", doubleCharge, "--about", seat, "-o", "none"); code != 1 || !strings.Contains(stderr, "no match") {
		t.Errorf("a story with no symptom exits %d: %s", code, stderr)
	}
	f.forget(window)

	for _, about := range []string{seat, swept, ticket} {
		f.expectOfTest(about, there, doubleBooking, "front=tidied", "desk=tidied", "ledger=shop", "till=shop")
		f.expectOfTest(about, gone, "", "front=tidied", "desk=tidied,fixed", "ledger=shop")
	}
	f.expectOfTest(seat, there, "its recorded replies stood in", "front=fixed", "desk=cinema")
	f.expectOfTest(seat, gone, "front ran on the build of desk", "desk=fixed")
	f.expectOfTest(seat, undecided, "--binary desk=PATH", "ledger=shop")

	// None of these shows the symptom, and none has fixed it.
	f.expectOfTest(seat, undecided, "this build is broken", "front=cinema", "desk=broken")
	f.expectOfTest(seat, undecided, "no longer has the words", "desk=reworded")
	f.expectOfTest(seat, undecided, "in another form", "desk=restyled")
	f.expectOfTest(seat, undecided, "no longer prints", "desk=silent")
	f.expectOfTest(seat, undecided, "now gets 308", "desk=redirects")
	f.expectOfTest(seat, there, "as these builds are slower", "desk=cold")
	f.expectOfTest(seat, undecided, "with 404", "front=cinema", "desk=moved")
	f.expectOfTest(seat, undecided, "starting desk-1", "desk=reprise")
	f.expectOfTest(seat, 2, "has no service dusk", "dusk=fixed")
	f.must(os.Truncate(f.dir+"/"+seat+".json", 500))
	f.expectOfTest(seat, undecided, "damaged", "desk=fixed")
}

// The first sale is answered before the second comes, and they meet behind a queue.
func TestAKeptIncidentFindsItsRaceInASlowerBuild(t *testing.T) {
	f := newFleet(t)
	f.upCinema(map[string]string{})
	var seat string
	window := f.recordCalmly(near, func() {
		for isSoldTwice := false; !isSoldTwice; isSoldTwice = f.count("paying for "+seat) == 2 {
			seat = anySeat()
			sale := "?store=memory&desk=" + f.at(desk) + "&seat=" + seat
			f.call("POST", till, "/queue"+sale)
			f.eventually("the first sale has begun", func() bool { return f.printed("paying for " + seat) })
			f.call("POST", till, "/sell"+sale)
		}
		f.eventually("the second sale is reported", func() bool { return f.printed(doubleBooking + " of " + seat) })
	})
	f.keep(window, doubleBooking, seat)
	f.forget(window)

	f.expectOfTest(seat, there, doubleBooking, "front=cinema", "desk=cinema")
	f.expectOfTest(seat, there, "as these builds are slower", "front=lazy", "desk=cinema")
	f.expectOfTest(seat, undecided, "may always wait for", "front=cold", "desk=cinema")
	f.expectOfTest(seat, undecided, "sleep for random times", "front=jittery", "desk=fixed")
	for _, front := range []string{"cinema", "lazy", "cold"} {
		f.expectOfTest(seat, gone, "", "front="+front, "desk=fixed")
	}
}

// An order and its cancellation are each answered at once, and a poller comes between them.
func TestAKeptIncidentFindsItsRaceWithASlowerPoller(t *testing.T) {
	const symptom = "POSTED THOUGH CANCELLED"
	f := newFleet(t)
	f.upCinema(map[string]string{"POSTS": "yes"})
	var seat string
	window := f.recordCalmly(near, func() {
		for isPosted := false; !isPosted; isPosted = f.printed(symptom + ": " + seat) {
			seat = anySeat()
			f.call("POST", till, "/order?seat="+seat)
			f.eventually("the poller has the order", func() bool { return f.printed("paying for " + seat) })
			f.call("POST", till, "/cancel?seat="+seat)
			f.eventually("the poller has done with it", func() bool { return f.printed("done with " + seat) })
		}
	})
	f.keep(window, symptom, seat)
	f.forget(window)

	for _, build := range []string{"cinema", "lazy", "dozy"} {
		f.expectOfTest(seat, there, symptom, "front="+build, "ledger=shop")
		f.expectOfTest(seat, gone, "", "front="+build+",fixed", "ledger=shop")
	}
	f.expectOfTest(seat, undecided, "sleep for random times", "front=jittery,fixed", "ledger=shop")
}

func TestAKeptIncidentHasTheRowsAndKeysThatItTouched(t *testing.T) {
	f := newFleet(t)
	stores := f.backedUpStores(`create table owners (name text primary key); insert into owners values ('ann'), ('bystander-owner');
		create table halls (id int primary key, price int, owner text references owners); insert into halls values (1, 10, 'bystander-owner'), (2, 20, 'ann');
		create table sales (id serial, seat text, hall int references halls, price int);
		insert into sales (seat, hall) select 'bystander-' || n, 1 from generate_series(1, 20000) n`)
	stores.command("mset", "bystander-key", "bystander-value", "tariff", "low")
	stores.command("save")
	f.upCinema(stores.env)
	seats := map[string]string{}
	window := f.recordCalmly(near, func() {
		for _, store := range []string{"postgres", "redis"} {
			seats[store] = f.sellTwice("/sell", store, otherDesk, anySeat)
		}
	})
	stores.offer()
	if _, stderr, code := f.run("keep", window, "--symptom", doubleBooking, "--about", seats["redis"], "-o", "none"); code != 1 || !strings.Contains(stderr, "--scratch") {
		t.Errorf("with no copy of its store, keep exits %d: %s", code, stderr)
	}
	for store, held := range map[string]string{"postgres": ": 1 of the rows of public.halls, 1 of the rows of public.owners, the schema", "redis": `: key \"tariff\", a checksum`} {
		if file := f.keep(window, doubleBooking, seats[store], "--scratch", f.scratch); strings.Contains(file, "bystander-") || !strings.Contains(file, held) {
			t.Errorf("the file does not hold just what the story touched in %s:\n%s", store, file)
		}
	}
	f.forget(window)
	f.must(os.RemoveAll(stores.live + "/base"))

	for _, seat := range seats {
		f.expectOfTest(seat, there, doubleBooking, "desk=tidied,mutex")
		f.expectOfTest(seat, gone, "", "desk=tidied,fixed")
		f.expectOfTest(seat, undecided, "not kept", "desk=capped,fixed")
	}
}

func TestASignedAndCompressedRequestIsKept(t *testing.T) {
	f := newFleet(t)
	f.add("desk", desk, nil)
	f.up(desk)
	var body bytes.Buffer
	zipper := gzip.NewWriter(&body)
	zipper.Name = "which compressing again would lose"
	_, err := io.WriteString(zipper, `{"amount": 1200}`)
	f.must(err)
	f.must(zipper.Close())
	var seat string
	deliver := func() {
		r, _ := http.NewRequest("POST", "http://"+f.at(desk)+"/signed?seat="+seat, bytes.NewReader(body.Bytes())) // the URL is sound
		r.Header = http.Header{"Content-Encoding": {"gzip"}, "Signature": {fmt.Sprintf("%x", sha256.Sum256(body.Bytes()))}}
		if reply, err := http.DefaultClient.Do(r); err != nil || reply.Body.Close() != nil {
			t.Errorf("a delivery failed: %v", err)
		}
	}
	window := f.recordCalmly(near, func() {
		for seat = ""; seat == "" || f.count("paying for "+seat) != 2; {
			seat = anySeat()
			var both sync.WaitGroup
			both.Go(deliver)
			f.eventually("the first payment has begun", func() bool { return f.printed("paying for " + seat) })
			deliver()
			both.Wait()
		}
	})
	f.keep(window, doubleBooking, seat)
	f.expectOfTest(seat, there, doubleBooking, "desk=shop")
}
