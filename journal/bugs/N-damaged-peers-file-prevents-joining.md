# N: a flipped bit in an agent's `peers` file keeps its host from ever joining

State: partly fixed

**How it showed.** After a harsh storm (seed 155788928), one host stayed absent and nothing was sealed again. Its agent said "string field contains invalid UTF-8".
**Cause.** Every request to join lists the names in that file, and could not be encoded. The file is written afresh only once the host is on the roster.
**Fix.** A name that is not valid UTF-8 is left out. One that is damaged and still valid is sent as before: it is used only if the roster does not know the sender, and then makes the fleet await a host too many, until that is removed.
**Tried.** Nothing for that. Next: a checksum on each line.
**Test.** `TestADamagedNameInThePeersFileIsNotSent` in `internal/agent`; `TestKnownIssueADamagedPeersNameThatIsValidIsSent` there shows what is left
**Cost.** None.
