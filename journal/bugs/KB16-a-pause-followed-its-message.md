# KB16: a pause followed its message through a proxy

State: fixed

**Found by** a test of verdicts at a load of 500, and put down to stalls without proof.
**How it showed.** A race behind a declared proxy was once `absent`, and `caused` before and after. It was repeated with one pause of 0.2 to 0.6 s, at a seeded time, of the client, HAProxy or the server. The same pause was made in the recording and in two live runs with the delay. Ten confirmed verdicts of 46 differed from those runs; every one had a pause of the proxy or the server.
**Cause.** A relayed message took as long as the recorded one that it was like. If a pause had held that one up, the hold moved with the message. And a message that moved into the pause was not held.
**Fix.** A message that has moved by 20 ms or more takes the quickest time on its way, and waits for any hold that the recording has at its new time. A hold of 0.1 s or more may have begun just after the last message that passed, so a control begins it then. One of 0.5 s is a guess, as on a direct link.
**Result.** Nine of the ten windows now give the live outcome. In the tenth the pause met nothing in the recording, so no rerun can know of it. Of 36 new seeds one differed: its pause had begun before the first message that it held, which led to that control. Of 30 with no proxy one differed, again for a pause that no log shows, of an idle process whose next request came from the outside.
**Test.** `TestAPauseHoldsUpTheMessagesOfItsOwnTime`.
**Cost.** None. The windows of the first sightings were not kept, so it is not proved that they had this cause.
