# What C code sends, receives and prints is not recorded

State: partly fixed

**How it showed.** It follows from the [library-only build](../library-only.md), whose hooks are in Go's packages. A line from `fputs`, or a record that librdkafka sends, is in no log.
**What is done.** Every window says so, in the cause of the process's gap. `why` takes every event of such a process for a way out of the record and back, so it never says `concurrent` for want of seeing a cause.
The driver notices files and internet sockets that Go code has never used. The cause then names the connections, and faults that would have to reach them are refused.
**Brief descriptors (KB24).** One that C code held for less than two rounds of that search, some tens of milliseconds, was not noticed, and a fault spared it silently. The linker now wraps `connect`, `open` and `fopen` ([as for filters](QT3-own-filter-kills-the-service.md)), and the wrappers report a connection, or a file that is opened for writing, with no system call. That covers the C code in the binary itself, as SQLite's and librdkafka's usually are.
**What is left.** The bytes themselves. And a brief descriptor that a shared library opens, or that comes from `openat`, or a file that is only read: counting the last would refuse every disk fault for a service whose C code reads its configuration once.
**What might fix it.** Defining `read`, `write` and their kin in the executable would catch calls from other C code, but not those within the C library, such as `fputs`. Its threads would also need a way into the driver, with a stack and a goroutine in name. It was not built.
**Test.** `TestKnownIssueOutputOfCCodeIsNotRecorded`, `TestFilesAndSocketsOfCCodeAreNoticed` and `TestWhatCCodeOpensForAMomentIsNoticed`, in `test/conformance`
