# N: a refused renewal blocks later revocations

State: fixed

**Found by** a lead from an independent test of the operator's tools.

**How it showed.** A node refused a bad certificate in its folder of keys, and went on serving a caller who was revoked afterwards.

**Cause.** A node takes up a config by starting again, which it cannot do with those keys. Any other reason to refuse a config had the same effect.

**Fix.** A node that refuses a config still applies its `revoked` list, to each call that it serves and each connection or tunnel that it makes. Starting again with the old keys was rejected, since etcd reads their files by itself.

**Test.** `TestARefusedRenewalBlocksNoRevocation` in `internal/cli`.

**Cost.** None. Tunnels that are open, and the connections that etcd makes, are checked only when the node does start again.
