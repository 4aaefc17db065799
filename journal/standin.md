# The stand-in: three clusters on one machine

Figures are from a shared, busy machine of 32 cores (load average 7 to 14).

## Long links without root

Tests and the demo need 40 to 90 ms between clusters, and links that can be cut. `up` must not need root, and a topology does not
declare its services' ports.

| Option | For | Against |
|---|---|---|
| Network namespaces and netem | the real thing: handshakes, windows and outside peers are all delayed | needs root or user namespaces; the kernel that we build on has no netem; services would stop sharing loopback with their customers |
| A proxy in front of every service | simple | must know every port and rewrite every address; is an outside peer, so it would strip the very tags under test |
| **The receiver's shim holds tagged bytes** | no extra process or hop; works for TCP, UDP and Unix sockets | a little test-only code in the shim; handshakes and outside peers are not delayed |
| **A relay for Reprise's own traffic** | we know those addresses; agents and recorders run unchanged | one more copy of each byte |

We took the last two, driven by one file. A cut holds bytes instead of resetting connections, because silence is what a real partition
gives and is the harder case: an error tells a caller at once. A cut with `--for` stores its end time, so it heals even if the command has gone.

The relay adds 0.8 ms to an 80 ms round trip, and one connection carries 216 MB/s over 90 ms each way
(`go test -bench . ./internal/devcluster/relay`). The fleet's whole output is expected to be about 43 MB/s.

## One goroutine for all the children

The obvious supervisor has a goroutine in `cmd.Wait` for each child, which is a thread for each, and needs a lock around every pid. Ours is one
loop that calls `wait4(-1)` every 20 ms. A pid is signalled only by the goroutine that reaps it, so never after it has been reused. As a subreaper it also
adopts what services leave behind, which is how `down` finds everything without matching names.

With 2,400 `sleep` processes: `up` 1.1 s, `down` 0.26 s, kill to restart 1.04 s, 17 threads, 16 MB. The price of polling is 4% of a core at that size.

With 1,200 Larkspur processes, 48 agents and 9 recorders, as an ordinary user: `up` 5.8 s, `down` 2.3 s with its last seal, and 1.2 GB of `/dev/shm`
(load average 40).

Children die with the supervisor. The alternative, a `down` that kills by stored pids, can hit a stranger after a reboot.

## Ports that stay free

Asking the kernel for a free port on 127.0.0.1 fails in just the tests that matter: while a killed recorder is down, any outgoing connection
may take its port. Each stand-in instead picks a loopback address of its own. Outgoing connections have 127.0.0.1 as their source, so they cannot
clash with it. The choice is stored, since etcd remembers its members' addresses.

## Small things

- `ps` keeps a dead node's last pid, beside `running: false`. A 0 would be tidier, but a script would pass it to `kill` and end itself.
- Removing `/dev/shm` folders at `down` would destroy the only copy of any ring that an agent had not drained. Those move to the disk instead.

## What the first end-to-end runs found

`test/fleet` was written from the promises, before the parts that it tests. Thirteen of its first fourteen tests passed at once. These were the surprises.

- **A rebooted host went unrecorded.** Its services came back a few milliseconds before the agent had made the host folder again, found none, and ran as
  stock Go for the rest of their lives. Making the supervisor wait would have passed the test and left real machines broken, so the shim waits instead.
- **A pull was bound by round trips, not bytes.** 25 s of 120 processes was 872 MB in 16,365 chunks, and took 40 s with 32 fetches at once. With 256 a like window took 7 s.
- **Across machines, almost nothing had tags.** Every window still sealed and replayed exactly, so no check failed; the clue was that nothing was ever
  double-booked, since untagged bytes are not delayed. See [agreeing-on-tags.md](agreeing-on-tags.md). The test now insists that every delivery names its sender.

Pinned to two cores of the busy machine, the whole suite passed in 14 minutes. The largest test keeps its 120 processes there, and lowers only its load.
