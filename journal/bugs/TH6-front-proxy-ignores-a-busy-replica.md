# TH6: a proxy in front of the fleet ignored a busy replica

State: fixed

**Found by** a test of verdicts against the same delay made live.
**How it showed.** A delay kept one clerk busy. Live, HAProxy's `leastconn` gave the client's repeat to the other, which booked it again. The rerun confirmed `absent`.
**Cause.** A declared proxy that no service dialled was doubted only for its limits and its checks of health.
**Fix.** A request of a method that the story uses is a guess if its replica is now busier beside another, and is not the least busy. It is not if the recording has three or more of that method go to a busier replica, and a quarter of those that had the choice. At first only the story's own were doubted, and one request was evidence enough, though it may not have come through the proxy (TK8). No control can settle it, since an outside client's connection belongs to one server.
**Test.** `TestAProxyInFrontMayBalanceByLoad`.
**Cost.** In a quiet recording nothing shows how the proxy balances, so such a verdict is `inconclusive` under round robin too.
