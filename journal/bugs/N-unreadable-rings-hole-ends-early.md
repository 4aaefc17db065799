# N: the hole of an unreadable ring ends before the stamps that were in it

State: fixed

**How it showed.** Five of 1,500 seeds of a changing fleet (3700097, 3700439, 3700451, 3700859 and 3701423 at aeb9a03) gave a false seal. In each, one cluster's clocks were 5 s ahead, and a process whose ring was damaged then died.
**Cause.** A process follows a tag that is up to 5 s ahead, so its stamps can lead its host's clock. The hole for a ring that cannot be read ended when the agent saw the process dead, and the time just after was sealed without the events stamped there. A ring that was deleted while the agent was away had the same fault. Only a lost host folder was covered.
**Fix.** Such a hole lasts 5 s beyond the death.
**Test.** `TestTheHoleOfAnUnreadableRingCoversStampsThatWereAhead` in `internal/host/collect`. Both of its cases fail without the fix.
**Cost.** 5 s more of broken time after such a process dies (reasoned).
**Checked.** The other holes that end at a host's clock were read. [That of a full ring](N-death-in-a-hole-ends-it-early.md) had the same fault. A lost spool's and a lost folder's allow for the lead.
