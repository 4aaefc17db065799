# Starting a real service in a rerun

`--binary` worked on our own programs, and on none of DeathStarBench's hotelReservation. A recording seldom has a service's start, and real services ask much then.

| What it asked | The answer | Why that is no guess |
|---|---|---|
| Whether its output is a terminal | No | It decides only colours |
| Its interfaces, by netlink | The loopback, and the addresses that the old process used | Listed as an assumption. The control's old build gets the same. |
| A name, by DNS | The recorded answer, or the one that the shim kept from before the checkpoint | Only if a time to live, the same answer on both sides, or an open connection vouches for it |
| To register with Consul | An empty 200 | The old build had, and callers see no change |
| To send spans to Jaeger's agent | They are dropped | That protocol has no reply. Other collectors are declared as `sinks`. |
| Its working folder, to log an error | `$PWD` | What the folder holds is as unknown as before |

A delay needs the lookup too, since it makes a pool open another connection.

## Wrong guesses

- **That a datagram to the outside needs no check.** One from a socket that was older than the checkpoint raised no guess when it moved. It now counts as any other call to an unknown server.
- **That only the restarted service would ask new things.** Its callers lose some calls in the restart, and log those by a path that they had never run.
- **That a longer window shows enough of memcached.** After a restart all the traffic moves, and some key is always read after its last recorded use. Hence `no_expiry`.

## Result

hotelReservation at 6ecb0970 was recorded with 8 processes, MongoDB, three memcached servers, Consul and dnsmasq, under 60 requests a second. Two guests book one hotel's last rooms. The machine's load was between 35 and 500.

| Command | Result | Time |
|---|---|---|
| The second booking 50 ms late, `--for 1s` | `cured`, confirmed | 13 s |
| The first 50 ms late | `persists`, confirmed | 31 s |
| `explain` | The second booking at least 2 ms later, confirmed, at the line of its `gets` | 72 s |
| A build that uses `add` and `incr` | `cured`, confirmed, with 4 controls | 78 s of processor time |

Each was run once, by hand. `TestAnOverbookingIsExplainedAndItsFixConfirmed` has the same race in a program of our own.
