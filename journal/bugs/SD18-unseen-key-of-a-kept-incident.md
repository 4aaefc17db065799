# SD18: `test` took a key that the recording never showed for absent

State: fixed

**Found by** a test of verdicts against the same change made live.

**How it showed.** An incident was kept with no snapshot. A later build with the same race read another key, found it absent, took another path, and passed.

**Cause.** The kept file listed only the keys that had been cut from the copy, and did not say that the copy never had the others.

**Fix.** The file says that there was no backup, and lists the keys whose value is known. Any other is a guess until the run sets it whole. So is a new script that computes its keys, if any key was cut or unknown; scripts had been exempt.

**Test.** `TestAKeptCopyWithNoSnapshotLacksTheKeysThatNoAnswerShowed`.

**Cost.** Two stored fields. With no snapshot, a build that reads a new key gets no verdict. A file that was kept earlier lacks the fields, and must be kept again to gain this.
