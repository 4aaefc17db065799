# TB11: another request's reply on a stream is the symptom

State: fixed

**Found by** a test of the clients, against the same delay made live.
**How it showed.** A confirmed `persists` that quoted another shipment's reply, where the delay cured the story.
**Cause.** Once one item of a gRPC stream held the story's text, every later reply was the story's.
**Fix.** On a stream that the story did not open, a reply is the story's if only its requests are unanswered. If others' are too, a match that lacks the text makes the verdict inconclusive. All the replies of a stream that the story opened are still its own.
**Test.** `TestAReplyOnASharedStreamIsTheStorysOnlyIfItAnswersThat`.
**Cost.** None.
