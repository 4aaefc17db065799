# Trying a fix in a rerun

## The problem

An engineer who had found a cause could not test the fix against the incident. A checkpoint belongs to one binary, so another build has no state to resume, and must start afresh.

## Getting its first image

| Option | Why not, or why |
|---|---|
| Patch the new code into the old image | Any change to a type or a stack frame breaks it. |
| Run it under `reprise record` until its first checkpoint | The control needs the window's own binary, which is not trusted, and that would run it outside the sandbox, with production's environment. |
| **Chosen:** boot it in the sandbox, under the tape driver | The driver answers the runtime until it is ready, before any package's init. The filter then fails other system calls, where it would kill, since the runtime probes a few. |

The image goes in a small window of its own, with a log of three events, so the study, the actor and the derived log need no new case. The process leaves that log at once.

## What it finds

A recording seldom holds a service's start, so it lacks the configuration files. Calling each a guess would spoil every verdict. They are read from this machine instead, and the control tests them: the old build must bring the incident about with the same files.
Outside clients' later connections move to the new listener with their scripts, and the remaining requests of open ones are made again.

A build that serves nothing has no symptom either. So each of the story's requests from the outside must be answered in the rerun.

## What is not done

- The order that caused the incident is not forced. New connections move a request by a round trip, which can undo a close race; the control then says so.
- The restart is always at the window's start, and is a kill. A service that restarts within the window is refused.
- On Larkspur under load, a restart of `booking` runs and replays exactly, but its verdict is `inconclusive`. Reconnecting makes a reply late, so a customer's next request waits on its TLS connection, which is a guess.
- A new connection with TLS to an outside server cannot be made, with a scratch copy or without.
