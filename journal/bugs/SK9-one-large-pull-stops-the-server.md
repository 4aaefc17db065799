# SK9: one large pull stops the server for good

State: fixed

**Found by** a test of the team's server.
**How it showed.** A pull that did not fit left the disk full, so the audit log could not be written, and every question was refused.
**Cause.** The command's draft beside its window was never deleted, and nothing bounded the windows.
**Fix.** A draft goes when its command fails, and at each start. The windows that were used least lately go when the disk is nearly full.
**Test.** `TestWindowsNeverKeepTheDiskFull` in `internal/team/investigate`.
**Cost.** None.
