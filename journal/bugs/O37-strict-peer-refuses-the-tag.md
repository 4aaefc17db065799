# O37: a peer that refuses unknown headers fails tagged calls

State: partly fixed

**Found by** a reading of the project's own documents.

**How it showed.** By reading: every request to a private address has `Reprise-Tag`, and nothing turned that off.

**Cause.** Before its first request, a client cannot tell an outside server from a proxy that leads to a recorded one. Calls through a proxy must be linked with no setting.

**Fix.** `no_header_to` in the config lists peers that get no tag, and `mode set off` ends all tags at once. Neither needs a restart of the service. By default such a peer still gets the tag. These were considered, and are worse:

- No tag for a peer that `peers add` has named: proxies are named in the same way.
- Sending a refused request again with no tag: the server would see a request that the service never made.
- Tagging only once a reply has shown a recorded server: that server would have to tag its replies to the public.

**A declared server gets no tag.** Time is sealed only once each private peer is declared, and a server is declared with its port. A proxy cannot be declared by that alone, since it also calls services from other ports.
So an address that is named only with a port is no proxy (`roster.Servers`). The roster's outline takes up to 256 of them to each host's page within about a second. The exception is a load balancer that calls from other addresses, which needs `--route`.

**No design can end the rest.** Take two fleets that differ only in what listens at one address: a strict server, or a proxy to a recorded service. Until the first request has been sent, the client and its agent have seen the same in both.
So the first request has a tag in both, or in neither. With none, the second fleet has a message with no link, whose recorded sender is called `outside`. A proxy on loopback, and an address that the kernel translates, must keep their links with no declaration.
Sending the tag only to declared [routes](../peers.md) and recorded listeners would break both, and was not built.

A service's own wrapper of a `net.Conn` sees the header too, which failed `TestRetryRequestsOnError` of net/http. A wrapped connection now has none if it leads over loopback to a recorded listener, unless a fault names senders. Elsewhere the wrapper still sees it: leaving it out would cost every client that counts its bytes the links through proxies.

**Test.** `TestRPCHooks` ("no tag is sent to a peer that is listed", "a wrapper sees no tag on its way to a recorded neighbour") in `internal/instrument`, and `TestOnlyAPeerThatCannotBeAProxyIsAServer` in `internal/store/roster`. What is left is `TestKnownIssueAStrictPeerRefusesTheTag`.

**Cost.** Calls through a listed peer have no links. If a firewall drops tags on loopback, a wrapped connection's first call is paired afterwards.
