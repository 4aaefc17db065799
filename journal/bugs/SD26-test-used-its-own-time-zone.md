# SD26: the buggy binary passed `test` in another time zone

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** An incident that was kept in New York exited 0 in UTC.
**Cause.** `/etc/localtime` and the zone database counted as the system's files, which are not kept.
**Fix.** The local zone is always kept, and so is each other zone that the services read.
**Test.** `TestOnlyAFixPassesAKeptIncident`
**Cost.** A few kB in the file. An older incident lacks its zone. `test` says so, and plays it at UTC-8 and UTC+9 too; a symptom there is inconclusive.
