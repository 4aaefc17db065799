# TC2: spare recorders spoil the fleet's archive

State: fixed

**Found by** a test of the operator's tools.
**How it showed.** The steps for a spool that was set aside, with a copy of the fleet's config, wrote into its archive. The fleet then refused time that it had sealed, and called its hole sealed.
**Cause.** An archive is told apart only by the keys and the cluster's name, and spare recorders have both.
**Fix.** Recorders add nothing to an archive whose marks are ahead of their own cut, as a spare's always are while the fleet goes on. The first fix stopped only the copying, and the case still failed: a spare has the name of the mark's recorder, so it scrubbed the archive, and "repaired" its own summaries into it. The steps say to leave out `archive` and `etcd`.
An id for each founding would be exact, but rebuilt recorders must carry on an archive, and an agent brings its memory of the old roster to spare and rebuilt ones alike. So spares that keep `archive` and outrun a fleet which has stopped are not caught, nor are those that keep `etcd`.
**Test.** `TestRecordersThatAreBehindTheArchiveAddNothingToIt`.
**Cost.** Restored recorders copy nothing until their first new cut.
