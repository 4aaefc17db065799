# N: time that was called sealed is open again after a cut

State: fixed

**How it showed.** `windows` called some seconds sealed while one cluster's recorders froze. They were restarted and a link was cut, and the same seconds were open.
**Cause.** A client asked a recorder to store the seal, gave up after 4 s, and reported it either way. A recorder also ignored a failure to store it in another cluster, and a reader ignored a failure to list the seals.
**Fix.** The client reads the seal back from every cluster that it can read, and reports the rest as open. A cluster whose seals cannot be listed counts as unreachable. See [verdicts.md](../verdicts.md).
**Test.** `TestTimeIsCalledSealedOnlyOnceItsSealIsStored` in `internal/store/catalog`.
**Cost.** `windows` and `status` wait for the recorder, and for one more round trip. While a cluster has no quorum, time that nobody has asked about is shown as open, though it can be pulled.
