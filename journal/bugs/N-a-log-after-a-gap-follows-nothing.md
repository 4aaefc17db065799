# N: a cause that passes through a gap in a log is stored after its effect

State: fixed

**Found by** `TestHarshStorm`, seed 1, once, under a load of 550.
**How it shows.** A host was rebooted, and its service started before the agent, so it ran unrecorded and without tags. It took a reply, and 20 ms later its log began.
Its next line came of a timer, and was stored 23 ms before the line of the reply's sender, whose stamps were about 95 ms ahead. All were on one machine. The effect was not marked; `why` rightly said `unknown`.
**Cause.** A log that begins or resumes is an input from outside, since the process may have heard anything by then. Three places each had their own list of such inputs. That of `why` had this one.
Pairing had it only for a log's first checkpoint, and only early in the run-up. The marks did not have it.
The simulation could not find it: no process there hears from the outside while it is in a hole.
**Fix.** On the path through absent processes, the event after a gap is a return, and the event before one is a way out. The marks now use the same test as `why` for both a resumed log and a read of a write that the window lacks.
Staging it showed the same inversions in a sealed window that starts just after a hole. Such a window now takes that path too, so it too may have run-up that is stamped after its start. The simulation's check of halves now asks what is run-up, and no longer goes by stamps alone.
**Options.** The path through the outside would have needed no change to sealed windows. But it takes events past the cut, and two windows that meet need not know of the same gaps, so an event could have been in neither.
**The second fix.** In such a sealed window, a tagged message to or from the process in its hole was no crossing. A cause that took one, and one hop with no tag, could be stored late.
Counting that process as absent until 5 s after the start ordered it. But all its other messages then became crossings: in seed 9000050 an event rose by 0.96 s in one sealed window and not in the one before. That was undone.
Pairing is now told the numbers of the events in each gap. A read is a return only if its write is among them, and a write is a way out only until 5 s after the gap. That seed passes.
Staging a relay that dies in its hole showed two false answers between machines: an effect that was stored first with no mark, and `why` calling it `concurrent`. Neither took a write to that relay for a way out. Both now do.
**Checked.** Pairing the kept window's logs again raises that checkpoint from 56.875 to 56.970, past the cause at 56.953. The fleet was not pulled again.
The soak's case in [O16](O16-cause-outside-the-record.md) was of 1 µs, with both events marked, and nothing shows that it was this.
**Tests.** `TestACheckpointAfterLackingEventsFollowsWhatTheyMayHaveRead` in `internal/pairing`. Those in `internal/query/inspect/gaps_test.go`, whose stagings failed before.
