package systemd

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	"reprise.dev/reprise/internal/host/inventory"
	"reprise.dev/reprise/internal/shim/abi"
)

// envReplay, with the value "false" in a unit's Environment, lists it as unable to replay.
const envReplay = "REPRISE_REPLAY"

// An invocation is one run of a unit. Its times are on the monotonic clock.
type invocation struct {
	id, unit         string
	environment      map[string]string // only the manager tells of this, and of the pid
	pid              int
	start, end       time.Duration
	killed, stopping bool
}

func (in invocation) life(at func(time.Duration) time.Time) inventory.Life {
	name := strings.TrimSuffix(in.unit, ".service")
	template, _, _ := strings.Cut(name, "@")
	return inventory.Life{
		Name: cmp.Or(in.environment[abi.EnvProcess], name), Service: cmp.Or(in.environment[abi.EnvService], template),
		Start: at(in.start), End: at(in.end), Killed: in.killed, Stopping: in.stopping,
		Unreplayable: in.environment[envReplay] == "false", Holds: in.holds,
	}
}

func (in invocation) holds(p inventory.Process) inventory.Match {
	switch {
	case p.Invocation == in.id:
		return inventory.SameLife
	case p.Invocation != "":
		return inventory.Other
	case p.Pid == in.pid && in.pid != 0: // a script has cleared its environment, or its build is from before 0.8
		return inventory.SameLife
	case p.Name == in.environment[abi.EnvProcess] && p.Name != "":
		return inventory.SamePlace
	}
	return inventory.Other
}

const properties = "Id,InvocationID,ActiveState,SubState,Environment,ExecMainPID,ExecMainCode,ExecMainStartTimestampMonotonic," +
	"ExecMainExitTimestampMonotonic,InactiveExitTimestampMonotonic,StateChangeTimestampMonotonic"

// show returns the latest invocation of each unit that the manager has loaded, by its id.
func (u *Units) show(ctx context.Context) (map[string]invocation, error) {
	patterns := []string{u.glob}
	if !strings.HasSuffix(u.glob, ".service") {
		patterns[0] += ".service"
	}
	out, err := u.run(ctx, "systemctl", append([]string{"show", "--all", "--property=" + properties}, patterns...)...)
	invocations := map[string]invocation{}
	for paragraph := range strings.SplitSeq(string(out), "\n\n") {
		unit := parseAssignments(strings.Split(paragraph, "\n"))
		if in, ran := parseUnit(unit); ran && u.matches(in.unit) {
			invocations[in.id] = in
		}
	}
	return invocations, err
}

func parseAssignments(list []string) map[string]string {
	values := map[string]string{}
	for _, assignment := range list {
		name, value, _ := strings.Cut(assignment, "=")
		values[name] = value
	}
	return values
}

// parseUnit returns a unit's latest invocation, and whether it has had one.
func parseUnit(unit map[string]string) (in invocation, ran bool) {
	at := func(property string) time.Duration { return microseconds(unit[property+"TimestampMonotonic"]) }
	in = invocation{id: unit["InvocationID"], unit: unit["Id"], environment: parseAssignments(strings.Fields(unit["Environment"]))}
	in.pid, _ = strconv.Atoi(unit["ExecMainPID"]) // it is 0 if there is none
	// A life is that of the main process. The commands before it, and a forking service's parent, come before its start.
	in.start, in.stopping = at("ExecMainStart"), unit["ActiveState"] == "deactivating"
	const killed, dumped = "2", "3" // as in siginfo's si_code
	switch state := unit["SubState"]; {
	case in.start == 0 && (state == "condition" || state == "start-pre" || state == "start"):
	case in.start == 0 && unit["ActiveState"] == "active" && state != "exited": // it has no main process
		in.start = at("InactiveExit")
	case in.start == 0:
		in.start, in.end, in.killed = at("StateChange"), at("StateChange"), true // nothing has run
	case at("ExecMainExit") >= in.start && state != "running":
		in.end, in.killed = at("ExecMainExit"), unit["ExecMainCode"] == killed || unit["ExecMainCode"] == dumped
	}
	return in, in.id != ""
}

// microseconds returns 0 for anything but a number.
func microseconds(text string) time.Duration {
	n, _ := strconv.ParseInt(text, 10, 64)
	return time.Duration(n) * time.Microsecond
}
