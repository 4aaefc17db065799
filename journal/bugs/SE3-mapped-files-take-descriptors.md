# SE3: each mapped file took one of the service's descriptors

State: fixed

**Found by** a test of what runs inside a service.

**How it showed.** A service mapped and closed 1,500 files, with a limit of 1,024 descriptors. It then served 2 of 20 clients.

**Cause.** The driver looks at a mapped file's time, to see other processes' changes. It kept a descriptor for each that the service closed, whatever the limit.

**Fix.** It keeps those only in the lower half of the table, and gives them up, four at a time, as the service is given numbers in the upper half, or at once if that lowers its limit. Such a file is then watched by its name (`live/closed_files.go`).
Names alone would not do: a file that is deleted while mapped is common, and must stay exact. `/proc/self/map_files` can be followed only with a capability.

**Test.** `TestMappedFilesTakeNoneOfTheServicesDescriptors` and `TestAMappingThatIsWatchedByNameShowsAWriter` in `test/conformance`.

**Cost.** If a file that is watched by name is renamed or deleted, the process is at the messages level until it is unmapped.
