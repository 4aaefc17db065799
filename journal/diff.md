# A readable diff

## The problem

Under load, a change makes hundreds of lines differ, and the one that matters was among them in order of time. `diff` also replayed two runs that the verdict had just replayed.

## Templates

| Option | Why not, or why |
|---|---|
| Learn templates by clustering, as Drain does | A line that occurs once, which is the interesting one, has nothing to cluster with. |
| The call site of each write | Exact, but a logging library has one site for all lines, and it needs a stack for each. |
| **Chosen:** the `msg` of a structured line, or the line without numbers and values | Names in free text make templates of their own. That only lengthens the list. |

Counts are sorted by ratio, so a line that appears or vanishes comes before one that goes from 200 to 199.

## The control

Leaving out each line that the control lacks would hide a cure: the control may print the alarm with another sequence number, so the recorded alarm is gone in both.
So a line is left out only if its process has as many of its template in the control as in the rerun. For a fix of Miniflux that left 11 lines of output, and dropped 200.

## No second replay

A verdict hears every message of the recording, the rerun and the control. It keeps the output and the messages to the outside in the rerun's cache, as JSON.
A rerun with no `--symptom` has no control, and a scoped one has not heard the whole recording. Their `diff` still replays.

## What is next

The page does not show the counts yet.
