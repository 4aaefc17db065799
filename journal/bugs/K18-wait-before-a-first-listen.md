# K18: a first listen waits 1.5 s

State: partly fixed

**How it showed.** In a fleet of several machines, a starting service was held for 1.5 s at each address that is new. When Larkspur started on three machines under load, about 60 of its first 550 requests went unanswered.
**Cause.** Other machines learn of a listener through their agents, and a client that connects sooner has no tags until then.
**Fix.** A TCP listener no longer waits. A connection gets its tags when the news comes, and what it carried before is paired and ordered when a window is written ([S2](S2-delivery-before-send-without-tags.md)). In the same start, no request went unanswered, and every delivery named its sender.
**Tried.** A UDP socket at a fixed port still waits. Equal datagrams without tags, such as heartbeats, cannot be paired afterwards, so without the wait they could be stored before their sends, which is worse than a late start. Next: let a new socket receive tags for a few seconds at a port that follows from its own, and have senders try that port on the fleet's machines.
**Test.** `TestAFirstListenDoesNotWaitForOtherMachines` and `TestKnownIssueAFirstUDPBindWaits` in `test/conformance`; `TestFleetSpreadOverMachines` in `test/fleet`
**Cost.** For a second or two after a first listen, its connections from other machines have no tags, as those of a listener that opens later always had. Their payloads are stored, a fault takes their peer for outside, a rerun whose change comes that early lists their reads as unanswered (seen), and `pull --part` leaves their order to the clocks (reasoned).
