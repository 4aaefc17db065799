package scratch

import (
	"os"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/rerun/scratch/mysql"
)

func TestMistakesInTheFileAreReportedByLine(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(dir+"/dump.sql", nil, 0o644); err != nil {
		t.Fatal(err)
	}
	const good = "- {address: 'localhost:5432', kind: postgres, dump: dump.sql}\n"
	for entry, want := range map[string]string{
		"- {address: '[::1]:6379', kind: redis}":                                           "",
		"- {address: '10.0.0.1:5432', kind: postgres, base_backup: ., wal_archive: .}":     "",
		"- {address: 'db:5432', kind: redis}":                                              "want the IP address and port",
		"- {address: '127.0.0.1:5432', kind: redis}":                                       "listed twice",
		"- {address: '10.0.0.1:1', kind: oracle}":                                          "want one of memcached, mongodb",
		"- {address: '10.0.0.1:1', kind: postgres}":                                        "needs either",
		"- {address: '10.0.0.1:1', kind: postgres, base_backup: .}":                        "needs either",
		"- {address: '10.0.0.1:1', kind: postgres, dump: missing}":                         "no such file",
		"- {address: '10.0.0.1:1', kind: postgres, dump: dump.sql}":                        "the same backup",
		"- {address: '10.0.0.1:1', kind: postgres, base_backup: dump.sql, wal_archive: .}": "is not a folder",
		"- {address: '10.0.0.1:1', kind: redis, wal_archive: .}":                           "takes no wal_archive",
		"- {address: '10.0.0.1:1', kind: mongodb}":                                         "needs either snapshot or dump",
		"- {address: '10.0.0.1:1', kind: redis, url: 'redis://live'}":                      "url",
	} {
		if err := os.WriteFile(dir+"/stores.yaml", []byte("stores:\n"+good+entry), 0o644); err != nil {
			t.Fatal(err)
		}
		_, err := Load(dir + "/stores.yaml")
		if (err == nil) != (want == "") || err != nil && (!strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "stores.yaml:3")) {
			t.Errorf("%s gives %v; want %q, at line 3", entry, err, want)
		}
	}
}

func TestMistakesInAProxyAreReportedByLine(t *testing.T) {
	path := t.TempDir() + "/outside.yaml"
	for entry, want := range map[string]string{
		"{address: '10.0.0.1:81', timeout: 60s, max_connections: 512}": "",
		"{address: '10.0.0.1:80', timeout: 60s}":                       "listed twice",
		"{address: 'lb:80', timeout: 60s}":                             "want the IP address and port",
		"{address: '10.0.0.1:81'}":                                     "needs timeout",
		"{address: '10.0.0.1:81', timeout: 0s}":                        "the shortest",
		"{address: '10.0.0.1:81', timeout: 60}":                        "60",
		"{address: '10.0.0.1:81', max_connections: -1}":                "the lowest",
	} {
		if err := os.WriteFile(path, []byte("proxies:\n- {address: '10.0.0.1:80', timeout: 1s}\n- "+entry), 0o644); err != nil {
			t.Fatal(err)
		}
		_, err := Load(path)
		if (err == nil) != (want == "") || err != nil && (!strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "outside.yaml:3")) {
			t.Errorf("%s gives %v; want %q, at line 3", entry, err, want)
		}
	}
}

func TestNoSettingsAreNotUnknownSettings(t *testing.T) {
	path := t.TempDir() + "/stores.yaml"
	for settings, areKnown := range map[string]bool{"": false, ", settings: {}": true, ", settings: {innodb_lock_wait_timeout: 5}": true} {
		if err := os.WriteFile(path, []byte("stores: [{address: '10.0.0.1:3306', kind: mysql, dump: stores.yaml"+settings+"}]"), 0o644); err != nil {
			t.Fatal(err)
		}
		if set, err := Load(path); err != nil || (set.stores[0].engine.(*mysql.Engine).Settings != nil) != areKnown {
			t.Errorf("%q gives %+v, %v", settings, set, err)
		}
	}
}
