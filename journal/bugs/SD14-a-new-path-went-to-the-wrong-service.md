# SD14: a proxy sent a new path to the wrong service

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** A new `/api/refunds` went to payments, which answered 404. The verdict was `caused`, confirmed.
**Cause.** A route was a path's first element.
**Fix.** A new request is a guess unless the proxy is recorded to pass on its method, host and path, ids aside. In gRPC that is the method, where it was the service.
**Test.** `TestARequestThatTheProxyWasNeverSeenToRouteIsAGuess`
**Cost.** A path that the window lacks gets no verdict, and an id with no digit counts as such a path.
