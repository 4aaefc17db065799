package systemd

import (
	"cmp"
	"context"
	"regexp"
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
	id, unit string
	settings
	start, end time.Duration
	// shown says that the manager has told of it. The journal gives no pid, and its times include the unit's other commands.
	shown bool
	pid   int
	// The journal has a message that only a main process causes, or one which says that a condition kept it from starting.
	hadMain, skipped           bool
	starting, stopping, killed bool
	// doubtful says that it is only a time in which the unit may have run.
	doubtful bool
}

func (in invocation) life(at func(time.Duration) time.Time) inventory.Life {
	name := strings.TrimSuffix(in.unit, ".service")
	template, _, _ := strings.Cut(name, "@")
	life := inventory.Life{
		Name: cmp.Or(in.environment[abi.EnvProcess], name), Service: cmp.Or(in.environment[abi.EnvService], template),
		Start: at(in.start), End: at(in.end), Killed: in.killed, Starting: in.starting, Stopping: in.stopping, Doubtful: in.doubtful,
		Unreplayable: in.environment[envReplay] == "false", Holds: in.holds,
	}
	if strings.HasSuffix(name, "@") { // a template's own names are those of an instance that does not exist
		life.Name, life.Service = name, template
	}
	if !in.shown {
		life.Starting, life.Stopping = in.before, in.stopping || in.after
		// With no settings, it may have been listed as unable to replay.
		life.Doubtful = in.doubtful || !in.known || in.skipped || in.before && !in.hadMain
	}
	return life
}

func (in invocation) holds(p inventory.Process) inventory.Match {
	switch {
	case p.Invocation == in.id:
		return inventory.SameLife
	case p.Invocation != "" && !in.doubtful:
		return inventory.Other
	case p.Pid == in.pid && in.pid != 0: // a script has cleared its environment, or its build is from before 0.8
		return inventory.SameLife
	case p.Name == in.environment[abi.EnvProcess] && p.Name != "":
		return inventory.SamePlace
	}
	return inventory.Other
}

const stateProperties = "Id,InvocationID,ActiveState,SubState,ExecMainPID,ExecMainCode,ExecMainStartTimestampMonotonic," +
	"ExecMainExitTimestampMonotonic,InactiveExitTimestampMonotonic,StateChangeTimestampMonotonic"

// properties has what `systemctl show` prints of one unit. A list of commands has a value for each.
type properties map[string][]string

func (p properties) last(name string) string {
	if values := p[name]; len(values) > 0 {
		return values[len(values)-1]
	}
	return ""
}

// at returns one of the unit's timestamps, or 0.
func (p properties) at(name string) time.Duration {
	return microseconds(p.last(name + "TimestampMonotonic"))
}

// command matches a property that is one of a unit's commands. Its arguments are printed as they are, newlines and all.
var command = regexp.MustCompile(`(?ms)^(Exec\w+)=\{ path=.*? ; status=\S* \}$`)

// show returns some properties of the units that names or patterns choose, or of the manager if there are none.
func (u *Units) show(ctx context.Context, names string, units []string) (all []properties, _ error) {
	out, err := u.run(ctx, "systemctl", append([]string{"show", "--all", "--property=" + names, "--"}, units...)...)
	for paragraph := range strings.SplitSeq(strings.TrimSpace(command.ReplaceAllString(string(out), "$1=command")), "\n\n") {
		unit := properties{}
		for line := range strings.SplitSeq(paragraph, "\n") {
			name, value, _ := strings.Cut(line, "=")
			unit[name] = append(unit[name], value)
		}
		all = append(all, unit)
	}
	return all, err
}

// loaded returns the chosen units that the manager has loaded, by name.
func (u *Units) loaded(ctx context.Context) (map[string]properties, error) {
	all, err := u.show(ctx, stateProperties+","+settingProperties, u.pattern.arguments())
	units := map[string]properties{}
	for _, unit := range all {
		if name := unit.last("Id"); u.pattern.matches(name) {
			units[name] = unit
		}
	}
	return units, err
}

// latestInvocation returns a unit's. Its id is empty if it has had none, and its start is 0 if its main process has yet to start.
func latestInvocation(unit properties) invocation {
	in := invocation{id: unit.last("InvocationID"), unit: unit.last("Id"), settings: parseSettings(unit), shown: true}
	in.pid, _ = strconv.Atoi(unit.last("ExecMainPID")) // it is 0 if there is none
	// A life is that of the main process. The commands before it, and a forking service's parent, come before its start.
	in.start, in.stopping = unit.at("ExecMainStart"), unit.last("ActiveState") == "deactivating"
	const killed, dumped = "2", "3" // as in siginfo's si_code
	switch state, code := unit.last("SubState"), unit.last("ExecMainCode"); {
	case in.start == 0 && (state == "condition" || state == "start-pre" || state == "start"):
	case in.start == 0 && unit.last("ActiveState") == "active" && state != "exited": // it has no main process
		in.start = unit.at("InactiveExit")
	case in.start == 0:
		in.start, in.end, in.killed = unit.at("StateChange"), unit.at("StateChange"), true // nothing has run
		return in
	case unit.at("ExecMainExit") >= in.start && state != "running":
		in.end, in.killed = unit.at("ExecMainExit"), code == killed || code == dumped
	}
	// Each command of a oneshot unit is its main process in turn, and the manager has the start of only the latest.
	if began := unit.at("InactiveExit"); len(unit["ExecStart"]) > 1 && began != 0 && began < in.start {
		in.start, in.starting = began, in.before
	}
	return in
}

// microseconds returns 0 for anything but a number.
func microseconds(text string) time.Duration {
	n, _ := strconv.ParseInt(text, 10, 64)
	return time.Duration(n) * time.Microsecond
}
