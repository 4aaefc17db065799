# Reruns through a queue

## The problem

Two of ten [held-back systems](ground-truth.md) pass messages through NATS. It was a server of an unknown protocol, so once any publication moved, every message after it was a guess.
Seven reruns of the two were `inconclusive`, one of them for a delay wholly downstream of the queue, and so were their builds.

## Options

| Option | Why not, or why |
|---|---|
| A scratch copy of the real server | Subscriptions are made as a service starts, long before the window, and no checkpoint lists them. The engineer would also need the server installed. Not built. |
| Judge each recorded message by whether its own publication moved | That only trusts a delay which does not cross the queue. Not built. |
| **Chosen:** a wire, learned from the recording (`rerun/broker`) | Each recorded message names its subscription, and its bytes name its publication. |

The model takes the place of a scratch copy, so the simulated kernel needed no new case. A subscriber gets its recorded reads, and stays in step, until a message is late, early or new.
A service that restarts on another build gets a greeting, and its subscriptions are matched as the server would.

## When it is used

Only if recorded processes published everything that was received after the change, and received every subject that was published; no connection or subscription began after the change; and every process runs.
Otherwise the old rule applies. So it does for JetStream, whose acknowledgements have no publisher, for TLS, and in a scoped rerun.

These are guesses: a new message on a subject that the recording lacks, or whose messages went to different members of a queue group; and an `UNSUB`.
That no unrecorded subscriber acts on a message's timing is a premise.

## Results

The seven reruns, and the four verdicts on those systems' builds, now agree with the live delays or the builds' construction. They shaped this work, so they are no longer unseen.
`TestADelayCrossesAQueue` has a moved message, a new one, and a new subject. No test restarts a subscriber.

## Three smaller guesses from the same systems

| Guess | Spoiled | Now |
|---|---|---|
| A rare line of a log made package `time` open `/etc/localtime` | Both builds of one system | The zone is UTC, as a premise. Answering that the file is absent only moved the guess to `zoneinfo.zip`. |
| nginx gave each request an `X-Request-Id` | Both builds of one | A new request gets an id of its own. Only a header that is named like an id counts, since another could be a hash of the request. |
| The fix's own Redis script got `NOSCRIPT` | One build | That is the true answer for a script that only a new build calls. That system's builds are still `inconclusive`: the copy does not repeat another story's `SET NX PX`, which came just as its key expired. |
