# K24: one host can plant a false chunk, or forge a summary in the archive

State: partly fixed

**How it showed.** A host stored other bytes under the name that a binary would have, and every host that deployed it relied on those.
**Cause.** A chunk's name was a keyed hash of its plain bytes, which recorders cannot check.
**Fix.** A chunk is named by the hash of its encrypted bytes, and recorders check that. Equal chunks still get equal names, because the agent derives age's random values from the chunk, the recipient and `hash.key`; the result is an ordinary age file. Not tried yet: summaries carry no signature, so whoever has `fleet.key` and can write to the bucket can forge one there (sign each batch as the marks are); no certificate can be revoked; and a service can make holes in its own record.
**Test.** `TestNobodyCanTakeTheIDOfAnothersItem` in `recorder`, `TestAChunksNameFollowsFromItsBytesAndItsKeys` in `recorder/client`; `TestKnownIssueAHostCannotForgeAnothersSummaryInTheArchive` in `archive` is expected to fail
**Cost.** Format: stored chunks of 0.1 can still be read, but recorders refuse those that an agent of 0.1 left in its spool, so stop agents cleanly before upgrading the recorders. Each binary is stored once more (reasoned).
