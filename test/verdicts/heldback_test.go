//go:build measure

package verdicts

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

// The systems of testdata/heldback have other traffic, and races from 8 ms wide.

func TestHeldBackBugs(t *testing.T) { compareWithLive(t, "heldback", heldBack) }

var heldBack = []system{{
	name: "duplicate account", processes: []string{"accounts-1", "accounts-2", "screening"},
	outside: func(f *experiment, env map[string]string) {
		env["POSTGRES"] = f.archivedPostgres("create table users (id serial primary key, name text, device text, created timestamptz default now()); create index on users (name)")
		f.haproxy(7001, 7002)
	},
	steps:   []step{{0, "proxy", "/users/ID/register/web"}, {6 * ms, "proxy", "/users/ID/register/phone"}, {700 * ms, "proxy", "/users/ID/login"}},
	healthy: []step{{0, "proxy", "/users/ID/register/web"}, {120 * ms, "proxy", "/users/ID/register/phone"}, {700 * ms, "proxy", "/users/ID/login"}},
	symptom: `"ambiguous login","user":"ID"`, faulty: "accounts", curable: true,
	trials: []trial{
		{"accounts", "/users/ID/register/phone", 4 * ms}, {"accounts", "/users/ID/register/phone", 70 * ms},
		{"accounts", "/users/ID/register/web", 90 * ms}, {"screening", "/screen/ID/web", 80 * ms},
	},
	provocations: []trial{{"screening", "/screen/ID/web", 20 * ms}, {"screening", "/screen/ID/web", 180 * ms}},
}, {
	name: "early job", processes: []string{"signup", "mailer", "crm", "templates"},
	outside: func(f *experiment, env map[string]string) {
		env["POSTGRES"], env["NATS"] = f.archivedPostgres("create table members (name text primary key, email text)"), f.nats()
	},
	steps: []step{{0, "signup", "/members/ID/en"}}, healthy: []step{{0, "signup", "/members/ID/fr"}}, showsWithin: 500 * ms,
	symptom: "no welcome mail for ID", faulty: "signup", curable: true,
	trials:       []trial{{"templates", "/welcome/ID", 15 * ms}, {"templates", "/welcome/ID", 120 * ms}, {"crm", "/contacts/ID", 60 * ms}, {"signup", "/members/ID/en", 100 * ms}},
	provocations: []trial{{"crm", "/contacts/ID", 20 * ms}, {"crm", "/contacts/ID", 200 * ms}},
}, {
	name: "lost item", processes: []string{"carts-1", "carts-2", "prices"},
	outside: func(f *experiment, env map[string]string) {
		env["REDIS"] = f.describedRedis()
		f.balance(7001, 7002)
	},
	steps:   []step{{0, "proxy", "/carts/ID/add/tea"}, {2 * ms, "proxy", "/carts/ID/add/jam"}, {600 * ms, "proxy", "/carts/ID/checkout?items=2"}},
	healthy: []step{{0, "proxy", "/carts/ID/add/tea"}, {90 * ms, "proxy", "/carts/ID/add/jam"}, {600 * ms, "proxy", "/carts/ID/checkout?items=2"}},
	symptom: `{"cart": "ID", "stored"`, faulty: "carts", curable: true,
	trials: []trial{
		{"carts", "/carts/ID/add/tea", 3 * ms}, {"carts", "/carts/ID/add/jam", 40 * ms},
		{"carts", "/carts/ID/add/tea", 50 * ms}, {"prices", "/quotes/ID/jam", 50 * ms},
	},
	provocations: []trial{{"prices", "/quotes/ID/tea", 20 * ms}, {"prices", "/quotes/ID/tea", 150 * ms}},
}, {
	name: "wrong unlock", processes: []string{"exporter-1", "exporter-2", "exporter-3", "warehouse", "archive"},
	outside: func(f *experiment, env map[string]string) { env["REDIS"] = f.describedRedis() },
	steps:   []step{{0, "exporter-1", "/reports/ID/year"}, {40 * ms, "exporter-2", "/reports/ID/week"}, {280 * ms, "exporter-3", "/reports/ID/day"}},
	healthy: []step{{0, "exporter-2", "/reports/ID/week"}, {100 * ms, "exporter-3", "/reports/ID/day"}}, showsWithin: 50 * ms,
	symptom: "two writers on ID", faulty: "exporter", curable: true,
	trials: []trial{
		{"exporter-3", "/reports/ID/day", 15 * ms}, {"exporter-3", "/reports/ID/day", 180 * ms},
		{"warehouse", "/queries/ID/year", 200 * ms}, {"archive", "/files/ID/day", 180 * ms},
	},
	provocations: []trial{{"archive", "/files/ID/week", 15 * ms}, {"archive", "/files/ID/week", 150 * ms}},
}, {
	name: "early callback", processes: []string{"dispatcher", "runner", "journal"},
	steps: []step{{0, "dispatcher", "/jobs/ID/small"}}, healthy: []step{{0, "dispatcher", "/jobs/ID/large"}}, showsWithin: 400 * ms,
	symptom: "unknown job ID", faulty: "dispatcher", curable: true,
	trials: []trial{
		{"dispatcher", "/batch.Dispatcher/Done", 8 * ms}, {"dispatcher", "/batch.Dispatcher/Done", 80 * ms},
		{"journal", "/entries/ID", 50 * ms}, {"runner", "/batch.Runner/Start", 50 * ms},
	},
	provocations: []trial{{"journal", "/entries/ID", 20 * ms}, {"dispatcher", "/batch.Runner/Start", 180 * ms}},
}, {
	name: "stale replica", processes: []string{"renderer-1", "renderer-2", "wiki", "primary", "replica"},
	outside: func(f *experiment, env map[string]string) { env["PROXY"] = f.haproxy(7001, 7002) },
	steps:   []step{{0, "wiki", "/drafts/ID/publish"}}, healthy: []step{{0, "wiki", "/drafts/ID/publish?images=3"}}, showsWithin: 50 * ms,
	symptom: `/pages/ID HTTP/1.1" 404`, faulty: "renderer", curable: true,
	trials: []trial{
		{"renderer", "/pages/ID", 10 * ms}, {"renderer", "/pages/ID", 100 * ms},
		{"replica", "/wiki.Pages/Get", 100 * ms}, {"primary", "/wiki.Pages/Put", 100 * ms},
	},
	provocations: []trial{{"replica", "/wiki.Pages/Follow", 20 * ms}, {"replica", "/wiki.Pages/Follow", 200 * ms}},
}, {
	name: "deadlock", processes: []string{"branch-1", "branch-2", "limits"},
	steps:   []step{{0, "branch-1", "/transfers/ID/2"}, {5 * ms, "branch-2", "/transfers/ID/1"}},
	healthy: []step{{0, "branch-1", "/transfers/ID/2"}, {120 * ms, "branch-2", "/transfers/ID/1"}}, showsWithin: 50 * ms,
	symptom: `"transfer failed" account=ID`, faulty: "branch", curable: true,
	trials: []trial{
		{"branch-2", "/transfers/ID/1", 5 * ms}, {"branch-2", "/transfers/ID/1", 80 * ms},
		{"limits", "/limits/ID/1", 60 * ms}, {"branch-2", "/bank.Branch/Credit", 60 * ms},
	},
	provocations: []trial{{"limits", "/limits/ID/2", 20 * ms}, {"limits", "/limits/ID/2", 180 * ms}},
}, {
	name: "resurrection", processes: []string{"catalog", "indexer", "translator", "search"},
	outside: func(f *experiment, env map[string]string) { env["NATS"] = f.nats() },
	steps:   []step{{0, "catalog", "/products/ID/update"}, {15 * ms, "catalog", "/products/ID/remove"}},
	healthy: []step{{0, "catalog", "/products/ID/update"}, {150 * ms, "catalog", "/products/ID/remove"}}, showsWithin: 1200 * ms,
	symptom: `"ghost in the index","product":"ID"`, faulty: "search", curable: true,
	trials: []trial{
		{"search", "/docs/ID/delete", 10 * ms}, {"search", "/docs/ID/delete", 110 * ms},
		{"catalog", "/products/ID/remove", 110 * ms}, {"translator", "/translations/ID", 60 * ms},
	},
	provocations: []trial{{"translator", "/translations/ID", 20 * ms}, {"translator", "/translations/ID", 200 * ms}},
}, {
	name: "shared key", processes: []string{"refunds-1", "refunds-2", "support"},
	outside: func(f *experiment, env map[string]string) {
		env["REDIS"], env["PROXY"] = f.describedRedis(), f.balance(7001, 7002)
	},
	steps:   []step{{0, "support", "/orders/ID/refund/hat"}, {10 * ms, "support", "/orders/ID/refund/scarf"}},
	healthy: []step{{0, "support", "/orders/ID/refund/hat"}}, showsWithin: 50 * ms,
	symptom: "WRONG_REFUND|ID", faulty: "support",
	trials: []trial{{"refunds", "/refunds/ID/hat", 100 * ms}, {"support", "/orders/ID/refund/scarf", 100 * ms}},
}, {
	name: "ignored error", processes: []string{"uploads", "blobs-1", "blobs-2"},
	steps: []step{{0, "uploads", "/uploads/ID?head=abc"}}, healthy: []step{{0, "uploads", "/uploads/ID?head=abc&tail=def"}}, showsWithin: time.Second,
	symptom: "scrub: ID has lost", faulty: "uploads",
	trials: []trial{{"blobs-2", "/store.Blobs/Write", 100 * ms}, {"uploads", "/uploads/ID", 500 * ms}},
}}

// archivedPostgres starts a server with some tables, a base backup and a WAL archive, and returns its URL.
func (x *experiment) archivedPostgres(schema string) string {
	s := &storeFleet{fleet: x.fleet}
	s.startPostgres()
	s.client("psql", "-d", "races", "-c", "set role app", "-c", schema)
	x.describeStore(fmt.Sprintf("{address: %q, kind: postgres, base_backup: base, wal_archive: archive}", x.at(5432)))
	x.archiveWAL = func() {
		s.archive()
		x.must(exec.Command("cp", "-r", s.live+"/base", s.live+"/archive", x.dir).Run())
	}
	return "postgres://app:secret@" + x.at(5432) + "/races?sslmode=disable"
}

func (f *fleet) describedRedis() string {
	f.describeStore(fmt.Sprintf("{address: %q, kind: redis, only_recorded_clients: true}", f.at(6379)))
	return f.redis()
}

func (f *fleet) nats() string {
	f.serve(f.folder(), "/usr/sbin/nats-server", "-a", f.host)
	f.awaitListener(4222)
	return f.at(4222)
}

// balance starts nginx in front of two replicas, and returns its address.
func (f *fleet) balance(one, other int) string {
	f.describeProxy(usualTimeout, usualConnections)
	f.nginx(proxyPort, fmt.Sprintf(`upstream replicas { server HOST:%d max_fails=0; server HOST:%d max_fails=0; keepalive 8; }
		server { listen HOST:%d; location / { proxy_pass http://replicas; proxy_http_version 1.1; proxy_set_header Connection ""; proxy_set_header X-Request-Id $request_id; } }`, one, other, proxyPort))
	return f.at(proxyPort)
}

// haproxy starts HAProxy in front of two replicas, and returns its address.
func (f *fleet) haproxy(one, other int) string {
	f.describeProxy(5*time.Second, 500)
	dir := f.folder()
	f.must(os.WriteFile(dir+"/haproxy.cfg", fmt.Appendf(nil, `global
	nbthread 2
	maxconn 500
listen replicas
	mode http
	bind %s
	option forwardfor
	timeout connect 5s
	timeout client 30s
	timeout server 30s
	balance roundrobin
	server one %s
	server other %s
`, f.at(proxyPort), f.at(one), f.at(other)), 0o644))
	f.serve(dir, "/usr/sbin/haproxy", "-f", "haproxy.cfg")
	f.awaitListener(proxyPort)
	return f.at(proxyPort)
}
