# N: a rerun goes by a tag that the window has corrected

State: fixed

**How it showed.** A firewall dropped tags between two real processes of one machine. The window passed `check`, but a rerun with a delay of 0 reported a first difference at a read that [named a refused write](N-tags-dropped-within-a-machine.md). With the change after that read, it failed with "this is a bug in Reprise".
**Cause.** Only `check` and `inspect` followed the link that overrides such a tag, and a derived window dropped it.
**Fix.** Every reader of a window is given that read as one whose tag was lost. A derived window keeps the link.
**Test.** `TestAMisnamedReadIsUnlinkedForAllWhoReadIt` in `internal/query/inspect`
**Cost.** A rerun decodes once more each part of a log that has both links and tagged reads (reasoned).
**Checked.** Real windows with live faults, and the windows derived from them, pass `check` and rerun with no difference. None had a misnamed read.
