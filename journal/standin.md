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
(`go test -bench . ./internal/standin/relay`). The fleet's whole output is expected to be about 43 MB/s.

## One goroutine for all the children

The obvious supervisor has a goroutine in `cmd.Wait` for each child, which is a thread for each, and needs a lock around every pid. Ours is one
loop that calls `wait4(-1)` every 20 ms. A pid is signalled only by the goroutine that reaps it, so never after it has been reused. As a subreaper it also
adopts what services leave behind, which is how `down` finds everything without matching names.

With 2,400 `sleep` processes: `up` 1.1 s, `down` 0.26 s, kill to restart 1.04 s, 17 threads, 16 MB. The price of polling is 4% of a core at that size.

Children die with the supervisor. The alternative, a `down` that kills by stored pids, can hit a stranger after a reboot.

## Ports that stay free

Asking the kernel for a free port on 127.0.0.1 fails in just the tests that matter: while a killed recorder is down, any outgoing connection
may take its port. Each stand-in instead picks a loopback address of its own. Outgoing connections have 127.0.0.1 as their source, so they cannot
clash with it. The choice is stored, since etcd remembers its members' addresses.

## Small things

- `ps` keeps a dead node's last pid, beside `running: false`. A 0 would be tidier, but a script would pass it to `kill` and end itself.
- Removing `/dev/shm` folders at `down` would destroy the only copy of any ring that an agent had not drained. Those move to the disk instead.
