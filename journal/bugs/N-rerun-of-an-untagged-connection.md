# N: on a connection with no tags, a rerun reads a request before it is sent, and lists nothing

State: fixed

**How it showed.** By reading, and then in a test. Where tags are blocked between two recorded processes, a delay to the client left the server reading its request at the recorded time. A connection that had tags and was only idle since the checkpoint was tried too, and works.
**Cause.** Each end of such a connection is modelled as a connection with the outside. The same request in the same order raised no doubt.
**Fix.** The ends are paired by their addresses, or behind NAT by the listener that was dialled. A read there is stored as assumed once the change has reached the other process. The bytes are still not carried from one to the other.
**Test.** `TestAReadFromARecordedProcessWithoutTagsIsListed` in `internal/rerun/simkernel`, and `TestRerunUsesConnectionsThatWereIdleSinceTheCheckpoint` in `test/conformance`
**Cost.** Behind NAT, that listener's outside clients are listed too. Reasoned.
**Checked.** Reruns of real Unix connections that never got tags listed those reads. Connections whose tags came late made `TestRerunCarriesOn/unix` fail 4 times in 91; those windows rerun now that such connections are carried.
