package verdicts

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// A team has one fleet with one double booking, for every way of asking about it.
type team struct {
	*fleet
	seat        string
	began, when time.Time // its first request, and just after its alarm
}

func TestATeamAndItsAgentsGoFromAnAlarmToItsCause(t *testing.T) {
	f := newFleet(t)
	f.workers = 1
	f.add("desk", desk, nil)
	f.up(desk)
	tm := team{fleet: f}
	const storyGap = 5 * time.Second // which a history keeps after its story
	f.recordCalmly(storyGap+2*time.Second, func() {
		f.eventually("a seat is booked twice", func() bool {
			tm.began = time.Now().Add(-near / 2) // the fleet's time may be behind the wall clock
			tm.seat, tm.when = f.book(race{path: "/memory", ports: [2]int{desk, desk}, gap: near}), time.Now()
			return f.printed(doubleBooking + " of " + tm.seat)
		})
	})
	tm.run("mcp", team.askOnStdio)
	tm.run("alone", team.serveAlone)
	tm.run("server", team.serveTheTeam)
}

func (tm team) run(name string, test func(team)) {
	tm.Run(name, func(t *testing.T) {
		own := *tm.fleet
		own.T, tm.fleet = t, &own
		test(tm)
	})
}

// An agent is a real MCP client, which reads answers as a model would, and holds each to 8,000 bytes.
type agent struct {
	*fleet
	session *mcp.ClientSession
}

func (f *fleet) connect(transport mcp.Transport) agent {
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test", Version: "1"}, nil).Connect(f.Context(), transport, nil)
	f.must(err)
	f.Cleanup(func() { session.Close() })
	return agent{f, session}
}

func (a agent) isSmall(result any) {
	a.Helper()
	encoded, err := json.Marshal(result)
	if a.must(err); len(encoded) > 7900 {
		a.Errorf("an answer has %d bytes: %s", len(encoded), encoded)
	}
}

func (a agent) tools() (names []string) {
	listed, err := a.session.ListTools(a.Context(), nil)
	a.must(err)
	a.isSmall(listed)
	for _, tool := range listed.Tools {
		names = append(names, tool.Name)
	}
	return names
}

type args = map[string]any

// try calls a tool, and waits for its answer as it is told to.
func (a agent) try(tool string, arguments args) (text string, failed bool) {
	a.Helper()
	for {
		result, err := a.session.CallTool(a.Context(), &mcp.CallToolParams{Name: tool, Arguments: arguments})
		a.must(err)
		a.isSmall(result)
		text = result.Content[0].(*mcp.TextContent).Text
		waiting := regexp.MustCompile(`(?m)^To wait for it: show id=(\S+)$`).FindStringSubmatch(text)
		if waiting == nil {
			return text, result.IsError
		}
		tool, arguments = "show", args{"id": waiting[1]}
	}
}

func (a agent) ask(tool string, arguments args) string {
	a.Helper()
	text, failed := a.try(tool, arguments)
	if a.Logf("%s %v:\n%s", tool, arguments, text); failed {
		a.Fatal("that failed")
	}
	return text
}

// part returns the first group of a pattern in an answer.
func (f *fleet) part(text, pattern string) string {
	f.Helper()
	found := regexp.MustCompile(pattern).FindStringSubmatch(text)
	if found == nil {
		f.Fatalf("nothing matches %s in:\n%s", pattern, text)
	}
	return found[len(found)-1]
}

const answerID = `^id=(\S+)`

// askOnStdio begins with only a log line, and follows the ids in each answer.
func (tm team) askOnStdio() {
	cmd := exec.Command(binaries+"/reprise", "mcp", "--config", "fleet/config.yaml")
	temporary := tm.TempDir()
	cmd.Dir, cmd.Stderr, cmd.Env = tm.dir, os.Stderr, append(os.Environ(), "TMPDIR="+temporary)
	a := tm.connect(&mcp.CommandTransport{Command: cmd, TerminateDuration: 10 * time.Minute})
	if tools := strings.Join(a.tools(), " "); tools != "cancel explain history rerun show state trace why" {
		tm.Errorf("the tools are %s", tools)
	}

	alarms := a.ask("history", args{"text": doubleBooking, "around": tm.when.Format(time.RFC3339)})
	seat := tm.part(alarms, `(?s).*desk prints \[\S+\] data="DOUBLE BOOKING of (seat-\d+)`) // an earlier one was not recorded calmly
	history := a.ask("history", args{"text": seat, "around": tm.when.Format(time.RFC3339)})
	window, alarm := tm.part(history, answerID), tm.part(history, `\[(\S+)\] data="DOUBLE BOOKING`)
	second := tm.part(history, `desk gets POST from outside \[(\S+)\] data=.*who=second-`)

	tm.part(a.ask("trace", args{"window": window, "event": alarm}), `(?s)desk gets POST from outside.*\[`+second+`\].*DOUBLE BOOKING`)
	tm.part(a.ask("why", args{"window": window, "event": second, "other": alarm}), ` happened before `)
	tm.part(a.ask("state", args{"window": window, "event": alarm}), `shop/main.go:\d+`)
	tm.part(a.ask("state", args{"window": window, "event": alarm, "print": []string{"seat"}}), `seat = \\"`+seat)

	causes := a.ask("explain", args{"window": window, "symptom": doubleBooking})
	if cause := tm.part(causes, `(?m)^Cause 1, CONFIRMED.*? \[(\S+)\]`); cause != second {
		tm.Errorf("the cause is %s, and not %s", cause, second)
	}
	var delays []string
	tm.must(json.Unmarshal([]byte(tm.part(causes, `delay=(\[.*?\])`)), &delays))
	verdict := a.ask("rerun", args{"window": tm.part(causes, answerID), "delay": delays})
	tm.part(verdict, `(?m)^CURED, and confirmed`)
	cured := a.ask("history", args{"window": tm.part(verdict, answerID), "text": seat})
	if tm.part(cured, `CAVEAT: This is of a rerun`); strings.Contains(cured, doubleBooking) || !strings.Contains(cured, "who=second-") {
		tm.Error("the rerun's history should have the second request, and no alarm")
	}
	if text, failed := a.try("trace", args{"window": window, "event": alarm + "999"}); !failed {
		tm.Errorf("an event that does not exist has the trace %s", text)
	}

	tm.must(a.session.Close())
	if left, _ := os.ReadDir(temporary); len(left) > 0 {
		tm.Errorf("it left %v", left)
	}
}
