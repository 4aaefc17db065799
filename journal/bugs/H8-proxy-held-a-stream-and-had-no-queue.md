# H8, H9, V18: a modelled proxy held back a stream, and its queue was no premise

State: fixed

**Who found it.** An independent test that compared reruns with the same changes applied live.
**How it showed.** A client of server-sent events timed out behind HAProxy. With `maxconn 1`, a request overtook a delayed one, and the verdict named no such premise. An HTTP/2 frame of an unknown type broke the connection.
**Cause.** A reply was passed on only when whole, and nothing counted the requests under way.
**Fix.** A reply is passed on in pieces if the recorded one was, and is a guess if the recording does not show that. If a rerun has more requests under way at a server than the recording ever had, a control queues the rest, and must agree.
**Tried.** A premise, which left the verdict false. A guess was rejected: a quiet recording never has two at once, so no race through a proxy would get a verdict.
**Test.** `TestAProxyPassesOnAStreamedReplyAsItDidInTheRecording`, `TestOnlyAnAlternativeRunQueuesWhatAProxyWasNeverSeenToPassAtOnce`, `TestAProxysHeadersAreKeptAndItsQueueAndRetriesAreNotPresumed`, `TestAFrameOfAnUnknownTypeIsIgnored`
**Cost.** One more control. An outcome that needs a request to overtake one that is held behind the proxy is `inconclusive`, unless the recording has as many at once. A delay before the proxy still gets a verdict.
