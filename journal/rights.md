# Rights, the audit log and signatures

## The rights were not separate

We had three roles, and checked each call's name against the caller's. Listing what each could then do showed that this kept only reading apart.
`Put`, `Post` and `Roster` were open to all, and each means many things. So any host could have injected faults into the whole fleet, fenced another host,
published a manifest, or stored a retention horizon and so had every recorder delete its past. Anyone who could read could inject.

Recorders now look inside those three calls: at an item's topic, a notice's key, and the kind of change. Injecting is a fourth role, which holds no key to any data.
`TestRightsAreSeparate` tries 22 deeds in each of the four roles.

A disk keeps the first of two items with one id. A client that may store seals could therefore have stored one under the id of a binary that is yet to be deployed.
So an item with a topic must be named by its own hash. A chunk is named by the hash of its encrypted bytes, which recorders check too.

## Who writes the audit log

| Option | Against |
|---|---|
| The command stores an entry, and then acts | Whoever has the keys can build a command that does not. |
| The command stores an entry, and shows it as a ticket with each call | A pull then needs a quorum, just when one copy is all that is left. |
| **Each recorder logs what it serves** | Up to nine entries for one deed, which the listing joins. |

A pull fetches thousands of chunks, so a recorder logs a certificate and its stated purpose once a minute. A caller can lie about the purpose, but not about who it is, or when.

What should happen when the entry cannot reach a quorum differs with the deed. Injecting can wait, and is refused. A pull may be the rescue of the last copy, so one disk will do,
and repair spreads the entry later. Clearing faults ends harm to live traffic, and nothing may stand in its way.

## Signatures

Every node has the fleet's key, so its MAC cannot show that a recorder wrote a manifest. Checking the caller's role covers the recorders' own disks, but not the archive, which is written without them.

We sign in the label, beside the MAC, and not inside the manifest. One check then serves every path that an item takes: a put, a listing, repair and the bucket. The key is that of the recorder's
TLS certificate, which travels with the item. A key of its own would be cleaner, but is one more file to hand out and no more secret; a fixed opening keeps our statements apart from TLS's.
The certificate is checked as of its own first day, since a pinned window may outlive it.

This does not sign the summaries. A manifest that held a running hash of each host's would, but recorders see them out of order and twice, and they check whose each is as they take it ([hardening](hardening.md)).
