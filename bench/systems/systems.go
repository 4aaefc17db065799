package main

// A system is an open-source server, with scripts for bash. They run in an empty folder, with its programs on the PATH
// and a loopback address of their own in $IP. Each system's calls to its makers' hosts are turned off.
type system struct {
	name     string
	packages []string // each with its version; the first is the server
	replace  string   // a directive of its go.mod that it needs, as go mod edit takes it
	cgo      bool     // its own releases are built with cgo
	serve    string
	ready    string // succeeds once the server is ready, and prepares for the load
	round    string // one round of the load, which checks its answers; $N counts the rounds
	load     string // that, in words
}

var systems = []system{
	{
		name:     "etcd",
		packages: []string{"go.etcd.io/etcd/server/v3@v3.7.4", "go.etcd.io/etcd/etcdctl/v3@v3.7.4"},
		serve: `server --listen-client-urls http://$IP:2379 --advertise-client-urls http://$IP:2379 --listen-peer-urls http://$IP:2380 \
			--initial-advertise-peer-urls http://$IP:2380 --initial-cluster default=http://$IP:2380`,
		ready: `etcdctl --endpoints $IP:2379 endpoint health`,
		round: `export ETCDCTL_ENDPOINTS=$IP:2379; etcdctl put key$N value$N; etcdctl get key$N | grep value$N; etcdctl lease grant 2`,
		load:  "`etcdctl` puts, gets and takes leases",
	},
	{
		name:     "nats-server",
		packages: []string{"github.com/nats-io/nats-server/v2@v2.15.3", "github.com/nats-io/natscli/nats@v0.5.0"},
		serve:    `nats-server -a $IP -js -sd data`,
		ready:    `nats -s $IP kv add orders`,
		round:    `nats -s $IP kv put orders key$N value$N; nats -s $IP kv get orders key$N | grep value$N; nats -s $IP pub --count 100 news item`,
		load:     "`nats` publishes, and uses a JetStream bucket",
	},
	{
		name:     "nsqd",
		packages: []string{"github.com/nsqio/nsq/apps/nsqd@v1.3.0", "github.com/nsqio/nsq/apps/to_nsq@v1.3.0", "github.com/nsqio/nsq/apps/nsq_tail@v1.3.0"},
		replace:  "github.com/judwhite/go-svc=github.com/mreiferson/go-svc@v1.2.2-0.20210815184239-7a96e00010f6",
		serve:    `nsqd --tcp-address $IP:4150 --http-address $IP:4151 --mem-queue-size 10`,
		ready:    `curl -f $IP:4151/ping`,
		round:    `seq 50 | to_nsq --nsqd-tcp-address $IP:4150 --topic t$N; nsq_tail --nsqd-tcp-address $IP:4150 --topic t$N --channel all -n 50 | grep -x 50`,
		load:     "`to_nsq` and `nsq_tail`, through its queues on disk",
	},
	{
		name:     "Caddy",
		packages: []string{"github.com/caddyserver/caddy/v2/cmd/caddy@v2.11.9"},
		serve: `caddy run --adapter caddyfile --config - <<-EOF
			{
				admin $IP:2019
				default_bind $IP
			}
			http://:8080 {
				encode gzip
				reverse_proxy $IP:8081
			}
			http://:8081 {
				file_server
			}
			EOF`,
		ready: `seq 20000 > numbers.txt; curl -f $IP:8080/numbers.txt`,
		round: `curl -f --compressed "$IP:8080/numbers.txt?[1-10]" | grep -x 20000`,
		load:  "curl fetches a compressed file through its proxy",
	},
	{
		name:     "Mailpit",
		packages: []string{"github.com/axllent/mailpit@v1.33.1"},
		serve:    `mailpit --listen $IP:8025 --smtp $IP:1025 --database mail.db --disable-version-check --smtp-disable-rdns`,
		ready:    `curl -f $IP:8025/readyz`,
		round: `printf 'From: a@example.com\nSubject: order%s\n\nhello\n' $N | mailpit sendmail -S $IP:1025 -f a@example.com b@example.com
			curl -f "$IP:8025/api/v1/search?query=order$N" | grep "order$N"`,
		load: "`mailpit sendmail` and searches, on SQLite in WAL mode",
	},
	{
		name:     "Prometheus",
		packages: []string{"github.com/prometheus/prometheus/cmd/prometheus@v0.316.0", "github.com/prometheus/prometheus/cmd/promtool@v0.316.0"},
		serve: `prometheus --web.listen-address $IP:9090 --config.file "$(
			echo "scrape_configs: [{job_name: self, scrape_interval: 1s, static_configs: [{targets: ['$IP:9090']}]}]" > config.yml; echo config.yml)"`,
		ready: `promtool query instant http://$IP:9090 up | grep self`,
		round: `promtool query instant http://$IP:9090 'count_over_time({job="self", __name__="go_goroutines"}[1m])' | grep self`,
		load:  "it scrapes itself, and `promtool` queries",
	},
	{
		name:     "Alertmanager",
		packages: []string{"github.com/prometheus/alertmanager/cmd/alertmanager@v0.28.1", "github.com/prometheus/alertmanager/cmd/amtool@v0.28.1"},
		serve: `alertmanager --web.listen-address $IP:9093 --cluster.listen-address $IP:9094 --config.file "$(
			echo '{route: {receiver: none}, receivers: [{name: none}]}' > config.yml; echo config.yml)"`,
		ready: `curl -f $IP:9093/-/ready`,
		round: `am="amtool --no-version-check --alertmanager.url http://$IP:9093"; $am alert add alertname=late$N; $am alert query | grep late$N
			$am silence add --author bench --comment bench alertname=late$N`,
		load: "`amtool` raises, lists and silences alerts",
	},
	{
		name:     "VictoriaMetrics",
		packages: []string{"github.com/VictoriaMetrics/VictoriaMetrics/app/victoria-metrics@v1.151.0"},
		serve:    `victoria-metrics -httpListenAddr $IP:8428 -selfScrapeInterval 1s -memory.allowedBytes 512MB -inmemoryDataFlushInterval 1s`,
		ready:    `curl -f $IP:8428/health`,
		round: `seq -f "orders$N{shop=\"%g\"} 1" 100 | curl -f --data-binary @- $IP:8428/api/v1/import/prometheus; curl -f $IP:8428/internal/force_flush
			curl -f $IP:8428/api/v1/export -d 'match[]=orders1'`,
		load: "curl imports, flushes and exports series",
	},
	{
		name:     "VictoriaLogs",
		packages: []string{"github.com/VictoriaMetrics/VictoriaLogs/app/victoria-logs@v1.52.2", "github.com/VictoriaMetrics/VictoriaLogs/app/vlogsgenerator@v1.52.2"},
		serve:    `victoria-logs -httpListenAddr $IP:9428 -memory.allowedBytes 512MB -inmemoryDataFlushInterval 1s`,
		ready:    `curl -f $IP:9428/health`,
		round: `vlogsgenerator -addr http://$IP:9428/insert/jsonline -activeStreams 5 -logsPerStream 20
			curl -f $IP:9428/select/logsql/query -d 'query=* | count()' | grep count`,
		load: "`vlogsgenerator` writes, and curl queries",
	},
	{
		name:     "Serf",
		packages: []string{"github.com/hashicorp/serf/cmd/serf@v0.11.0"},
		serve:    `serf agent -node one -bind $IP:7946 -rpc-addr $IP:7373 -event-handler query:echo=cat`,
		ready:    `serf members -rpc-addr $IP:7373`,
		round:    `export SERF_RPC_ADDR=$IP:7373; serf event deploy $N; serf tags -set round=$N; serf query -timeout 1s echo hello$N | grep hello$N`,
		load:     "`serf` sends events and queries, which a child process answers",
	},
	{
		name:     "Toxiproxy",
		packages: []string{"github.com/Shopify/toxiproxy/v2/cmd/server@v2.11.0", "github.com/Shopify/toxiproxy/v2/cmd/cli@v2.11.0"},
		serve:    `server -host $IP`,
		ready:    `cli --host http://$IP:8474 create --listen $IP:8475 --upstream $IP:8474 own`,
		round: `export TOXIPROXY_URL=http://$IP:8474; cli toxic add -t latency -a latency=5 -a jitter=4 -n slow$N own
			curl -f $IP:8475/proxies | grep slow$N; cli toxic remove -n slow$N own`,
		load: "its CLI adds and removes latency, and curl calls through",
	},
	{
		name:     "Open Policy Agent",
		packages: []string{"github.com/open-policy-agent/opa@v1.22.4"},
		serve:    `opa run --server --skip-version-check --addr $IP:8181`,
		ready:    `printf 'package shop\nallow if input.order in data.orders\n' | curl -f -X PUT --data-binary @- $IP:8181/v1/policies/shop`,
		round:    `curl -f -X PUT -d $N $IP:8181/v1/data/orders/n$N; curl -f -d "{\"input\": {\"order\": $N}}" $IP:8181/v1/data/shop/allow | grep true`,
		load:     "curl writes data and evaluates a policy",
	},
	{
		name:     "crane registry",
		packages: []string{"github.com/google/go-containerregistry/cmd/crane@v0.22.1"},
		serve:    `crane registry serve --address $IP:5000 --disk .`,
		ready:    `crane --insecure catalog $IP:5000`,
		round: `seq $N 50000 > file$N; tar cf layer$N.tar file$N; crane --insecure append -f layer$N.tar -t $IP:5000/shop:$N
			crane --insecure validate --remote $IP:5000/shop:$N`,
		load: "`crane` pushes and validates images",
	},
	{
		name:     "Centrifugo",
		packages: []string{"github.com/centrifugal/centrifugo/v6@v6.9.1"},
		serve: `centrifugo --config "$(echo '{"http_server": {"address": "'$IP'"}, "http_api": {"insecure": true}, "usage_stats": {"disabled": true},
			"channel": {"without_namespace": {"history_size": 10, "history_ttl": "60s"}}}' > config.json; echo config.json)"`,
		ready: `curl -f -d {} $IP:8000/api/info`,
		round: `curl -f -d "{\"channel\": \"c$N\", \"data\": {\"order\": $N}}" $IP:8000/api/publish
			curl -f -d "{\"channel\": \"c$N\", \"limit\": 1}" $IP:8000/api/history | grep order`,
		load: "curl publishes, and reads the history",
	},
	{
		name:     "CFSSL",
		packages: []string{"github.com/cloudflare/cfssl/cmd/cfssl@v1.6.5", "github.com/cloudflare/cfssl/cmd/cfssljson@v1.6.5"},
		cgo:      true,
		serve: `cfssl serve -address $IP -ca-key ca-key.pem -ca "$(
			unset REPRISE_HOST; echo '{"CN": "ca"}' | cfssl gencert -initca - | cfssljson -bare ca; echo ca.pem)"`,
		ready: `cfssl info -remote http://$IP:8888`,
		round: `echo "{\"CN\": \"shop$N\"}" | cfssl gencert -remote http://$IP:8888 - | grep 'BEGIN CERTIFICATE-'`,
		load:  "`cfssl` has certificates signed",
	},
}
