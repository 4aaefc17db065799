# D12: two builds of one size are stored as one

State: fixed

**How it showed.** A reproducible build's next release was never stored, and its windows did not replay.
**Cause.** A binary was named by its first page, its size and its time of change.
**Fix.** It is named by hashes of all its bytes, and by the user who copies it.
**Test.** `TestTwoBuildsThatLookAlikeAreBothStored` in `test/conformance`
**Cost.** Reasoned: a service reads its binary as it starts, about 0.4 ms a megabyte from the page cache. Each user has a copy in the host folder.
**Checked.** The change was read for siblings, and its case was run again and passed.
