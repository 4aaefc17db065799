# SD1: a timeout and a retry through HAProxy were `absent`

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** A gateway gave up on a call and tried again. Live, both attempts booked. The rerun cancelled the first, and confirmed that the symptom was absent.
**Cause.** The model of a proxy always told the server that its client had gone. nginx does, and HAProxy by default does not.
**Fix.** A proxy does what a recorded request of that route shows. Otherwise it is a [choice](../choices-of-a-proxy.md), in HTTP/1 and HTTP/2, and controls take the other way with every replica.
**Test.** `TestWhetherAProxyHangsUpIsShownOrAChoice`, `TestEveryCombinationOfChoicesIsRunOnce`
**Cost.** One more control if a client gives up, for each way of the other choices. A verdict that depends on the setting is inconclusive unless the window has a timeout on that route.
