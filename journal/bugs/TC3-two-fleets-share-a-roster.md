# TC3: two fleets share a roster in one etcd

State: fixed

**Found by** a test of the operator's tools.
**How it showed.** With a cluster of the same name in the operator's etcd, production awaited staging's host and took its peers' names, for good.
**Cause.** The key had only the cluster's name, and any value was merged.
**Fix.** The first fleet claims the name with its fingerprint, and another is refused. A new key for each fleet would have split the order between old and new recorders during an upgrade.
**Test.** `TestAnotherFleetsRosterIsNeitherReadNorChanged`.
**Cost.** One more read of the operator's etcd for each change.
