# TE3: a second reply on a shared stream is given to the latest request

State: fixed

**Found by** a test of the fix for TB11, against the same delay made live.
**How it showed.** A false `caused`, confirmed, that quoted another shipment's result. Its back end answers each request twice.
**Cause.** A reply with no request left to answer was taken to answer the latest. That was a guess, and a row of the test demanded it.
**Fix.** Once a shared stream has had more replies than requests, order places none of its replies, earlier ones included. A match that lacks the story's text then makes the verdict inconclusive.
**Test.** `TestAReplyOnASharedStreamIsTheStorysOnlyIfItAnswersThat`.
**Cost.** Such a stream needs a symptom that has the story's text.
