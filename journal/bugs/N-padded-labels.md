# N: one host can make a cluster's summaries unreadable

State: fixed

**How it showed.** An agent stored twenty small summaries, each with 7 MB in its label's unused signature. Every listing of that time then failed as too large.
**Cause.** A page of a listing is ended by the size of its summaries. A label's signature, signer and unknown fields were stored and served without being checked or counted.
**Fix.** Recorders refuse an agent's or a client's item that has any of those.
**Test.** `TestALabelCarriesNothingThatItsMACDoesNotCover` in `recorder`
**Cost.** None.
