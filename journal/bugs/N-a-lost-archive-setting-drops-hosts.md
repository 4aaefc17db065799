# N: a recorder whose config has lost its archive takes archived windows away

State: fixed

**How it showed.** One recorder with no `archive` in its config [dropped hosts from a large roster](N-roster-only-grows.md), and the archive's windows before that horizon were refused as expired. No release had this.
**Cause.** Only the recorder's own config said whether there was an archive.
**Fix.** A recorder with an archive notes that in the roster, for good, and such a roster drops no host.
**Test.** `TestARosterThatHasHadAnArchiveForgetsNoHost` in `internal/store/recorder`
**Cost.** Reasoned. Format: one more field in a roster, which 0.3 ignores. A cluster that gives up its archive still drops no host. The note needs one recorder of 0.4 to have run with the archive since the cluster's disks were last all emptied.
