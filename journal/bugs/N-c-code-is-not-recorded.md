# What C code sends, receives and prints is not recorded

State: open

**How it showed.** It follows from the [library-only build](../library-only.md), whose hooks are in Go's packages. A line from `fputs`, or a record that librdkafka sends, is in no log.
**What is done.** Every window says so, in the cause of the process's gap. `why` takes every event of such a process for a way out of the record and back, so it never says `concurrent` for want of seeing a cause.
The driver notices files and internet sockets that Go code has never used. The cause then names the connections, and faults that would have to reach them are refused.
**What is left.** The bytes themselves. A descriptor that C code holds for less than two rounds of that search, some tens of milliseconds, is not noticed, and a fault spares it silently.
**What might fix it.** Defining `read`, `write` and their kin in the executable would catch calls from other C code, but not those within the C library, such as `fputs`. Its threads would also need a way into the driver.
**Test.** `TestKnownIssueOutputOfCCodeIsNotRecorded`, and `TestFilesAndSocketsOfCCodeAreNoticed`, in `test/conformance`
