# SE4: the channels of one connection got false links

State: fixed

**Found by** a test of what runs inside a service.

**How it showed.** HTTP ran over channels whose type embeds the one TCP connection. 57 to 76% of the links joined different requests.

**Cause.** The hooks found the same socket beneath every channel, and each channel numbered its exchanges from 1. Links go by connection, number and method.

**Fix.** A wrapper that points to a session, which has the same connection and a table of channels, is not seen through. For any other, the connection keeps who is numbering it. Once a second tries, none does, and its reads and writes are its messages, as with a multiplexer that hides the socket. HTTP/2 may still take over from HTTP/1.
Numbering all channels with one counter would not do: the two ends see them in different orders.

**Test.** `TestUnwrap` in `internal/shim/rpc`, and "the channels of one connection are not numbered alike" in `TestRPCHooks`.

**Cost.** Such calls are not named, so a fault cannot choose them by method.

**The first exchange.** If the session is hidden from reflection, each end takes its first channel for the whole connection. A second channel's request could overtake the first's, and with the same method and path it was linked to that one's send, and its reply to that one's delivery.
The client's log shows when it stopped naming, since its writes then lose the flag `Carrier`. So package `links` leaves a connection's first exchanges unlinked if such a write came between the request's send and the server's event (`links/channels.go`).
Three ways inside the service were thought through and dropped. Ending the tags fails where `pairing` joins the ends afterwards. A marker in the second channel's header cannot go to a public or listed peer. Noticing a goroutine that reads the socket for others takes cmux for a multiplexer, and misses one whose channels read in turn.
**Test.** `TestAFirstExchangeIsNotLinkedIfAnotherChannelMayHaveOvertakenIt` in `internal/links`.
**Cost.** One more look in the client's index for the first HTTP/1 exchange of a connection, and its first 128 of HTTP/2.
