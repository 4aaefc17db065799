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

Not tried then: forging tags, a kernel with Yama, and a host folder that is shared by several users.

A fleet's data, keys and pin that 0.2.0 wrote were also started under the new nodes. Its old time pulled with the same digests, and new time sealed and replayed.

## Again, for 0.4

By someone who had written none of the earlier fixes. The fixes that these led to are that person's own.

| Role | Tried | Result |
|---|---|---|
| A stranger on the network | Capturing 65,000 packets between recorded services. | Neither the fleet's key nor the secret of its tags was in any. |
| | Sending 39,172 captured tags again over loopback, from their own source: unchanged, with a bit flipped, to another port, and reflected. | No call failed. Each of 415 outside requests meanwhile was stored as outside, and the window replayed exactly. |
| | 140,000 random datagrams to a service's UDP port. 900 connections to the recorders: junk, half a handshake, false start notices, and no certificate. | Nothing was served or restarted, and that time sealed and replayed. |
| A neighbouring service, and another user | Opening, linking and renaming each file of a shared host folder. Locking all that could be opened. | A neighbour could read the page, the bell, the incarnation and the listeners; both could reach the two notes. Sealing had no gap. |
| | Pipes, folders, links and junk in each shared folder. 60 rings with damaged headers, a third cut short while in use. | The agent and the victim carried on. The false rings were holes, and sealing resumed by itself. |
| | A write lock while an unrecorded service starts. | [Its hole ended early](bugs/N-stranger-hides-an-unrecorded-process.md); fixed. |
| One host's certificate | Naming chunks that do not exist. | [Retention stopped](bugs/N-one-host-stops-retention.md); fixed. |
| | Escape sequences in a problem or a hole's cause. | [They reached the terminal](bugs/N-escapes-in-status.md); fixed. |
| | Storing without end. | [Other hosts could store nothing](bugs/N-one-host-fills-the-recorders.md); open. |
| An injector's certificate | Notices with the largest times. | [`fault clear` did nothing](bugs/N-injector-blocks-clear.md); fixed. |
| A client's certificate | A different pin for each recorder. | [It passed the limit](bugs/N-pins-race-past-the-limit.md); fixed. |
| A reader's machine | `ui` with no token, another `Host` or another `Origin`. `debug --listen` from another user, and on every interface. | Refused. A pulled window is private to its user, and each pull was in the audit log. |
| | 24 windows with a file flipped, cut short or linked to `/dev/zero`. | `check` called each damaged, with no crash or hang. |
| The mask | About 70 ways to print a named value, and 15 hostile texts at two sizes. | [Several got out](bugs/N-mask-misses-printed-bytes.md); fixed, or [a known issue](bugs/N-mask-misses-a-value-apart-from-its-name.md). Time was linear. |

Not tried: forging tags between machines, and a kernel with Yama.
