# What a proxy decides, and the recording does not show

A delay makes a caller time out and try again. Whether that books twice then depends on two things that a window with no timeout never shows: whether the proxy cancels the first attempt, and which replica gets the second.
Up to 0.8 the model assumed the first, and tested the second with one control that changed everything at once.

| Option | What came of it |
|---|---|
| A plain guess for each | Sound, but no retry through a proxy would get a verdict, even where every way gives the same. Not built. |
| One control that reverses everything (0.8) | It sends the first attempt and the retry both to the other replica, so they still meet in one process. It never tries a third. |
| A control for each replica, in which all new requests go there | It misses two retries that go to different replicas. Not built. |
| A field in the proxy's declaration | An operator seldom knows the answer, and it differs by backend. Not built. |
| **Every combination, found as the runs go** | Chosen. |

A run takes the first way of each choice, and reports them all. For each choice and each other way there is a control, which fixes the choices before it. That control may meet further choices, which are varied in the same way. So each leaf of the tree is run once.
One retry with two replicas takes 3 controls, with three replicas 5, and two retries with two replicas 7. Beyond 12, the choices are a guess. Of over three other replicas, those that never saw the story count as one.

A control that agrees must itself have no guess that reaches the symptom. With no hang-up the first attempt goes on, and may ask a store something new.

**Only an extra request is a choice:** one that repeats another, follows one that its client gave up on, or is one more of the story's than the recording has.
A story of five calls that have only moved, through three replicas each, would need 243 runs. So a request that stands for a recorded one keeps the one control that reverses all such picks. Up to twelve more send only the story's requests that have passed others to each other replica. These are samples, which remains a limit.
A request of the story that finds the replicas otherwise busy is varied too, since a proxy may balance by load. A new connection to a port that several processes share is a choice.
