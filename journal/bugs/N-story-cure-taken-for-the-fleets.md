# A cure of the story alone passed for a cure

State: fixed

**How it showed.** In a test. An order is delayed past its rival's, and past a request that frees every seat. That request names no seat, so a scoped rerun holds it back, and the order loses. With all the traffic it wins, as it did live.
The command printed `CURED`, with `NOT CONFIRMED` only at the end of a long line, and `--expect cured` exited 0.

**Cause.** Memory has no rows or keys by which a request could be seen to bear on a story.

**First fix, which was not one.** The first words became `CURED FOR THE STORY ALONE`, and `--expect` ran all the traffic. In JSON the default verdict was still `cured`, with only `confirmed` false.

**Fix.** By default a scoped verdict stands only if nothing that was left out has a way to reach the story (`simkernel/contact.go`). The ways are a held-back request, a connection, a datagram socket, an outside server and a file. With any of them, all the traffic runs, and gives the verdict. The story's own result goes to stderr first.
`--traffic story` still asks for the story's verdict alone.

**Cost.** Nearly every story of a busy fleet has such a contact, so its default verdict now takes a scoped rerun and then a whole one. At 18 processes those were measured earlier at 34 s and 113 s.

**Rejected.** Trusting the scope if no held-back request shares a row or a key with the story, since this bug shares neither. Answering `inconclusive`, since that would refuse nearly every default verdict.

**Test.** `TestAStorysCureIsNotTakenForTheFleets` in `test/verdicts`. `TestInALargeFleetAHistorysWindowIsRerunWithoutFetchingTheRest` has a verdict that its scope decides.
