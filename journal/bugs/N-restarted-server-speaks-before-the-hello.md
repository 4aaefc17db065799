# A server that restarted during a dial could write before the client's Hello came

State: fixed

**How it showed.** On a starved machine, `TestADialKeepsItsTagsThroughTrouble` found a server's first message untagged. It was paired rightly afterwards.
**Cause.** The Hello had gone to the server's last life. The client greeted again only once the handshake was over, which is when the server accepts. It then waits 1 ms for the answer, and may not wait longer.
**Fix.** A dial to another machine repeats its Hello every 250 ms until it is answered. A server that opens its port less than that before the next SYN can still speak first with no tag.
**Test.** The same one. It now keeps the port mute until the new server has been greeted, which never happened before the fix.
