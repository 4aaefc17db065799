# N: a cluster's roster only grows

State: fixed

**Fix in 0.6.** A roster drops every host and boot that ended before the kept time, with no tombstone and whatever its addresses. With an archive it drops what a mark holds, and a reader of earlier time takes the hosts from the marks ([membership.md](../membership.md)).
**Fix in 0.7.** An old pin held the horizon back, so no later host was dropped. A roster now also drops what began and ended within the expired time after a pin, and lists that time as its gaps. Moving the horizon past the pins was rejected, since 0.6 would then refuse them as expired.
**Cost of that.** One more field in a roster of over 256 KiB. A recorder of 0.6 drops it, and may merge those hosts back in.
**Test.** `TestARosterForgetsAHostThatLeft` and `TestARosterForgetsEarlierBoots` in `internal/store/roster`; `TestTheArchiveKnowsTheHostsThatARosterHasForgotten` in `internal/store/catalog`; `TestALargeRosterForgetsTheHostsThatCameAndWentAfterAPin` in `internal/store/recorder`; `TestForgettingBetweenPinsChangesNoOtherVerdict` in `internal/seal`, which passed 1,000 seeds.

## Up to 0.5

**How it showed.** Found by [filling it on purpose](N-one-certificate-fills-the-roster.md). Each host, and each restart of a machine, adds 100 to 500 bytes for good. The whole roster is stored at each cut, and once it cannot be stored, at 8 MiB, no host can join or be fenced.
**Cause.** Copies of a roster are merged by taking their union, so an entry that is deleted comes back.
**Fix.** A roster has a horizon, and of two copies the one with the later horizon says which earlier hosts there were. Once a roster is over 256 KiB, the recorders drop each host that left cleanly, and whose addresses were released, before every window that is kept or pinned. Time before the horizon is refused as expired. A dropped host's start notice still counts, and if it ran services meanwhile its return voids the seals since the horizon, as before.
The recorders also drop each host's earlier memberships, its earlier boots if its addresses have not changed, and each removed host whose addresses were released. Such a machine may run on, so its incarnation leaves a tombstone of 6 bytes. If it joins again or sends a [notice](D4-two-hosts-with-one-name.md), it is put back, and the seals since the horizon are void.
**Tried.** What is left is 8 bytes of text for each boot, so about a million boots fit; boots whose addresses differed; and removed hosts whose addresses are held, which [must stay](N-a-departed-hosts-address.md) until an operator releases them. Nothing is dropped in a cluster that has ever had an archive, which keeps every window, or after its oldest pin, since the latest roster judges those windows. That can still be fixed, and was not tried: store the dropped entries beside the archived or pinned time, have readers merge them back, and have a return void those seals too. Until then, move a cluster that nears the limit to a new name.
**Test.** `TestARosterForgetsAHostThatWasRemoved`, `TestARosterForgetsEarlierBoots`, `TestARosterForgetsAHostThatLeft` and `TestAForgottenHostIsNotIgnored` in `internal/store/roster`, `TestForgettingChangesNoVerdictAfterTheHorizon` in `internal/seal`, `TestALargeRosterForgetsTheHostsThatNoKeptWindowNeeds` in `internal/store/recorder`, `TestTimeBeforeARostersHorizonIsRefused` in `internal/store/catalog`; open: `TestKnownIssueARosterWithAnArchiveForgetsNothing` in `internal/store/roster`
**Cost.** Reasoned. Format: two more fields in a roster, which 0.3 ignores; it then merges the dropped hosts back in, or stores the roster without its horizon. 0.4 likewise loses the tombstones. So upgrade every recorder before a roster is this large. `reprise hosts` does not list a dropped host. A copy of a dropped host's old start notice makes it absent again, until it is removed or its certificate is revoked.
**Checked.** By reading, against pins, archives, a recorder that was away and recorders of 0.3. That found [a false seal](N-a-foreign-horizon-drops-hosts.md), and [lost archived windows](N-a-lost-archive-setting-drops-hosts.md). The new tests passed 30 to 100 times each.
They fail without the tombstones, or if earlier boots are kept. No test showed that a host whose removal is void is kept, or that one is dropped once its addresses are released; `TestARemovedHostIsKeptUntilItIsReleasedAndWhileItRunsOn` does. No fleet has been run with a roster this large.
