# TE9: a connection with a wrapper that counts was taken for a channel

State: fixed

**Found by** a test of recent fixes.

**How it showed.** A listener's wrapper pointed to a record of the client, with the connection and a map of labels. The server's calls had no methods, and a fault that named one never fired.

**Cause.** The fix of [SE4](SE4-channels-share-a-numbering.md) took any such struct with a map for a multiplexer's session.

**Fix.** The table must be of wrappers of that type, or of places to deliver bytes by a number that the wrapper has. Other multiplexers are found when a second channel is used.

**Test.** `TestUnwrap` in `internal/shim/rpc`.

**Cost.** More multiplexers are found only then, and so share the case that SE4 leaves.
