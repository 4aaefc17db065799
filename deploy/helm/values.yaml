# docs/kubernetes.md explains these.

image:
  repository: reprise
  tag: "" # by default, the chart's version
  pullSecrets: []

# This cluster's name in the fleet. It cannot be changed later.
cluster: main

# For several clusters, list them all here, alike in each, with the addresses by which the others reach their recorders:
#   - {name: us, recorders: ["us-0.example.com:7400", "us-1.example.com:7400", "us-2.example.com:7400"]}
# The first makes the keys, and runs the monitor, the server and the receiver of alerts. New ones go at the end.
fleet: []

# Any settings of docs/config.md, such as keep_for or revoked.
config: {}

# The generations of certificates. To rotate them, raise `trusted` in one upgrade, and `used` in the next.
keys:
  trusted: 1
  used: 1

# This records containers that may run as root. It is off because such a container could crash the recorded pods of
# other namespaces on its node. Turn it on where every namespace is trusted. See journal/kubernetes.md.
allowRoot: false

recorder:
  storage: 5Ti # for 800 processes and 72 hours; see "Sizing" in docs/runbook.md
  storageClassName: ""
  resources: {requests: {cpu: "1", memory: 1Gi}}
  nodeSelector: {}
  tolerations: []
  # In a fleet of several clusters, each recorder has a Service. RECORDER in an annotation becomes its name.
  service: {type: LoadBalancer, annotations: {}}

agent:
  # It has no limits: pods' rings and checkpoints are charged to its memory, and a search of its cache takes idle cores.
  # Its request for CPU is its weight against pods on a full node. Recording should give way, so keep it below theirs.
  resources: {requests: {cpu: 100m, memory: 256Mi}}
  dataDir: /var/lib/reprise-agent # on each node, for spool_size and cache_size: 12 GiB by default
  kubeletDir: /var/lib/kubelet
  priorityClassName: system-node-critical

# The controller starts workers when commands have tasks, and stops them once they have been idle. A `max` of 0 means none.
worker:
  min: 0
  max: 4
  idle: 15m
  # A worker runs a task for each core of its limit.
  resources: {requests: {cpu: "8", memory: 32Gi}, limits: {cpu: "8", memory: 32Gi}}
  nodeSelector: {}
  tolerations: []

controller:
  resources: {requests: {cpu: 100m, memory: 128Mi}}

monitor:
  resources: {requests: {cpu: 100m, memory: 256Mi}}

# The team's page, API and MCP tools. There are none without settings, which are those of docs/server.md but for tls and the client's secret.
server:
  settings: {}
  tlsSecret: "" # a Secret with tls.crt and tls.key
  oidcSecret: "" # a Secret with client-secret, unless the client is public
  service: {type: ClusterIP, annotations: {}}
  storage: 100Gi
  storageClassName: ""
  resources: {requests: {cpu: "2", memory: 4Gi}}
  nodeSelector: {}
  tolerations: []
  scratch: {} # as in docs/scratch.md; mount the files that it names with the next two
  volumes: []
  volumeMounts: []

# The receiver that pins the time of each alert from Alertmanager. There is none without a token.
alerts:
  tokenSecret: "" # a Secret with token
  keepFor: 336h
  resources: {requests: {cpu: 50m, memory: 64Mi}}

# With `operator`, the chart has a PodMonitor and a PrometheusRule with these labels. It is off because those need the
# Prometheus Operator's types; the pods then have prometheus.io annotations. See journal/kubernetes.md.
prometheus:
  operator: false
  labels: {}

# The Secret with the archive's credentials, as AWS_ACCESS_KEY_ID and the like.
archiveSecret: ""

# With `from` and `to`, `helm template --show-only templates/replay.yaml` gives a Job that replays that window.
replay:
  from: ""
  to: ""
  parts: 1
  partial: false # as for pull
  resources: {requests: {cpu: "8", memory: 32Gi}} # for an epoch of 2,400 processes
