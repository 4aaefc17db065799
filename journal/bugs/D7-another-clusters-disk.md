# D7: a recorder on another cluster's disk spoils every window

State: fixed

**How it showed.** One recorder ran for seconds on a backup of another cluster's. Every earlier window was refused from then on.
**Cause.** Nothing on a disk said whose it was, so its rosters were copied to the peers and merged.
**Fix.** A disk has a file `owner` with its fleet and cluster, and a recorder refuses to start on another's, changing no item. It also checks the disk's latest manifest, which covers a folder of 0.1 and one of which only the packs were restored.
**Test.** `TestAnotherClustersDiskIsRefused` in `recorder`
**Cost.** Format: one more file.
**Checked.** By reading, its case, and 30 runs of its tests on a loaded machine. Nothing was found.
