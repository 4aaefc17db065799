package systemd

import (
	"context"
	"slices"
	"strconv"
	"strings"
)

// The journal says when an invocation began and ended, and nothing of its unit's settings. The manager gives those for any
// unit that has a file, loaded or not, if it is asked by name.

// settings has what a unit's definition says about its invocations.
type settings struct {
	known       bool // false for a transient unit that has gone
	environment map[string]string
	// before and after say that it has commands which run before its main process, or that it stays active after that.
	before, after bool
	// quiet says that the manager's messages about it are filtered, so that the journal may lack whole invocations.
	quiet bool
}

const settingProperties = "LoadState,Environment,LogLevelMax,Type,RemainAfterExit,ExecCondition,ExecStartPre,ExecStart,ExecStartPost,ExecStop,ExecStopPost"

// levels are syslog's, most urgent first. The manager tells of starts and stops at "info".
var levels = []string{"emerg", "alert", "crit", "err", "warning", "notice"}

// hidesInfo reports whether a log level, by name or number, drops those messages.
func hidesInfo(level string) bool {
	n, err := strconv.Atoi(level)
	return slices.Contains(levels, level) || err == nil && n >= 0 && n < len(levels)
}

func parseSettings(unit properties) settings {
	has := func(names ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return unit.last(name) != "" })
	}
	environment := map[string]string{}
	for assignment := range strings.FieldsSeq(unit.last("Environment")) {
		name, value, _ := strings.Cut(assignment, "=")
		environment[name] = value
	}
	return settings{
		known: unit.last("LoadState") != "not-found", environment: environment, quiet: hidesInfo(unit.last("LogLevelMax")),
		before: has("ExecCondition", "ExecStartPre") || unit.last("Type") == "forking",
		after:  has("ExecStartPost", "ExecStop", "ExecStopPost") || unit.last("RemainAfterExit") == "yes",
	}
}

// anyInstance stands for the instances of a template, which cannot be listed.
const anyInstance = "@reprise-any-instance.service"

// settingsOf asks for those of some units, or templates.
func (u *Units) settingsOf(ctx context.Context, names []string) (map[string]settings, error) {
	all := map[string]settings{}
	if len(names) == 0 {
		return all, nil
	}
	var asked []string
	for _, name := range names {
		asked = append(asked, strings.Replace(name, "@.service", anyInstance, 1))
	}
	units, err := u.show(ctx, "Id,"+settingProperties, asked)
	for _, unit := range units {
		all[strings.Replace(unit.last("Id"), anyInstance, "@.service", 1)] = parseSettings(unit)
	}
	return all, err
}

// quietUnits returns the chosen units and templates, of those that have a file, whose invocations the journal may lack.
func (u *Units) quietUnits(ctx context.Context) (map[string]settings, error) {
	manager, err := u.show(ctx, "LogLevel", nil)
	if err != nil {
		return nil, err
	}
	// With a pattern this would fail if nothing matched, and would miss a template of which the pattern chooses some instances.
	out, err := u.run(ctx, "systemctl", "list-unit-files", "--no-legend", "--no-pager", "--type=service")
	if err != nil {
		return nil, err
	}
	var names []string
	for line := range strings.Lines(string(out)) {
		name, _, _ := strings.Cut(line, " ")
		if u.pattern.matches(name) || strings.HasSuffix(name, "@.service") && strings.HasPrefix(u.pattern.text, strings.TrimSuffix(name, ".service")) {
			names = append(names, name)
		}
	}
	units, err := u.settingsOf(ctx, names)
	allQuiet := len(manager) > 0 && hidesInfo(manager[0].last("LogLevel"))
	for name, s := range units {
		if !s.quiet && !allQuiet {
			delete(units, name)
		}
	}
	return units, err
}
