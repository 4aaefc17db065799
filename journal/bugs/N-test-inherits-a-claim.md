# N: a test's new host folder could inherit the claim of another test's process

State: fixed

**How it showed.** By reading, after [an earlier failure](N-test-expected-a-claim-to-end-at-once.md). It is not known to have failed a test.
**Cause.** The claim of root's unrecorded process lasts up to 110 ms beyond its exit, and one of its keys is the folder's inode number. ext4 gives a deleted folder's number to a new one at once. Three checks for a note could also have been satisfied by such a claim.
Reprise itself needs no change. An inherited claim can only add a hole, which ends with the claim, and a living process normally keeps its folder open so that the number stays in use.
**Fix.** `openHost` waits until a new folder has no claim. The checks for a note first wait for the claim to end. The tests of a successor now require a hole at each check once the parent's claim has ended, where they accepted any one sighting within two minutes.
**Test.** The twelve tests of claims in `test/conformance` passed 100 runs side by side.
**Cost.** None.
**Checked.** By reading: `openHost` waits only for a folder that it has just made, before any process of the test can have claimed it, and fails if the claim outlasts its deadline. No check became weaker.
