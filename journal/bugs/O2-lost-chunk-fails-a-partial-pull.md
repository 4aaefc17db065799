# O2: one lost chunk fails even a partial pull

State: fixed

**Found by** a review of the limits that the documents admitted.

**How it showed.** When a chunk had no copy left, no pull of any time that needed it gave anything.

**Cause.** A verdict goes by summaries, which name the chunk as stored.

**Fix.** A fetch collects the chunks that every source says it lacks. The pull then judges its time again, as if their hosts had reported those logs and images lost. It is refused as lost, with the holes, or with `--partial` gives the rest. A source that is down, catching up or unsigned does not count as lacking anything.

**Test.** `TestAChunkWithNoCopyCostsOnlyWhatNeedsIt` in `test/releases`.

**Cost.** Such a pull plans twice or more, and fetches what it can before it is refused.

**Listings.** `windows` still called such time sealed, and `pull` would replace a folder that held its only copy. A recorder already sought every chunk that a summary names, at each sweep and scrub. It now remembers those that no peer has, and lists them until they are stored again or would have expired. A listing judges without them, and calls the time lost. With an archive they count only within its gaps. Storing the discovery as an item was rejected, since another host can ship the same chunk again.
`TestTimeWhoseChunksAreGoneIsListedAsLost` in `internal/store/catalog` shows it. The loss is listed once a quorum of recorders has noticed it: within a sweep of a repair, or a scrub of the damage. It costs one more small listing in each look, and sealed time up to a lost chunk is judged again at each listing.

**A pull's find.** Until such a sweep the time was listed as sealed, even after a pull had found the loss. A fetch now reports the chunks that it could not get. Each recorder seeks them on its own disk, on its peers and in the archive, and lists those that it cannot find before it answers. So a client's word alone makes nothing lost.
A chunk that only the archive had is listed until a sweep finds it there again, as after the bucket's versions are restored. Adding a gap to the archive's mark was rejected: that refuses even a partial pull, and cannot be taken back.
`TestAPullReportsTheChunksThatItFindsGone` and `TestAPullReportsAChunkThatOnlyTheArchiveHad` show both.

Damage that nobody has read is still unknown to a listing. The scrub bounds that time on the recorders.
