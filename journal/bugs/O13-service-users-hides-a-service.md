# O13: `--service-users` leaves other users' services out of sealed time

State: fixed

**In 0.8.** A service that [the inventory](../inventory.md) lists is missing by name whatever its user and its rights, since no claim is needed. See `TestSystemdsUnitsAreRecordedOrMissingByName` in `test/fleet`, whose unit cannot reach the folder. The rest of this page, with its tests, is of 0.7.

**Found by** a review of the journal.

**How it showed.** With that option, time was sealed without a process of a user who was not listed, even root, whose ring was deleted or which had taken over from a recorded parent. So it was without a listed user's unrecorded service that had `LimitRSS` set.

**Cause.** A claim counted only if a listed user's process had its label. The label is stored in `RLIMIT_RSS`, which cannot hold it once that limit is set.

**Fix.** A process also counts if it may make a ring: it is root's or the agent's user's, or in the folder's group. Such a process can make a hole with a damaged ring in any case.
A process of either sort that can store no label may hold any claim, so while it runs every claim is believed. A descendant's note counts if it has the user of its ancestor's ring.

**What is left.** A service whose user is not listed, and has no rights on the folder, makes the same system calls as a stranger who runs that binary. To believe it is [O49](O49-any-local-user-can-make-a-hole.md), which the option exists to prevent. No rule can give both.

**Test.** `TestAListOfUsersHidesNoServiceThatMayUseTheFolder` and `TestAListOfUsersHidesNoServiceWithALimitOnItsResidentSet` in `test/conformance`; open: `TestKnownIssueAServiceOfAnUnlistedUserWithNoRightsIsLeftOut`.

**Cost.** While such a user has any process with `LimitRSS` set, a stranger's lock makes a hole, as it does without the option.
