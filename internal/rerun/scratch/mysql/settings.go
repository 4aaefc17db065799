package mysql

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A copy takes the declared settings as options, but overrules some, and its timers run in real time. Such a setting must make a guess
// once it could bind: the limit on connections, the scheduler of events, and the timeouts of statements and of idle sessions.

// optionNames has the variables whose option has another name.
var optionNames = map[string]string{"time_zone": "default_time_zone", "tx_isolation": "transaction_isolation", "tx_read_only": "transaction_read_only"}

// applySettings fills in the image's command, and what it notes of the settings that this overrules.
func (m *image) applySettings(program string, e *Engine) error {
	const usualConnections = 151
	settings := map[string]string{}
	for name, value := range e.Settings {
		name = strings.ToLower(strings.ReplaceAll(name, "-", "_"))
		settings[cmp.Or(optionNames[name], name)] = value
	}
	if zone := settings["default_time_zone"]; strings.EqualFold(zone, "UTC") {
		settings["default_time_zone"] = "+00:00"
	} else if e.Dump != "" && zone != "" && !strings.EqualFold(zone, "SYSTEM") && !strings.ContainsAny(zone[:1], "+-") {
		return fmt.Errorf("settings: a dump lacks the tables that the time zone %s needs; give its offset, as in +02:00, or a snapshot", zone)
	}
	m.command = []string{program, "--no-defaults"}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		m.command = append(m.command, "--"+name+"="+settings[name])
	}
	m.command = append(m.command, options...)

	most, _ := strconv.Atoi(settings["max_connections"]) // 0 is the default
	m.state.MostConnections = cmp.Or(most, usualConnections)
	if ofUser, _ := strconv.Atoi(settings["max_user_connections"]); ofUser > 0 { // likewise
		m.state.MostConnections = min(m.state.MostConnections, ofUser)
	}
	scheduler := strings.ToLower(settings["event_scheduler"])
	isOffByDefault := e.Settings != nil && scheduler == "" && strings.HasSuffix(program, "mariadbd")
	m.runsEvents = !isOffByDefault && !slices.Contains([]string{"off", "0", "false", "disabled"}, scheduler)
	return nil
}

// timeouts are a session's, in µs. Each is the shortest that is set of its kind, or 0.
type timeouts struct{ lock, idle, idleInTransaction int64 }

// learnTimeouts asks the server for the session's.
func (s *session) learnTimeouts() error {
	rows, err := s.run(`show session variables where variable_name in ('innodb_lock_wait_timeout', 'max_statement_time', 'max_execution_time',
		'wait_timeout', 'idle_transaction_timeout', 'idle_readonly_transaction_timeout', 'idle_write_transaction_timeout')`)
	t := new(timeouts)
	for _, row := range rows {
		seconds, _ := strconv.ParseFloat(row[1], 64) // it is a number
		limit, name := &t.lock, row[0]
		switch {
		case name == "max_execution_time":
			seconds /= 1000
		case name == "wait_timeout":
			limit = &t.idle
		case strings.HasPrefix(name, "idle_"):
			limit = &t.idleInTransaction
		}
		if micros := int64(seconds * 1e6); micros > 0 || name == "innodb_lock_wait_timeout" {
			*limit = min(max(micros, 1), cmp.Or(*limit, max(micros, 1)))
		}
	}
	s.timeouts = t
	return err
}

// doubtIdle marks the answer to a request that comes after the real server may have closed its idle connection.
func (s *session) doubtIdle(a *engine.Answer, idle int64) {
	limit := s.timeouts.idle
	if s.inTransaction && s.timeouts.idleInTransaction != 0 {
		limit = min(limit, s.timeouts.idleInTransaction)
	}
	if idle >= limit {
		a.Guess, a.Margin = "its connection has been idle for as long as the server lets it be", idle
	}
}
