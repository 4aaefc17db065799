# Attacks in each role

What was tried against 0.3's fixes by someone who had not written them, on a stand-in fleet and through the command line or the recorders' own client.

| Role | Tried | Result |
|---|---|---|
| A stranger on the network | A call with no certificate. 300 start notices of random bytes. | Refused, and no recorder restarted. |
| | Another authority's certificate at every recorder's address, while an agent starts. | [The agent would exit](bugs/N-stranger-stops-a-starting-agent.md); fixed. |
| A local user | Every file of a host folder and of the nodes' data folders. | The stand-in's host folder is closed. [Lock files and the audit overflow were open](bugs/N-data-folder-open-to-other-users.md); fixed. |
| A neighbouring service | 200 connections to the agent's allocator, idle or with random requests and descriptors. | Sealing had no gap. The agent writes only through a descriptor that the caller could write to itself. |
| One host's certificate | Storing seals, manifests, rosters, horizons, audit entries and a malformed summary. Joining as, removing or declaring another host. Closing the roster. Listing. | All refused. |
| | Naming hosts as forgotten. | [The roster could never change again](bugs/N-one-certificate-fills-the-roster.md); fixed. |
| | Claiming to have run since the beginning. | [Earlier time needs `--accept-absent`](bugs/N-false-claim-to-have-run-early.md); open. |
| | Calling on open connections after being revoked. | Refused by all three recorders within 8 s. |
| A client's certificate | Storing the same kinds of item. A seal with a recorder's signature of another, and with none. Asking for all time to be sealed. | Refused. The recorder signed only what it found sealed itself, and left out a hole and the future. |
| | Flooding pins and declarations. | By reading, [pinning](bugs/N-one-client-ends-pinning.md) and the roster could be stopped for good; fixed. |
| A revoked recorder | Listening at its old address. | [etcd still dialled it](bugs/N-etcd-dials-a-revoked-recorder.md); fixed in 0.4. |
| A hostile window | Reading the debugger's filter for a way out. | [None was found](bugs/K25-delve-outside-the-sandbox.md). |

Not tried: forging tags, a kernel with Yama, and a host folder that is shared by several users.

A fleet's data, keys and pin that 0.2.0 wrote were also started under the new nodes. Its old time pulled with the same digests, and new time sealed and replayed.
