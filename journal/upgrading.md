# Upgrading a fleet from 0.5 under load

## The problem

`test/releases` shows that stored data opens. It does not show that nodes of two releases work together, or that the order in [the release notes](earlier-releases.md#06) leaves no gap.

## The drill

0.5 (c1c52a2) made the keys, ran three recorders and three agents, and built Larkspur's twelve processes. Epochs were 5 s, and `outgrow_after` was 0s, since the machine was busy.
Under 15 arrivals a second for 110 s, the client was upgraded, and then each recorder, each agent and each service in turn. Each got SIGTERM, and was started again on its own folder.
One window of the whole load was then pulled, checked and replayed, and its output was compared with the live output.

| Hosts | Time | Deliveries replayed exactly | Requests failed |
|---|---|---|---|
| On loopback, with a host folder each | sealed throughout | 36,123 | 2 of 1,781, while a gateway with one replica restarted |
| In a network namespace each, at private addresses | sealed throughout, once the customers' address was named | 33,995 | 0 of 1,699 |
| The same at 6d8c335, whose nodes call recorders in frames, at a load average of 500 | the same | 47,114 | 642 of 1,740 timed out, beginning before any node was upgraded |

Each process's replayed lines were an unbroken run of its live lines.

## What it showed

- The customers' private address was `outside` under 0.5's agents, and became `unknown` as they were upgraded. `peers add` then sealed the past too.
- Between separate hosts, `check` does not call a window closed if it holds any time of an agent of 0.5, even when all had been upgraded before its end.
- On loopback, `status` and `peers` listed services' addresses as outside while an agent of 0.5 ran, though the window linked their messages. Those hosts shared a network stack and no folder of listeners, which real hosts do not.
- In the second run the seal was 12 s behind just after the load, and then caught up. The cause was not found; the machine's disk was shared.

In the third run the load ended before the last seven services were restarted. The drill is not a test, since it needs a build of 0.5. One cluster was tried, with no archive and no faults.
