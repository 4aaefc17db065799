# O11: a window can hold a send whose delivery came before its start

State: fixed

**Found by** a review of the limits that the documents admit.
**How it showed.** The reader takes an untagged write, closes the connection and takes a checkpoint, all before the window. The write is stamped within it. Neither `pull` nor `check` notices.
**Cause.** A pull looks back over 5 s of logs, and raises such a read into the window. It can do so only over sealed time.
**Tried at first.** Nothing in code. A checkpoint could name the last write that each socket has read, but a closed one leaves nothing there. To refuse the first 5 s after every hole would lose the time that is most often wanted.
**Fix.** A pull looks at every replayable log of those 5 s, sealed or not. If the reader's own log is lost, nothing can show when it read; `check` then names the write under `open start`, and does not call the window closed; see [closing-cuts.md](../closing-cuts.md).
**Test.** `TestAPullLooksBackOverTimeThatIsNotSealed` in `internal/store/catalog`; `TestASendThatWasDeliveredBeforeTheStartIsJoinedByItsReadOrNamed` in `internal/query/inspect`
