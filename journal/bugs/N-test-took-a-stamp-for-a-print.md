# N-test-took-a-stamp-for-a-print: "printed less in replay" on a busy machine

State: fixed

**How it showed.** `TestLargeFleetReplaysAcrossKillsAndADeploy` failed once under load with "gateway-ap-1 printed less in replay". That run was not kept.
**Cause.** The test's, as far as staging shows. It took a line's own time for the time at which it was printed, with 500 ms to spare. A process that is kept from its core in between prints the line after the window's end.
With twelve services stopped for 850 ms, thirty times, the same message came: a line that bore 12:08:12.193 was still not in its file two seconds later. The replay was right, and a window of the whole run held every line.
**Fix.** The tests watch each stdout's size. A line is excused only if it was seen to be missing from the live file 500 ms before the window's end, or later. A failure now shows both ends of both texts.
**Test.** `TestOnlyOutputThatWasSeenMissingIsExcused` in `test/fleet`
**Cost.** None.
**Checked.** The old check was wrong: a line can be printed any time after its stamp. The new one excuses only bytes that were seen to be absent, and falls back on the old where nothing was seen. In one run at a load average of 300, with the last 30% of each replayed stdout cut off, it failed for all twelve services, and it excused no byte that the old check demanded.
