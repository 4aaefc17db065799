# D9: a wrong fleet.key, for seconds, blocks the spool for good

State: fixed

**How it showed.** What the agent had spooled under the wrong key was refused for ever, ahead of all that was new.
**Cause.** The agent spooled under any key that it was given.
**Fix.** Nothing is spooled under a wrong key. A key that `ca.crt` does not list is refused ([S1](S1-wrong-recipient.md)), and a new host cannot join with one. A known host now refuses to start if its spool was written with another key, and its services' events wait in their rings.
**Test.** `TestAnAgentSpoolsNothingUnderAnotherFleetsKey` in `internal/host/agent`
**Cost.** A host that moves to another fleet needs a new data folder.
**Checked.** The change was read for siblings, and its case was run again and passed.
