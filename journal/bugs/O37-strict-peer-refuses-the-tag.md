# O37: a peer that refuses unknown headers fails tagged calls

State: partly fixed

**Found by** a reading of the project's own documents.

**How it showed.** By reading: every request to a private address has `Reprise-Tag`, and nothing turned that off.

**Cause.** Before its first request, a client cannot tell an outside server from a proxy that leads to a recorded one. Calls through a proxy must be linked with no setting.

**Fix.** `no_header_to` in the config lists peers that get no tag, and `mode set off` ends all tags at once. Neither needs a restart of the service. By default such a peer still gets the tag. These were considered, and are worse:

- No tag for a peer that `peers add` has named: proxies are named in the same way.
- Sending a refused request again with no tag: the server would see a request that the service never made.
- Tagging only once a reply has shown a recorded server: that server would have to tag its replies to the public.

Sending the tag only to declared [routes](../peers.md) and recorded listeners would end this for peers on other machines. It was not built. It needs the declarations in every host's and pod's folder, where the list now holds 64 entries, and a Service's first calls would have no links until its route had arrived.
It cannot end this on one machine: a proxy on loopback must keep its links with no setting, and before the first request it looks just like a strict server.

A service's own wrapper of a `net.Conn` sees the header too, which failed `TestRetryRequestsOnError` of net/http. A wrapped connection now has none if it leads over loopback to a recorded listener, unless a fault names senders. Elsewhere the wrapper still sees it: leaving it out would cost every client that counts its bytes the links through proxies.

**Test.** `TestRPCHooks` ("no tag is sent to a peer that is listed", "a wrapper sees no tag on its way to a recorded neighbour") in `internal/instrument`. What is left is `TestKnownIssueAStrictPeerRefusesTheTag`.

**Cost.** Calls through a listed peer have no links. If a firewall drops tags on loopback, a wrapped connection's first call is paired afterwards.
