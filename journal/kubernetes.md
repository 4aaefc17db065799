# Kubernetes: how a pod gets its host folder, and a node its keys

## The problem

The manifests of 0.5 needed `hostNetwork` and a `hostPath` in every recorded pod, so its namespace had to be `privileged`. Keys were copied to each node, and an operator had to remove each dead one.
Pods commonly share one user id, and could then read each other's checkpoints.

One rule decided most of what follows: a pod must start and serve while every part of Reprise is down.

## The host folder

Only the chosen option was built. The others were ruled out by how the kubelet and the runtime work.

| Option | Why not, or why |
|---|---|
| An inline CSI volume that the agent serves | It passes `restricted`, but the kubelet starts no pod until the driver answers. Each agent upgrade would stall deploys, and a broken image would stop them. |
| An NRI plugin | It fails open, and needs no webhook. But it needs containerd 1.7, and a container that starts while the agent is away is never recorded. |
| An `emptyDir` that the agent finds under the kubelet's folder | The page cannot be shared across file systems, and the agent would see every pod's Secrets. |
| A sidecar agent | Each pod would be a host, with keys and about 100 MB. |
| A claim whose volume is a `hostPath`, with a `subPathExpr` for each pod | Chosen. The kubelet mounts it and makes the pod's folders by itself. |

The pod's folders are mounted over `processes/` and `binaries/`, so the shim did not change. `hostdir.Tenant` is the agent's side.
The kubelet gives a new subpath the mode of its volume's root, which is how it is writable with no agent. That needs a second volume: under `processes/`, the default ACL would deny the group.

Any pod can name a claim, so a ValidatingAdmissionPolicy holds pods to the webhook's mounts. The host folder cannot be mounted read-only, since on a new node the runtime must make the mount points in it.
Root in a container could therefore truncate the page, which every recorded process on the node maps. That is why such containers are not recorded by default.

## The webhook

It fails open, so each failure leaves a pod unrecorded for life, and the fleet's time partial.

A wrong guess: two replicas looked like enough. In the first run that destroyed a node, one replacement pod was admitted unrecorded: the API server's call timed out, although the dead replica had left the endpoints.
The likely cause was a kept connection. The controller now closes each one, and the webhook is listed three times, which is the only retry that Kubernetes offers. The two changes were not tried apart.

A MutatingAdmissionPolicy would need no pod at all, but is off by default in 1.34. With the claim as its parameter, it could replace the webhook once clusters have it.

The first pods of a namespace waited 19 s, because the volume controller saw the claim before its volume, and bound it only at its next pass. The webhook now waits up to 0.5 s for the volume to be noticed. On a starved machine the wait was still seen.

## The seccomp profile

A container whose `Localhost` profile is not on its node does not start, and admission does not know the node. So only the label `large-heap` asks for it.

## A labelled pod that is not recorded

The agent watches its node's pods, and lists the absent ones in its summary. A statement in the roster would have grown it with every pod, and have come after the seal.

The API reports a start or an end a second or more late, and an image may begin with a script, so a pod gets 10 s to make a ring. Its address is not listed until it has one.
So in those seconds its traffic with recorded pods is with an unknown peer, and is not sealed. A pod that talks to none of them is left out of those seconds.

## Keys

The agent shows a projected token, whose review names its node. The kubelet's own certificate would have needed a mount of its private key.

The authority's key is thrown away, so rotation makes a new authority. The old one must stay in `ca.crt`, since stored manifests are signed under it. It is revoked by its serial number, which only connections check.

## The client

Reprise reads six kinds, and a few fields of each. `platform/kube/api` is about 400 lines over `net/http`. client-go was not tried: it brings the types of every API group, and each agent, search and command would load them.

The libraries that make the package and the image are in a module of their own, `deploy/release`.

## The test's cluster

Three runs in a row, on ten cores that other work shared. Links are counted in the rolling update, the drain and the upgrade; the replay is of the whole run.

| Time, with builds | Deliveries linked | Not linked | Deliveries replayed exactly | Requests unanswered |
|---|---|---|---|---|
| 286 s | 5,753 | 0 | 25,448 | 39 of 982 |
| 264 s | 7,145 | 0 | 20,046 | 72 of 1,062 |
| 192 s | 11,615 | 0 | 29,770 | 99 of 802 |

Each workload has one pod, and a node is destroyed. No stock fleet ran beside it, so the last column says nothing of what Reprise adds.

- The steps for upgrading from 0.5's manifests were tried once, with one service built by 0.5 that only prints. They took 20 s, time stayed sealed, and a window across them replayed exactly.
- One window, pulled during a drain, listed a recorded Service among its outside peers. A connection that is dialled and never accepted had that effect, and is now `unknown`; that window was not kept to confirm it.
- Larkspur sets no gRPC keepalive. After a node died, 26 of 33 requests still failed three minutes later, on a connection with 68 kB unsent. The test now resets such connections.
- This kernel has no `netem`, so the double booking is staged by dropping the notice's packets for a moment.
- A recorder crashed once or twice at each start, since it listened at its own DNS name, which did not exist yet. Hence `recorder --listen`.
- With one desk left unrecorded, the rerun of the double booking was rightly `inconclusive`. The test now opts that desk in first.
- At a load average of 400, one pod lost its first checkpoint. Probably its agent took more than 5 s to allocate the copy of its binary.
- Steps 2 and 3 of a rotation, a refused config, and pulling through `port-forward` were each tried once on that cluster. Time stayed sealed through the rotation. They are not in the test, which has about five minutes.
- To look at a failed run, pass `-hold 15m`, and enter the namespaces of the inner test process with `nsenter`.

## What is left

- Headless Services get no name, since pods' addresses are reused too quickly for that.
- The chart has no further groups of recorders, and no arm64 image.
- `cluster.sh` needs cgroup v1.

## A large cluster's API server and roster

| Problem | Measured | Change |
|---|---|---|
| Every unlabelled Service got a name, and every cut stores every name. | With 1,000 Services and one idle host, a recorder stored 12 to 16 GB a day, and with ten, 0.3. | Above 100, a Service is named only once it is an unknown peer. Always doing so would delay every first call's seal, and would miss a call that came while no controller ran. |
| A watch that ended at once was made again with no pause, and a 429 brought a new list. | About 2,000 watches in 3 s, and 12 lists in 8 s. | The mirror backs off, honours `Retry-After`, and lists again only if its version is too old: 8 watches and no list. |
| The chart made the webhook's authority, so with no cluster to look in, two renderings differed. | | Its Jobs make the certificate and put it in the webhooks. A controller that did the latter would need a lasting right to change what the API server sends to it. |

## Three clusters

Several clusters had been a paragraph that began "This has not been tested". Each needed the whole of `config.clusters` by hand, with 18 `via` entries, and Services that the chart lacked.
A second cluster that was installed without the first one's keys made its own, and so founded another fleet. Now `fleet` lists nine addresses, and a later cluster's Job refuses to make keys.

| For reaching another cluster's recorders | Verdict |
|---|---|
| One load balancer, routed by TLS name | All recorders share one name and certificate. |
| A flat network of pods | Needs nothing from the chart, but few fleets have one. |
| **A Service for each recorder** | Chosen. It costs three load balancers in each cluster. |

The chart's rules are a symbolic link to the file that `promtool` tests, so there is one copy. The rule on a missing monitor is left out of later clusters, which have none. A PodMonitor has been rendered, and never given to an operator.

`TestThreeClustersFromOneChart` has three control planes and ten nodes, 40 to 90 ms apart by a TUN device, with every call between regions through a Service that translates both addresses. It is in `make soak`. These runs shared the machine with other work.

| Run | What happened |
|---|---|
| 1 | Time was sealed but for 12 s around the lost node, through the cut and three upgrades. The machine was then starved: `history` did without one cluster, and said so, and a pin ran out of time. It was stopped there. |
| 2 | The cut's 3,982 deliveries replayed exactly. By the server, an alert opened in 2.1 s and a history of 123 events in 11 processes took 7.1 s. A note outlived the server's pod. `explain` took 136 s, and **all of its 223 delays were inconclusive.** |
| 3 | With the declarations below. **One cluster's recorders became ready only 5 min 18 s after it was installed,** with no restart, and the cause was not found. The run was stopped before its `explain`. |

So the test has yet to pass to its end.

The second run's verdicts were not foreseen. A Service of another cluster hides its caller, as a proxy does, and the recording had not shown it passing such a rate. The answer named the step, which is to declare it, and the test now does.
The controller knows that such an address is only a Service, so a rerun could learn this from the roster. That was not built. No customers call during the upgrades, so those show sealing, and little of replay.
