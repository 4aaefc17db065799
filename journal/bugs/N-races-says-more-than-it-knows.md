# N: `races` calls a pair a race where the first may have caused the second

State: fixed

**How it showed.** By reading, and then in tests. Where one message was stored in a database and another process read it there and sent the second, `races` gave the pair with no doubt, though `why` said `unknown`. Two items of one stream were a race if the socket closed between them. And it said that nothing had raced where it had left out two outside clients.
**Cause.** It followed only recorded messages; it told connections apart by their descriptors; and it took any answer to the outside for the cause of the next request from there.
**Fix.** A race is marked unsure if `why` cannot rule out a way from the first delivery to the second's send. Only the first 200 are checked, and the rest are unsure. A closed socket is known by its connection. The command says when it has left out a request from outside.
**Test.** `TestARaceIsUnsureIfACauseMayHavePassedOutside`, `TestItemsOfOneStreamDoNotRaceOnceItsSocketHasClosed` and `TestPairsThatAreLeftOutAreNamed` in `internal/query/inspect`
**Cost.** One `why` for each of up to 200 races. In a service with outside clients, most close races are now unsure. Reasoned.
**Checked.** Larkspur's true race is still first. But all 41 races of that shipment were unsure, that one too, since `why` allows 250 ms between clocks and there are outside clients. [That is fixed](N-races-unsure-on-one-machine.md) where the processes share a machine.
