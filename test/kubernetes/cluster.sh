#!/bin/bash
# A real Kubernetes cluster in namespaces of this machine. It needs root and cgroup v1, and no image registry.
#
#   cluster.sh run FOLDER COMMAND...   starts three nodes, runs COMMAND beside the control plane, and removes all, FOLDER too
#
# COMMAND finds kubectl and helm on its PATH, and may call:
#
#   cluster.sh add-node N              N is from 1 to 9; the node starts with the images in FOLDER/images/*.tar
#   cluster.sh destroy-node N          cuts its link, and then kills it
#   cluster.sh on-node N COMMAND...
#   cluster.sh add-cluster             starts another, with three nodes; its kubeconfig is /run/cluster$CLUSTER/pki/kubeconfig
#
# Those act on the cluster whose number is in CLUSTER: 0, which is the default, 1 or 2. Node N of a later one is named node$CLUSTER$N.
#
# The nodes meet at a bridge in a network namespace with no link to the machine's. Their files are on a tmpfs that only
# the cluster's mount namespace has, and their cgroups are children of the caller's.
set -euo pipefail

SELF=$(realpath "$0")
PROGRAMS=${KUBERNETES_BIN:-/opt/kubernetes/bin}
CONTROLLERS=(cpu cpuacct cpuset memory devices freezer blkio pids)
export CLUSTER=${CLUSTER:-0}
SUFFIX=${CLUSTER#0}
STATE=/run/cluster$SUFFIX
CGROUP_LIST=/run/cluster/cgroups
NODE=node$SUFFIX
NODES=10.0.$CLUSTER # node N is $NODES.1N
PODS=10.$((244 + CLUSTER)) # its pods are $PODS.N.0/24
SERVICES=10.$((96 + CLUSTER))
CONTROL=$NODES.1
DNS=$SERVICES.0.10

die() { echo "cluster.sh: $*" >&2; exit 1; }

await() { # WHAT COMMAND...
	local end=$((SECONDS + 180))
	until ("${@:2}") &>/dev/null; do
		((SECONDS < end)) || die "gave up waiting for $1"
		sleep 0.2
	done
}

start() { "${@:2}" </dev/null &>>"$LOGS/$1" & } # LOG COMMAND...
cores() { sed -n 's/^Cpus_allowed_list:\t//p' /proc/self/status; }
inside() { [[ -e $CGROUP_LIST ]] || die "this works only inside a cluster"; }

# ---- Outside the namespaces

cmd_run() {
	[[ -d /sys/fs/cgroup/memory ]] || die "this needs cgroup v1"
	[[ -x $PROGRAMS/kubelet ]] || die "$PROGRAMS has no kubelet; .ci/run shows how to install it"
	local c top groups=()
	for c in "${CONTROLLERS[@]}"; do
		groups+=("$(realpath "/sys/fs/cgroup/$c$(sed -n "s/^[0-9]*:$c://p" /proc/self/cgroup)")/reprise-kube-$$")
	done
	export WORK=$1 CGROUPS=${groups[*]}
	# Only this shell holds the pipe, so the cleaner acts however the shell ends. It has its own session to outlive a signal to the group.
	exec 3> >(exec setsid "$SELF" clean)
	local cleaner=$! status=0
	for top in "${groups[@]}"; do
		mkdir "$top"
		if [[ $top == /sys/fs/cgroup/cpuset/* ]]; then
			cat "$top/../cpuset.mems" >"$top/cpuset.mems"
			cores >"$top/cpuset.cpus"
			echo 1 >"$top/cgroup.clone_children"
		fi
	done
	setpriv --pdeathsig KILL unshare --net --mount --pid --ipc --fork --mount-proc --kill-child \
		catatonit -- "$SELF" control "${@:2}" 3>&- || status=$?
	exec 3>&-
	wait $cleaner
	return $status
}

cmd_clean() {
	local top
	cat >/dev/null
	for top in $CGROUPS; do
		[[ ! -d $top ]] || await "$top to empty" find "$top" -depth -type d -delete
	done
	rm -rf --one-file-system "$WORK"
}

# ---- Beside the control plane

join_cgroups() { # PATH PID
	local top
	for top in $(cat $CGROUP_LIST); do
		mkdir -p "$top/$1"
		echo "$2" >"$top/$1/cgroup.procs"
	done
}

cmd_control() {
	[[ $PPID == 1 && -z $(ip -o link | grep -v ' lo:') ]] || die "only run calls this"
	mount -t tmpfs run /run
	mkdir $STATE
	echo "$CGROUPS" >$CGROUP_LIST
	join_cgroups control $$
	echo "nameserver $CONTROL" >$STATE/resolv.conf
	mount --bind $STATE/resolv.conf /etc/resolv.conf
	export PATH=$PATH:$PROGRAMS KUBECONFIG=$STATE/pki/kubeconfig KUBECACHEDIR=$STATE/cache
	unset {http,https,all}_proxy {HTTP,HTTPS,ALL}_PROXY
	ip link set lo up
	cmd_add-cluster
	"$@"
}

cmd_add-cluster() {
	inside
	export KUBECONFIG=$STATE/pki/kubeconfig
	mkdir -p $STATE/{logs,pki,volumes}
	ip -batch - <<-END
		link add switch$SUFFIX address 02:00:00:00:0$CLUSTER:01 type bridge
		address add $CONTROL/24 dev switch$SUFFIX
		link set switch$SUFFIX up
	END
	(cd $STATE && start_control_plane)
	local n adding=()
	for n in 1 2 3; do
		cmd_add-node $n &
		adding+=($!)
	done
	cluster_objects | kubectl apply -f - >/dev/null
	for n in "${adding[@]}"; do wait "$n"; done
}

start_control_plane() {
	local LOGS=$STATE/logs etcd=http://127.0.0.$((CLUSTER + 1)) token
	token=$(openssl rand -hex 16)
	openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=kube -addext "subjectAltName=IP:$CONTROL,IP:$SERVICES.0.1" \
		-keyout pki/key -out pki/crt 2>/dev/null
	echo "$token,admin,admin,system:masters" >pki/tokens
	install -m 600 /dev/stdin pki/kubeconfig <<-END
		apiVersion: v1
		kind: Config
		clusters: [{name: kube, cluster: {server: "https://$CONTROL:6443", certificate-authority: crt}}]
		users: [{name: admin, user: {token: "$token"}}]
		contexts: [{name: kube, context: {cluster: kube, user: admin}}]
		current-context: kube
	END
	start etcd "$PROGRAMS/etcd" --data-dir etcd --listen-client-urls $etcd:2379 --advertise-client-urls $etcd:2379 --listen-peer-urls $etcd:2380
	# With aggregator routing, it reaches a webhook at a pod's address, and so needs no kube-proxy.
	start kube-apiserver kube-apiserver --etcd-servers $etcd:2379 --bind-address $CONTROL --advertise-address $CONTROL \
		--service-cluster-ip-range $SERVICES.0.0/16 --tls-cert-file pki/crt --tls-private-key-file pki/key \
		--token-auth-file pki/tokens --authorization-mode RBAC --enable-aggregator-routing \
		--service-account-issuer https://kubernetes.default.svc --service-account-key-file pki/key \
		--service-account-signing-key-file pki/key --kubelet-preferred-address-types InternalIP
	await "the API server" kubectl get --raw /readyz
	start kube-controller-manager kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --kube-api-qps 200 \
		--secure-port 0 --root-ca-file pki/crt --service-account-private-key-file pki/key --flex-volume-plugin-dir flex
	# The scheduler can miss that a claim was bound, and by default tries such a pod again only after five minutes.
	start kube-scheduler kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 --pod-max-in-unschedulable-pods-duration 5s
	start dns serve_dns
}

# Names for Services, and for the pods of headless ones, written again whenever an endpoint changes.
serve_dns() {
	touch hosts
	dnsmasq --keep-in-foreground --conf-file=/dev/null --pid-file= --user=root --no-resolv --no-hosts \
		--bind-interfaces --listen-address $CONTROL --local=/#/ --addn-hosts="$PWD/hosts" --log-facility=- &
	local server=$!
	while sleep 1; do
		kubectl get endpointslices --all-namespaces --watch -o name | while read -r; do
			while read -rt 0.1; do :; done
			kubectl get services,endpointslices --all-namespaces -o json | jq -r '.items[] | .metadata as $m |
				"\($m.labels["kubernetes.io/service-name"] // $m.name).\($m.namespace).svc.cluster.local" as $name |
				if .kind == "Service" then .spec.clusterIP // "None" | select(. != "None") | "\(.) \($name)"
				else select($m.labels["service.kubernetes.io/headless"]) | .endpoints[]? | select(.conditions.ready) |
					"\(.addresses[0]) \($name) \(if .hostname then "\(.hostname).\($name) \(.hostname).\($name | rtrimstr(".cluster.local"))" else "" end)" end' >hosts.new
			mv hosts.new hosts
			kill -HUP $server
		done || true
	done
}

# The Service for DNS, and volumes that any node can mount, as it can a cloud's disks.
cluster_objects() {
	cat <<-END
		---
		{apiVersion: v1, kind: Service, metadata: {name: kube-dns, namespace: kube-system},
		 spec: {clusterIP: $DNS, ports: [{name: dns, port: 53, protocol: UDP}]}}
		---
		{apiVersion: discovery.k8s.io/v1, kind: EndpointSlice, addressType: IPv4, endpoints: [{addresses: [$CONTROL]}],
		 metadata: {name: kube-dns, namespace: kube-system, labels: {kubernetes.io/service-name: kube-dns}},
		 ports: [{name: dns, port: 53, protocol: UDP}]}
		---
		{apiVersion: storage.k8s.io/v1, kind: StorageClass, provisioner: kubernetes.io/no-provisioner,
		 metadata: {name: disks, annotations: {storageclass.kubernetes.io/is-default-class: "true"}}}
	END
	local v
	for v in 1 2 3 4; do
		mkdir -m 777 $STATE/volumes/$v
		cat <<-END
			---
			{apiVersion: v1, kind: PersistentVolume, metadata: {name: disk-$v},
			 spec: {storageClassName: disks, capacity: {storage: 10Ti}, accessModes: [ReadWriteOnce], hostPath: {path: /volumes/$v}}}
		END
	done
}

cmd_add-node() {
	inside
	local n=$1 LOGS=$STATE/logs m
	flock $STATE ip netns add "$NODE$n"
	ip link add "$NODE$n" master "switch$SUFFIX" up type veth peer name eth0 netns "$NODE$n"
	ip route add "$PODS.$n.0/24" via "$NODES.1$n"
	{
		echo "link set lo up"
		echo "link set eth0 up"
		echo "address add $NODES.1$n/24 dev eth0"
		echo "route add default via $CONTROL"
		for m in {1..9}; do ((m == n)) || echo "route add $PODS.$m.0/24 via $NODES.1$m"; done
	} | ip -n "$NODE$n" -batch -
	for _ in 1 2 3; do # a machine that does not boot is replaced; nothing of Reprise's runs on it yet
		start "$NODE$n" nsenter --net="/run/netns/$NODE$n" unshare --mount --pid --uts --ipc --fork "$SELF" node "$n"
		local machine=$!
		if (await "$NODE$n" is_ready_or_dead "$n" $machine) && is_alive $machine; then return; fi
		tail -n 20 "$LOGS/$NODE$n" "$STATE/$NODE$n"/var/log/{containerd,kubelet} >&2 || true
		! is_alive $machine || break
		rm -rf --one-file-system "${STATE:?}/$NODE$n"
	done
	die "$NODE$n did not boot"
}

is_alive() { grep -qs "^State:.[^Z]" "/proc/$1/status"; } # PID
is_ready_or_dead() { ! is_alive "$2" || kubectl wait --for condition=Ready "node/$NODE$1"; } # N PID

cmd_destroy-node() {
	inside
	ip link set "$NODE$1" down
	kill -KILL "$(cat "$STATE/$NODE$1.pid")"
}

cmd_on-node() {
	inside
	nsenter --target "$(cat "$STATE/$NODE$1.pid")" --all -- "${@:2}"
}

# ---- On a node

# Gives a node a root folder, a /dev/shm and a cgroup tree of its own. It borrows this machine's /usr, read-only.
cmd_node() {
	[[ $$ == 1 ]] || die "only add-node calls this"
	local root=$STATE/$NODE$1 f pid
	read -r pid _ </proc/self/stat # /proc is still the control plane's
	echo "$pid" >"$root.pid"
	hostname "$NODE$1"
	join_cgroups "$NODE$1" 1
	mkdir -p "$root"/{usr,dev,proc,sys,run,tmp,root,old,volumes,etc/cni/net.d,var/{lib,log},kube/{bin,pki,images}}
	mount --bind "$root" "$root"
	cd "$root"
	ln -s usr/{bin,sbin,lib,lib64} .
	ln -s ../run var/run
	cp -a /etc/{alternatives,passwd,group,protocols,os-release} etc
	echo "127.0.0.1 localhost $NODE$1" >etc/hosts
	echo "nameserver $CONTROL" >etc/resolv.conf
	openssl rand -hex 16 >etc/machine-id
	cp "$SELF" kube/cluster.sh
	cp $STATE/pki/{kubeconfig,crt} kube/pki
	mount --bind -o ro /usr usr
	mount --bind -o ro "$PROGRAMS" kube/bin
	mount --bind -o ro "$WORK/images" kube/images
	mount --bind $STATE/volumes volumes
	mount --rbind /dev dev
	mount -t tmpfs shm dev/shm
	mount -t tmpfs run run
	mount -t proc proc proc
	mount -t sysfs -o ro sys sys
	# The kubelet sets these, and they belong to the whole machine. Let it set copies.
	for f in vm kernel fs; do mount --bind -o ro "proc/sys/$f" "proc/sys/$f"; done
	for f in vm/{overcommit_memory,panic_on_oom} kernel/{panic,panic_on_oops,keys/root_max{keys,bytes}}; do
		cat "proc/sys/$f" >"run/${f##*/}"
		mount --bind "run/${f##*/}" "proc/sys/$f"
	done
	# It also gives its pods every core that is online, which must be no more than the caller may use.
	cores >run/online
	mount --bind run/online sys/devices/system/cpu/online
	pivot_root . old
	umount --lazy /old
	mount --make-rshared /
	exec env -i CLUSTER=$CLUSTER PATH=/usr/sbin:/usr/bin:/kube/bin unshare --cgroup catatonit -- /kube/cluster.sh boot "$1"
}

cmd_boot() {
	[[ $PPID == 1 && $(hostname) == "$NODE$1" ]] || die "only add-node calls this"
	local c image LOGS=/var/log
	mount -t tmpfs cgroup /sys/fs/cgroup
	for c in "${CONTROLLERS[@]}"; do
		mount --mkdir -t cgroup -o "$c" cgroup "/sys/fs/cgroup/$c"
		mkdir "/sys/fs/cgroup/$c"/{init,programs}
		echo 1 >"/sys/fs/cgroup/$c/init/cgroup.procs"
		echo $$ >"/sys/fs/cgroup/$c/programs/cgroup.procs"
	done
	echo 1 | tee /proc/sys/net/{ipv4/ip_forward,bridge/bridge-nf-call-iptables} >/dev/null # these are the namespace's own

	cat >/etc/cni/net.d/pods.conflist <<-END
		{"cniVersion": "1.0.0", "name": "pods", "plugins": [{"type": "bridge", "isDefaultGateway": true, "hairpinMode": true,
		 "ipam": {"type": "host-local", "subnet": "$PODS.$1.0/24"}}]}
	END
	cat >/kube/containerd.toml <<-END
		version = 2
		[plugins."io.containerd.grpc.v1.cri"]
		sandbox_image = "pause:local"
		restrict_oom_score_adj = true # lowering it takes CAP_SYS_RESOURCE
		cni.bin_dir = "/usr/lib/cni"
	END
	cat >/kube/kubelet.yaml <<-END
		apiVersion: kubelet.config.k8s.io/v1beta1
		kind: KubeletConfiguration
		clusterDNS: [$DNS]
		clusterDomain: cluster.local
		authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
		authorization: {mode: AlwaysAllow}
		failCgroupV1: false
		failSwapOn: false
		oomScoreAdj: 0
		syncFrequency: 5s
		volumePluginDir: /var/lib/flex
		imageGCHighThresholdPercent: 100 # an image that is collected cannot be pulled again
		evictionHard: {nodefs.available: 100Mi}
	END
	start containerd containerd --config /kube/containerd.toml
	await containerd ctr version
	for image in /kube/images/*.tar; do ctr -n k8s.io images import "$image"; done
	start kubelet kubelet --config /kube/kubelet.yaml --kubeconfig /kube/pki/kubeconfig --node-ip "$NODES.1$1"
	start kube-proxy kube-proxy --kubeconfig /kube/pki/kubeconfig --proxy-mode iptables --cluster-cidr $PODS.0.0/16 \
		--conntrack-max-per-core 0 --oom-score-adj 0
	wait
}

[[ $(type -t "cmd_${1:-}") == function ]] || die "see the top of this file for its commands"
"cmd_$1" "${@:2}"
