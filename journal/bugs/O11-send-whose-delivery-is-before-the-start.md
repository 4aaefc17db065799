# O11: a window can hold a send whose delivery came before its start

State: open

**Found by** a review of the limits that the documents admit.
**How it shows.** The reader takes an untagged write, closes the connection and takes a checkpoint, all before the window. The write is stamped within it. Neither `pull` nor `check` notices.
**Cause.** A pull looks back over 5 s of logs, and raises such a read into the window. It can do so only over sealed time.
**Tried.** Nothing in code. A checkpoint could name the last write that each socket has read, but a closed one leaves nothing there. To refuse the first 5 s after every hole would lose the time that is most often wanted.
**Test.** `TestKnownIssueAWindowHoldsASendThatWasDeliveredBeforeItsStart` in `internal/query/inspect`
