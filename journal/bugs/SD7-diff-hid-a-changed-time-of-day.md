# SD7: `diff` hid an answer that was a time of day

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** Two shipments swapped the slots 09:00 and 15:00, and `diff` counted both as differing only in times.
**Cause.** Every time of day was taken out before comparing.
**Fix.** Two messages differ only in times if each time has moved by no more than the message has, and 5 s. That also keeps an expiry of "now and an hour" out of the list, which nearness to the clock would not.
**Test.** `TestATimeOfDayThatNoClockGaveIsAChange`
**Cost.** A later line that quotes a much delayed time is now listed. Durations are still overlooked.
