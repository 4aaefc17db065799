# N: after 6 s, a pull went on without the logs that close its cut

State: fixed

**How it showed.** By reading. A window could end with an untagged read whose write was stamped just after the cut, on a host whose next summary had not come. `check` called it closed.
**Cause.** The wait for those logs gave up after 6 s, it looked only 250 ms ahead, and a failure to fetch them was ignored.
**Fix.** The cut is closed by a watermark ([clock-bounds.md](../clock-bounds.md)). Without one the time is not sealed, and `pull` exits 3 and names the host; `--partial` goes on, and the window says that its end is open. Summaries of agents from before 0.6 have no exchanges, and keep the old rule, since their stored data must stay reachable.
**Test.** `TestAPullRefusesAnEndThatNoExchangeCloses` and `TestAPullReadsOnToTheExchangeThatClosesItsEnd` in `internal/store/catalog`; `TestTimeIsSealedOnlyOnceAWatermarkClosesIt` in `internal/seal`
