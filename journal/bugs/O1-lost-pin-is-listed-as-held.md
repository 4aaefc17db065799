# O1: a pin is lost with a cluster, and still listed as held

State: partly fixed

**Found by** a review of the limits that the documents admitted.

**How it showed.** With no archive, a cluster lost every disk and was rebuilt. It copied the others' pins, so `pin list` showed the pin as held everywhere.

**Cause.** The list went by the pins alone.

**Fix.** `pin add` stores the seals of its time, and says if there is no archive. `pin list` judges again what is in doubt, names a cluster that has lost its part, and exits 1.

**Test.** `TestAPinIsNotHeldByAClusterThatHasLostItsData` in `internal/store/catalog`.

**Cost.** `pin add` takes as long as listing its time, up to 30 s.

**Left.** The data is still lost, as `TestKnownIssueAPinIsLostWithItsCluster` shows. Copying pinned time to another cluster was not built: readers would need a second kind of archive, and data would leave its region by default.

Refusing a pin when there is no archive was also rejected. A pin then still guards against expiry, which is the likelier loss, and that is the default setting. No code was written for either.

No default can be safe. A copy that outlasts a cluster must be outside it, and with no archive the config names no such place but another cluster, which a fleet may not have.
So what is left is that nothing says otherwise. `pin add` warns, and `pin list` judges. The team's server went on calling an investigation pinned after its pin had been removed or lost.
It now lists the pins each minute, and says so: `TestAPinThatIsRemovedIsNoLongerShownAsHeld`. It does not judge whether a cluster still has the data of a pin that is listed.
