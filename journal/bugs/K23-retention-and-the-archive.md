# K23: retention does not wait for the archive, and damage there is not repaired

State: fixed

**How it showed.** By reading: what expired while the bucket was away was never copied; a damaged object stays damaged; a full recorder that is far behind can neither catch up nor delete.
**Cause.** The sweeper did not look at the archive. Nothing reads an object back once it is written. Deleting needs a disk that has caught up.
**Fix.** A window expires by age only once the archive's mark is past it. `keep_size` still applies regardless, since a full recorder would lose the present. The recorder that copies also reads the archive back, round and round over the time that its cluster still holds, and copies again under another key whatever is damaged or missing. For older time there is no second copy to repair from. A full recorder that is behind deletes below the horizon of peers that have lost nothing, and fetches again what proves to be needed.
**Test.** `TestWhatIsNotInTheArchiveDoesNotExpire` and `TestAFullRecorderThatIsBehindDeletesWhatItsPeersHaveGivenUp` in `recorder`, `TestDamagedObjectsAreRepaired` in `archive`
**Cost.** While the bucket is away, disks grow past `keep_for`. Each sweep reads the latest marks. The scrub reads two minutes of recording from the bucket each minute, with the binaries and bases that they name. Format: `repairs/` in the bucket (reasoned).
