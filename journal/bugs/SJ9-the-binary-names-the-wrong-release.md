# SJ9: an installed binary says 0.7

State: fixed

**Found by** a test with real applications.
**How it showed.** `make install` gave `0.7.0-dev`, with the notes and the chart at 0.8.
**Cause.** Nothing compared the three.
**Fix.** They agree, and a test compares them.
**Test.** `TestTheBinaryAndTheChartNameTheReleaseOfTheNotes`.
**Cost.** None.
