# SD22: a second `--delay` hit another request

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** While the first request was held, the second took a new connection, and the third took its place on the old one. That was delayed instead, and its verdict was `caused`, confirmed.
**Cause.** A message was known by its method and its place on its connection. The log's digest is no help: it is 0 for every RPC message.
**Fix.** A replay sums up each delivery: its head, and in plain HTTP/1 the body that came with it, less readings of the clock. A reply has its request's sum. A rerun's message stands for the recorded one with that sum, or else for the story's. A place serves only after that, and a delay by place is a guess once the message has passed a like one. In a protocol with no hooks, the write's digest does the same.
**Test.** `TestADelayAndRandomNumbersGoToTheRequestWithTheirBytes`, `TestADelayOfPlainBytesGoesToTheWriteThatHasThem`
**Cost.** One more replay of the processes that got two like messages from recorded peers. A verdict has that replay already. A scoped rerun still goes by time and the story's text.
