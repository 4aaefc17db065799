# L17: a service that executes itself again leaves the record silently

State: fixed

**How it showed.** After `syscall.Exec` the service went on as stock Go, and later windows were sealed without it.
**Cause.** The shim removes its variables from the environment, so the next program never saw them.
**Fix.** The live driver puts them back for an `execve` by the process itself. The next program is recorded under the same name, if it was built for recording.
**Test.** `TestAServiceThatExecutesItselfIsStillRecorded` in `test/conformance`
**Cost.** A next program that was not built for recording sees the variables, as it would if the supervisor had started it.
**Checked.** The change was read for siblings, and its case was run again and passed.
