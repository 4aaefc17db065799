# SE4: the channels of one connection got false links

State: fixed

**Found by** a test of what runs inside a service.

**How it showed.** HTTP ran over channels whose type embeds the one TCP connection. 57 to 76% of the links joined different requests.

**Cause.** The hooks found the same socket beneath every channel, and each channel numbered its exchanges from 1. Links go by connection, number and method.

**Fix.** A wrapper that points to a session, which has the same connection and a table of channels, is not seen through. For any other, the connection keeps who is numbering it. Once a second tries, none does, and its reads and writes are its messages, as with a multiplexer that hides the socket. HTTP/2 may still take over from HTTP/1.
Numbering all channels with one counter would not do: the two ends see them in different orders.

**Test.** `TestUnwrap` in `internal/shim/rpc`, and "the channels of one connection are not numbered alike" in `TestRPCHooks`.

**Cost.** Such calls are not named, so a fault cannot choose them by method. One case is left, where the session is hidden from reflection: if a second channel's request overtakes the first's before the server has seen both channels, and has the same method and path, that one exchange can be linked falsely.
