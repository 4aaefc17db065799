# O60: a cloned machine, or clusters that disagree about the time, withdraw a seal

State: fixed

**Found by** a review of the journal.

**How it showed.** A running machine is cloned, or rolled back with its memory. Time since the snapshot turns broken, though it was sealed; the other hosts' processes can still be pulled. Clusters whose clocks were far apart across a cut link do the same to all processes.

**Cause.** Both copies ship logs with the same process ids, event numbers and stamps, so a window could mix them. After a split, an effect may be stamped before its cause.

**Options.** These were reasoned first, and none was built.

| Option | Why not |
|---|---|
| Let the stored seal stand | It lists times, and not summaries. A pull would read both copies' logs, or a wrong order, as sealed. |
| Have recorders refuse a summary of time that is promised | An agent rightly sends those again, after a lost reply or to emptied recorders. One recorder that lacks the original would take the copy, and readers merge all three. |
| Chain the summaries by hash, and store each host's last hash in the seal | That would let a reader keep to the sealed copy. It changes summaries, manifests and seals, and does nothing for a split. |

**Fix.** Before each batch an agent asks how far its incarnation is vouched for. A copy thus finds itself out, and ships no logs ([deleting.md](../deleting.md#copies-of-a-machine)). A split now begins only where no seal can have been stored.

A seal is still withdrawn where a copy proves to have run during its time, as a clone does that is cut off from the recorders. That seal was false, and nothing could have shown so when it was stored.

**Test.** The fault `roll back` in `test/deletion`; `TestACopySaysWhenItRanAndNothingElse` in `internal/host/agent`; `TestASplitIsFoundBeforeItsTimeIsSealed` in `internal/seal`.
