package systemd

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise.dev/reprise/internal/format"
	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/must"
)

// A machine stands in for systemctl and journalctl. It has one unit, shop-job.
type machine struct {
	level      string // the manager's
	definition string // the properties of the unit's file, or "" if it is transient
	state      string // its other properties, or "" if it is not loaded
	journal    []string
}

func (m machine) run(_ context.Context, program string, arguments ...string) ([]byte, error) {
	last, unit := arguments[len(arguments)-1], strings.TrimSpace("Id=shop-job.service\n"+m.definition)+"\n"+m.state
	switch {
	case program == "journalctl" && last == "_PID=1":
		return []byte(strings.Join(m.journal, "\n")), nil
	case program == "journalctl":
		return []byte("{}"), nil
	case arguments[0] == "list-unit-files" && m.definition != "":
		return []byte("other.service static -\nshop-job.service static -\n"), nil
	case last == "--":
		return []byte("LogLevel=" + m.level), nil
	case last == "shop-job.service" && m.definition == "":
		return []byte("Id=shop-job.service\nLoadState=not-found"), nil
	case last == "shop-job.service" || last == "shop-*.service" && m.state != "":
		return []byte(unit), nil
	}
	return nil, nil
}

func TestAUnitIsMissingOnlyIfItsMainProcessIsShownToHaveRunUnrecorded(t *testing.T) {
	// The agent was away for the last 10 s. Times are in seconds from then, and each case is judged at 5.
	const second = 1_000_000
	began := inventory.Monotonic() - 10*time.Second
	at := func(seconds int) int64 { return (began + time.Duration(seconds)*time.Second).Microseconds() }
	logged := func(seconds int, id, more string) string {
		return fmt.Sprintf(`{"__MONOTONIC_TIMESTAMP": "%d", "MESSAGE_ID": %q, "UNIT": "shop-job.service", "INVOCATION_ID": "a"%s}`, at(seconds), id, more)
	}
	ran := []string{logged(2, unitStarting, ""), logged(8, unitSucceeded, ""), logged(8, unitStarted, "")}
	preFailed := []string{logged(2, unitStarting, ""), logged(8, processExited, `, "COMMAND": "ExecStartPre"`), logged(8, unitFailed, "")}
	running := func(since, main int) string {
		return fmt.Sprintf("InvocationID=a\nActiveState=active\nSubState=running\nInactiveExitTimestampMonotonic=%d\nExecMainStartTimestampMonotonic=%d", at(since), at(main))
	}
	const plain, sealed, named, missing = "ExecStart=job", "sealed", "named", "missing"
	for name, c := range map[string]struct {
		machine
		recordedFrom int // 0 if it has no process
		want         string
	}{
		"it never ran":               {machine: machine{definition: plain}, want: sealed},
		"it ran unrecorded":          {machine: machine{definition: plain, journal: ran}, want: missing},
		"it cannot replay":           {machine: machine{definition: plain + "\nEnvironment=A=b REPRISE_REPLAY=false", journal: ran}, want: sealed},
		"its settings have gone":     {machine: machine{journal: ran}, want: named},
		"a command before it fails":  {machine: machine{definition: plain + "\nExecStartPre=check", journal: preFailed}, want: named},
		"its condition fails":        {machine: machine{definition: plain + "\nExecCondition=check", journal: []string{ran[0], logged(8, unitSkipped, ""), ran[2]}}, want: named},
		"it is the second command":   {machine: machine{definition: plain + "\nExecStart=next", state: running(2, 7)}, recordedFrom: 7, want: named},
		"a command has a blank line": {machine: machine{definition: plain + "\nLogLevelMax=5\nExecStop={ path=/bin/echo ; argv[]=echo a\n\nb ; status=0/0 }", state: running(-1, -1)}, recordedFrom: -1, want: sealed},
		"its messages are filtered":  {machine: machine{definition: plain + "\nLogLevelMax=5"}, want: named},
		"all messages are filtered":  {machine: machine{definition: plain, level: "notice"}, want: named},
		"filtered, but unchanged":    {machine: machine{definition: plain + "\nLogLevelMax=5", state: running(-1, -1)}, recordedFrom: -1, want: sealed},
		"filtered, and restarted":    {machine: machine{definition: plain + "\nLogLevelMax=5", state: running(7, 7)}, recordedFrom: 7, want: named},
	} {
		u := &Units{pattern: must.Get(parsePattern("shop-*")), run: c.run, invocations: map[string]invocation{}}
		clock := inventory.Clock{Wall: inventory.FromMonotonic()(began), Fleet: at(0)}
		u.List(clock.Wall)
		must.Do(t, u.look(t.Context()))
		ledger := inventory.NewLedger(at(0))
		if c.recordedFrom != 0 {
			ledger = ledger.With([]inventory.Process{{ID: 1, Invocation: "a", Born: at(c.recordedFrom), Seen: at(10)}})
		}
		stated := ledger.State(u.List(clock.Wall), clock, at(0)+9*second)
		covers := func(m format.MissingLife) bool { return m.Name == "shop-job" && m.From <= at(5) && at(5) <= m.To }
		got := sealed
		if slices.ContainsFunc(stated.Missing, covers) {
			got = missing
		} else if slices.ContainsFunc(stated.Allowed, covers) {
			got = named
		}
		if got != c.want || stated.Through < at(9) {
			t.Errorf("%s: the time is %s, want %s: %+v", name, got, c.want, stated.Statement)
		}
	}
}

func TestAnInvocationLastsOnlyWhileItsMainProcessMayHaveRun(t *testing.T) {
	// Each look is 10 s after the last. A number is a timestamp, in seconds.
	const oneshot = "ExecStartPre=check ExecStart=first ExecStart=second InactiveExit=1 "
	for name, c := range map[string]struct {
		looks      []string
		start, end float64
	}{
		"nothing ran":         {[]string{"ActiveState=failed StateChange=1", "ActiveState=inactive StateChange=19"}, 19, 19},
		"no main process":     {[]string{"ActiveState=active InactiveExit=1", "ActiveState=deactivating StateChange=15", "ActiveState=inactive StateChange=29"}, 1, 15},
		"a long preparation":  {[]string{oneshot + "SubState=start-pre", oneshot + "ExecMainStart=11", oneshot + "ExecMainStart=21 ExecMainExit=25"}, 10, 25},
		"an unseen first one": {[]string{oneshot + "ExecMainStart=5 ExecMainExit=8"}, 1, 8},
	} {
		u := &Units{invocations: map[string]invocation{}}
		for i, look := range c.looks {
			unit := properties{"InvocationID": {"a"}}
			for property := range strings.FieldsSeq(look) {
				key, value, _ := strings.Cut(property, "=")
				if microseconds(value) != 0 {
					key, value = key+"TimestampMonotonic", value+"000000"
				}
				unit[key] = append(unit[key], value)
			}
			u.merge(nil, map[string]properties{"shop-job.service": unit}, nil, time.Duration(i+1)*10*time.Second)
		}
		if in := u.invocations["a"]; in.start.Seconds() != c.start || in.end.Seconds() != c.end {
			t.Errorf("%s: it lasts from %v to %v", name, in.start, in.end)
		}
	}
}

func TestAPatternChoosesWhatSystemctlDoes(t *testing.T) {
	units := []string{"shop-web.service", "shop-db.service", `shop\x2dweb.service`, "shop-web.socket", "reprise-server.service"}
	for text, want := range map[string][]string{
		"shop-[!d]*": units[:1], "shop-[^d]*": units[:1], "shop-web.*": units[:1], `shop\x2d*`: units[2:3], "*": units[:3],
	} {
		p := must.Get(parsePattern(text))
		if got := slices.DeleteFunc(slices.Clone(units), func(unit string) bool { return !p.matches(unit) }); !slices.Equal(got, want) {
			t.Errorf("%s chooses %q", text, got)
		}
	}
	if _, err := parsePattern("shop-[[:digit:]]"); err == nil {
		t.Error("a class of characters, which path.Match would misread, is accepted")
	}
}
