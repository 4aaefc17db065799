package profile

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"reprise.dev/reprise/test/harness"
)

var (
	database    = netip.AddrPortFrom(addressIn(0, databaseByte), 5432)
	databaseURL = fmt.Sprintf("postgres://larkspur:larkspur@%v/postgres?sslmode=disable&connect_timeout=5", database)
)

// poolSizes are about twice what a booking process needs in each cluster, given its distance from the database.
// After a cut every pool is full, and the more sessions wait for the busiest lane's row, the fewer orders
// PostgreSQL takes. It must then still take more than arrive (journal/production-profile.md).
var poolSizes = [len(Clusters)]int{6, 10, 16}

func cacheOf(cluster int) netip.AddrPort {
	return netip.AddrPortFrom(addressIn(cluster, cacheByte), 6379)
}

// asOrdinaryUser begins a command that sees itself as an ordinary user, and can still use our files. PostgreSQL refuses to run as root.
var asOrdinaryUser = []string{"unshare", "--map-user=65534", "--map-group=65534"}

const schema = `CREATE TABLE bookings (shipment text, order_id text, booked_at timestamptz NOT NULL, PRIMARY KEY (shipment, order_id));
CREATE TABLE lanes (lane text PRIMARY KEY, orders bigint NOT NULL);`

// startDatabase starts PostgreSQL, with a base backup and an archive of its WAL, and writes the file that Scratch names.
func (f *Fleet) startDatabase(ctx context.Context) error {
	installed, _ := filepath.Glob("/usr/lib/postgresql/*/bin") // the pattern is well formed
	if installed == nil {
		return errors.New("PostgreSQL is not in /usr/lib/postgresql; install Debian's package postgresql")
	}
	f.postgres = installed[len(installed)-1]
	data, archive, backup := f.path("data", "postgres"), f.path("backup", "wal"), f.path("backup", "base")
	password := f.path("backup", "password")
	if err := errors.Join(os.MkdirAll(archive, 0o755), os.WriteFile(password, []byte("larkspur"), 0o600)); err != nil {
		return err
	}
	if err := f.postgresTool(ctx, "initdb", data, "--username=larkspur", "--pwfile="+password, "--no-sync", "--no-locale", "--encoding=UTF8", "--wal-segsize=1"); err != nil {
		return err
	}
	access := "host all all all scram-sha-256\nhost replication all all scram-sha-256\n"
	if err := os.WriteFile(filepath.Join(data, "pg_hba.conf"), []byte(access), 0o600); err != nil {
		return err
	}
	err := f.startOutside(ctx, "postgres", database, filepath.Join(f.postgres, "postgres"), "-D", data, "--listen_addresses=*",
		"--unix_socket_directories=", fmt.Sprint("--max_connections=", 100+f.Processes),
		"--synchronous_commit=off", // or a busy row would stay locked during each sync of a disk that recorders share
		"--archive_mode=on", "--archive_timeout=5", "--archive_command=cp %p ../../backup/wal/.next && mv ../../backup/wal/.next ../../backup/wal/%f")
	if err != nil {
		return err
	}
	if err := f.await(ctx, "postgres", func() bool { return f.postgresTool(ctx, "pg_isready", "-d", databaseURL) == nil }); err != nil {
		return err
	}
	if err := f.postgresTool(ctx, "psql", databaseURL, "-c", schema); err != nil {
		return err
	}
	if err := f.postgresTool(ctx, "pg_basebackup", "-d", databaseURL, "-D", backup, "--checkpoint=fast", "--no-sync"); err != nil {
		return err
	}
	stores := fmt.Appendf(nil, "stores:\n  - {address: %q, kind: postgres, base_backup: %q, wal_archive: %q}\n", database, backup, archive)
	for cluster := range Clusters {
		stores = fmt.Appendf(stores, "  - {address: %q, kind: redis, only_recorded_clients: true, no_expiry: ['orders:*']}\n", cacheOf(cluster))
	}
	return os.WriteFile(f.Scratch, append(stores, f.layout.declareProxies()...), 0o644)
}

func (f *Fleet) postgresTool(ctx context.Context, name string, args ...string) error {
	args = slices.Concat(f.engineer.within(), asOrdinaryUser, []string{filepath.Join(f.postgres, name)}, args)
	_, err := harness.Execute(harness.Command(ctx, args[0], args[1:]...))
	return err
}

func (f *Fleet) startCache(ctx context.Context, cluster int) error {
	return f.startOutside(ctx, "redis-"+Clusters[cluster], cacheOf(cluster), "redis-server", "--save", "", "--dir", "/dev/shm", "--protected-mode", "no")
}

const (
	proxyConfig = `daemon off; pid /dev/shm/nginx.pid; worker_processes %d; worker_rlimit_nofile 16384;
events { worker_connections 8192; }
http {
  access_log off; client_body_buffer_size 1m; keepalive_requests 10000;
  client_body_temp_path /dev/shm/body; proxy_temp_path /dev/shm/proxy;
  fastcgi_temp_path /dev/shm/fastcgi; uwsgi_temp_path /dev/shm/uwsgi; scgi_temp_path /dev/shm/scgi;
  proxy_http_version 1.1; proxy_set_header Connection ""; proxy_connect_timeout 2s; grpc_connect_timeout 2s;
  server { listen 6000; return 204; }
%s}
`
	upstream   = "  upstream to%d { server %v; keepalive 32; }\n"
	httpServer = "  server { listen %d; location / { proxy_pass http://to%[1]d; } }\n"
	grpcServer = "  server { listen %d http2; location / { grpc_pass grpc://to%[1]d; } }\n"
)

// declareProxies returns the part of a scratch file that gives the limits of proxyConfig. Source NAT has none that are lower.
func (l *layout) declareProxies() string {
	var entries []string
	for _, address := range slices.SortedFunc(maps.Keys(l.relays), netip.AddrPort.Compare) {
		entries = append(entries, fmt.Sprintf("{address: %q, timeout: 2s, max_connections: 4096, no_rate_limit: true}", address))
	}
	return "proxies: [" + strings.Join(entries, ",\n  ") + "]\n"
}

func (f *Fleet) startProxy(ctx context.Context, cluster int) error {
	var servers strings.Builder
	for listener, grpc := range f.layout.proxied {
		if clusterOf(listener.Addr()) != cluster || !f.owns(listener.Addr()) {
			continue
		}
		fmt.Fprintf(&servers, upstream, listener.Port(), listener)
		if grpc {
			fmt.Fprintf(&servers, grpcServer, listener.Port())
		} else {
			fmt.Fprintf(&servers, httpServer, listener.Port())
		}
	}
	if servers.Len() == 0 {
		return nil
	}
	workers := 1 + int(float64(f.Processes)*f.layout.shareOfCustomers(f.Team.Me))/600
	name := "nginx-" + Clusters[cluster]
	config := f.path(name + ".conf")
	if err := os.WriteFile(config, fmt.Appendf(nil, proxyConfig, workers, &servers), 0o644); err != nil {
		return err
	}
	return f.startOutside(ctx, name, netip.AddrPortFrom(memberAddress(cluster, proxyNet, f.Team.Me), 6000), "nginx", "-c", config)
}

// startOutside runs a server that is not recorded, on a machine of its own, and returns once it listens.
func (f *Fleet) startOutside(ctx context.Context, name string, at netip.AddrPort, command ...string) error {
	m, err := f.bootMachine(name, at.Addr())
	if err != nil {
		return err
	}
	f.run(&Node{Name: name, Kind: Outside, Host: name, machine: m, command: slices.Concat(asOrdinaryUser, command)})
	return f.await(ctx, name, func() bool { return m.listensOn(at.Port()) })
}
