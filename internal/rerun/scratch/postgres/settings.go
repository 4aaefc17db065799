package postgres

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"reprise.dev/reprise/internal/rerun/scratch/engine"
)

// A base backup has the configuration files of its own time, and nothing of the server's command line. Neither a later change of
// those nor a reload writes any WAL. This file takes the operator's word for such settings, and otherwise what the recording shows of them.

// applySettings gives the image the declared settings, from its next start on. If there are none, it compares the recorded logins with its own.
func (m *image) applySettings(s *server, declared map[string]string) error {
	if declared == nil {
		m.compareLogins(s)
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(declared)) {
		if _, err := s.query("template1", fmt.Sprintf("alter system set %s = %s", quoteName(name), quoteText(declared[name]))); err != nil {
			return fmt.Errorf("settings: %s: %w", name, err)
		}
	}
	m.state.LacksSettings = nil
	m.lacksZone = m.lacksZone && !setsTimeZone(declared)
	return nil
}

// findMostConnections notes the server's limit: that of its files if they are the real one's, or else the default.
func (m *image) findMostConnections(s *server, isInFiles bool) error {
	const usual, reserved = 100, 3
	rows, err := s.query("template1", "select setting from pg_file_settings where name = 'max_connections' order by seqno desc")
	most := usual
	if isInFiles && len(rows) > 0 {
		most, _ = strconv.Atoi(rows[0][0]) // the server has taken it
	}
	m.state.MostConnections = max(most-reserved, 1)
	return err
}

// toldSettings are those that a server tells each client as it logs in, and that its configuration can change.
var toldSettings = []string{"TimeZone", "DateStyle", "IntervalStyle", "standard_conforming_strings"}

// compareLogins notes that the backup lacks the server's settings, if a recorded login was told others than it is now.
func (m *image) compareLogins(s *server) {
	compared := map[string]bool{}
	for _, r := range m.recording.Requests {
		if !r.Login || m.state.LacksSettings != nil {
			continue
		}
		was, startup := settingsIn(r.Answer), m.startupOf(r.Conn)
		if len(was) == 0 || startup == nil || compared[fmt.Sprint(startup)] {
			continue
		}
		compared[fmt.Sprint(startup)] = true
		c, err := s.login(startup)
		if err != nil { // the rehearsal will show that
			continue
		}
		c.conn.Close()
		is := settingsIn(c.greeting)
		for _, name := range toldSettings {
			if was[name] != "" && !strings.EqualFold(strings.TrimPrefix(was[name], "Etc/"), strings.TrimPrefix(is[name], "Etc/")) {
				why := fmt.Sprintf("the server's settings are not its backup's, since a recorded login was told that %s is %s, and not %s", name, was[name], is[name])
				m.state.LacksSettings = &engine.Doubt{Why: why, Remedy: "give the store its settings in the file of --scratch"}
				m.lacksZone = m.lacksZone || name == "TimeZone"
			}
		}
	}
}

// settingsIn returns those that an answer tells.
func settingsIn(answer []byte) map[string]string {
	told := map[string]string{}
	for _, m := range split(answer) {
		if name, value, _ := strings.Cut(string(m.Body), "\x00"); m.Kind == 'S' {
			told[name] = strings.TrimSuffix(value, "\x00")
		}
	}
	return told
}

// Limit is for engine.Impatient.
func (s *server) Limit(p engine.Patience) { s.patience = p }

// limitWaits applies that to a new session. The settings of a role or a database are in the WAL, and override any of the server's.
func (s *session) limitWaits() error {
	const limit = `select set_config(name, '%d', false) from pg_catalog.pg_settings
		where name = '%s' and source in ('default', 'configuration file') and setting::bigint not between 1 and %[1]d;`
	p := s.server.patience
	if p == (engine.Patience{}) {
		return nil
	}
	_, err := s.query(fmt.Sprintf(limit, p.Lock/1000, "lock_timeout") + fmt.Sprintf(limit, p.Idle/1000, "idle_in_transaction_session_timeout"))
	return err
}
