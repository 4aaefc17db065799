# K4: a service that started before its agent is forgotten once the host folder is deleted

State: fixed

**How it showed.** After the folder was deleted, windows were sealed without a service that had been a hole until then.
**Cause.** Its marker went with the folder, and it held no lock that an agent could recognise.
**Fix.** Its claim, as in [K3](K3-service-without-rights.md), is keyed by the folder's path and lasts as long as it lives. A service no longer makes the host folder.
**Test.** `TestAnUnrecordedProcessOutlivesTheFolder` in `internal/host/collect`
**Cost.** None beyond K3.
**Checked.** The change was read for siblings, and its case was run again and passed.
