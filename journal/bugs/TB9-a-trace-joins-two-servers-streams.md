# TB9: a trace joins two servers' streams

State: fixed

**Found by** a test of the clients.
**How it showed.** Two Redis servers gave equal ids to entries of streams of one name, and another region's consumer was drawn as certain.
**Cause.** An entry was known by its stream's name and its id alone.
**Fix.** Its fields count too. The server's address would not do, since a producer and a consumer may reach one server by different ones.
**Test.** `TestAStreamsEntryIsKnownByItsFieldsToo`.
**Cost.** None.
