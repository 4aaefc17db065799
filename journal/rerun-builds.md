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

## Keeping the race

On Miniflux two inserts race within 0.1 ms, and the old build lost the incident in the restart.

| Tried | Old build | A build that only reads twice | The fix |
|---|---|---|---|
| Nothing | Lost the race | Not run | `inconclusive` |
| A write waits for as many reads as came before it | Kept it | **`cured`, falsely:** its rival's first read freed the write, and the second saw it | `cured` |
| **Chosen:** a write waits for its rival's write (`scratch/order.go`) | Kept it | `persists` | `cured` |

The first row was also marred by [requests that were made twice](bugs/N-deploy-makes-a-request-twice.md).
A fix that takes a lock keeps the rival from its write, so the wait has an end, and after one wait in vain there are no more.

## What is not done

- Only a race of two reads and then two writes, in a scratch copy, is forced. For others, a cure needs the story's requests to reach the new build no further apart than brought the symptom about.
- The restart is always at the window's start, and is a kill. A service that restarts within the window is refused.
- An outside client of gRPC or HTTP/2 cannot dial the new process. `channels.go` has most of what that needs.
