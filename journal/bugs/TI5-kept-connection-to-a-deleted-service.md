# TI5: a connection through a deleted Service stops all sealing

State: fixed

**Found by** a test on a real cluster.

**How it showed.** A Service was deleted while a recorded pod kept a connection through it. No time was sealed while that was used.

**Cause.** The Service's name is withdrawn at once, and names were looked up only at the time of the traffic.

**Fix.** A Service's name also counts if it stood when the TCP connections were made, as a host's address does. An agent that restarts no longer knows when that was, and the peer is then unknown again until the connection closes or is named.

**Test.** `TestAConnectionOutlivesItsService` in `internal/seal`.

**Cost.** None.
