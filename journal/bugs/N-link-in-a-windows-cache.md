# N: a link in a window's cache has a file written outside it

State: fixed

**How it showed.** A window came with `cache`, or the folder of inputs in it, as a symbolic link. `state` then made a file there, whose contents the window chose. By reading, a link to `/dev/zero` in place of a file would be read until memory ran out.
**Cause.** The cache was taken for the reader's own, though it comes with the window.
**Fix.** Inputs are written only into real folders, and read only from regular files. Otherwise they are made again each time.
**Test.** `TestNoLinkInACacheIsFollowed` in `internal/replay/inputs`
**Cost.** A cache that its user had linked to another disk is no longer added to, so `state` and `step` replay the whole epoch each time (reasoned).
**Checked.** By reading, the only other user of the cache is a rerun, which writes there only in a folder that it has just emptied.
