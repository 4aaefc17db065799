# N: one host's certificate can stop its cluster's roster for good

State: fixed

**How it showed.** An agent said that the recorders had forgotten some hosts, with names of up to 1 MiB. After 26 calls the roster was as large as etcd allows. No host could join or be declared, and nothing was known to be sealed.
**Cause.** Nothing bounded the hosts that an agent may name, its own incarnations, or a client's declarations and removals, and a roster never shrinks.
**Fix.** A member records which host named it. One agent can name about 1,000 hosts in all, 64 of them as forgotten, and only with names that a host could have; the recorder logs each such claim. A host with 8,192 entries must take a new name. Beyond 1 MiB a client can only remove a host that is awaited. A roster that etcd would refuse is compressed there.
**Test.** `TestAnAgentCanNameOnlySoManyHosts` in `internal/store/roster`, `TestOneCertificateCannotFillTheRoster` in `internal/store/recorder`
**Cost.** Format: a member has the field `named_by`, which 0.2.0 ignores. Reasoned: a machine can restart 800 to 4,000 times under one name, by how many addresses it has. If recorders forget more than 64 hosts, it takes more than one witness to put them back. The roster [still only grows](N-roster-only-grows.md).
**Checked.** By reading only, for an honest fleet that reaches a limit. It takes what the cost says, or some 8,000 fences or clean stops of one host; or over 1,000 hosts in a cluster whose recorders lose every disk, of which the first to return names only so many.
