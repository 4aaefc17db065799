# Shedding recording on a host that is short of CPU

Shedding was deleted before any release had it: [agents yield](yielding.md) instead. No run below shows it saving a fleet, and it loses the record of just the time that an engineer will ask about.

## The problem

With 240 processes on 15 to 18 cores, stock Go left 0.8% of requests unanswered, and the recorded fleet 75 to 80% ([the profile](production-profile.md#with-too-few-cores)).
The only answer to overload was for a process to take all cores, at the messages level. That helps if cores are idle. If none is, it makes things worse.

These are CPU seconds in 20 s, for 30 Larkspur processes on six hosts at 80 arrivals a second. Each is one run, on a crowded machine.

| `reprise mode` | Services | Agents | Recorders |
|---|---|---|---|
| `auto` | 9.9 | 5.9 | 10.2 |
| `messages` | 19.8 | 9.9 | 10.6 |
| `off` | 19.0 | 4.3 | 8.7 |

## The steps

The plan was to give up the cache, then exactness, and then everything, by the operator's modes. The table ruled out two parts of that.

- **There is no step to the messages level.** It costs more than exact recording.
- **A process whose recording is shed keeps to its one thread,** unless its own queue calls for more. A light service takes twice the CPU on all cores, which is more than its agent saves.

So the agent writes one word in the host's page: nothing, the cache, or all recording. The last makes a hole with a cause of its own.

A mistake: at first a process stopped offloading too, as under an operator's `off`. Its computing handlers then queued for one thread, and a starved process does not leave for late requests.

## The evidence

| Option | Why not |
|---|---|
| The kernel's CPU pressure, or `schedstat` | A crowded machine shows both, while its light services keep up. And an agent in a pod cannot see its services' pids. |
| Recording's share of its own host's CPU | It is a third or more for a light service, however little of the machine that is. |
| The share of the cores that one host's recording takes | Right on real machines. But where 48 hosts share 16 cores, each takes under 1%, and the requests queue on other hosts than those that cost the most. |
| Tell the whole fleet of any backlog | Among 10,000 hosts there is always one. |
| **A backlog, full cores, and a tenth of them spent on recording, summed over the hosts on those cores** | Chosen. |

- **The backlog** is measured by each process, from Go's run queues, by Little's law: eight goroutines, and 50 ms for each message. gRPC keeps a backlog in its buffers, where it has no goroutines, so connections that are read less often than that count too. A service that runs flat out for 64 callers waits 1 to 3 ms. One process must have it for 60% of a sample.
- **The shim's cost** cannot be measured from inside, so it is taken as 20 µs a message. Counting reads was a mistake: under overload one brings hundreds. An HTTP request costs about that much more at the messages level, and each end of an exact, tagged call 30 to 40 µs more.
- **Hosts that share cores** add up their figures through locks on an eventfd, as claims do. Those cross every namespace, and end with their agent.

An agent samples every 2 s. Two samples with all three signs shed the cache, and three shed recording. While a third of the cores are spare, a sample is one reading of `/proc/stat`.

## Coming back

A blind retry would overload the services again for 6 s. So recording resumes after 10 s in which the cores had 1.5 times its cost to spare, or the traffic was under a quarter of what it had been.
That wait doubles, up to 160 s, if recording is shed again within five minutes. After 30 such waits it is tried regardless. An agent that restarts takes the word from the page, and resumes once there is no backlog.

## What it gains

`examples/production -compute 0.25 -checkpoint-every 20s`, under `taskset`, with the builds side by side on one machine of 32 cores. Only the first row had faults. Figures are the requests left unanswered, in %.

| Processes, cores | Stock | Never shedding | Shedding | The rule in that run |
|---|---|---|---|---|
| 240, 16 | 51 | 78 | 83 | After 10 s, with no offload |
| 100, 8 | 29 | 90 | 78 | The same; 76 if it shed after 4 s |
| 80, 8 | 0 | 0.5 | 10.5 | The same; 0 if it shed after 4 s |
| 85, 90 and 90, 8 | 0 | 0 | 0 | Today's. Nothing was shed. |

The second and third rows had some 5% of their CPU stolen. They led to shedding sooner, and to keeping offload. In the first three, shedding cut the measured cost of recording by over half, and yet a storm of retries went on where stock had one too.
By the last row, agents and recorders had become [cheaper](node-costs.md). The cores were 80% busy, with bursts that filled them, and the rule rightly did not fire.

**So no run of today's rule has yet shown a fleet that stock serves, that recording overloads, and that shedding saves.** That needs a load between those of the rows above.

`bench shedding -share 1 -phase 10s` sends a host of one core all that stock can take, at which stock's own p99 was 1.7 and 0.3 s. Recording was shed in the first phase, in both runs that finished. It added 5.6 and 9.8 s at p99 then, and 5.2 and 2.6 s in the second phase.
A process whose recording is shed still goes through the shim, sends tags, and counts ticks.
