# S6: any client can store a false seal

State: fixed

**How it showed.** With an ordinary client's keys, a stored note made `windows` and `status` call a hole sealed.
**Cause.** Whoever judged stored the result, and every reader believed it.
**Fix.** Only a recorder stores a seal, under its signature, and only of time that it has judged itself. A client that finds new sealed time asks one recorder to judge it (`Seal`), and waits up to 4 s. The seals that 0.1 stored are ignored, and their time is judged again.
**Test.** `TestAClientCannotSealAHole` in `catalog`, `TestRightsAreSeparate` in `recorder`
**Cost.** Speed (reasoned): newly sealed time is judged twice, so `status`, `windows` and `pull` take up to 4 s longer, and a recorder reads other clusters' summaries, two minutes at a time. Protocol: one more call and topic.
**Checked.** A request was dropped if its caller gave up while the recorder was busy, so time that had been shown sealed had no seal; it now stands (`TestTimeIsJudgedThoughItsCallerGaveUpWhileTheRecorderWasBusy`). `pull` works with one recorder of three paused or dead. See also [a recorder with an old config](N-seal-without-a-cluster.md).
