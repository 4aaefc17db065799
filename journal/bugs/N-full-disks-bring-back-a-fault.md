# N: full disks bring back a fault that was cleared

State: fixed

**Found by** a lead from an independent test of full disks.

**How it showed.** `fault clear` took effect while another program had filled every recorder's disk. After the recorders restarted, the fault was in force again. An order of `mode set` was lost in the same way.

**Cause.** The notice could not be stored, and was not stored later.

**Fix.** It goes to the file that is allocated in advance for audit entries, and is read from there at a start.

**Test.** `TestFaultsThatAreClearedOnAFullDiskStayClearedAfterARestart` in `internal/store/recorder`.

**Cost.** Notices other than a clearing may use only the first half of that file.
