# K24: one host can plant a false chunk, or forge a summary in the archive

State: fixed

**How it showed.** A host stored other bytes under the name that a binary would have, and every host that deployed it relied on those.
**Cause.** A chunk's name was a keyed hash of its plain bytes, which recorders cannot check. Items in the archive had only a MAC, whose key every host has.
**Fix.** A chunk is named by the hash of its encrypted bytes, and recorders check that. Equal chunks still get equal names, because the agent derives age's random values from the chunk, the recipient and `hash.key`; the result is an ordinary age file. Each object in the archive carries a recorder's signature of its contents, without which it is not read. The config's `revoked` lists certificates by name or serial number: recorders refuse their calls, callers refuse a recorder that has one, and running nodes take the list up. The finding also says that a service can make holes in its own record. That cannot be prevented, and is the right result: the record is written from inside the service, which can always stop writing it, and the only alternative to a hole that names the service is a false seal.
**Test.** `TestNobodyCanTakeTheIDOfAnothersItem` in `recorder`, `TestAChunksNameFollowsFromItsBytesAndItsKeys` in `recorder/client`; `TestAHostThatCanWriteToTheBucketForgesNothing` in `archive`; `TestAStolenCertificateCanBeShutOut` in `recorder`, `TestARunningNodeTakesUpARevocation` in `cli`
**Cost.** Format: stored chunks of 0.1 can still be read, but recorders refuse those that an agent of 0.1 left unshipped (the agent says so, and keeps them), so stop agents cleanly before upgrading the recorders. An archive that 0.1 wrote is refused until the prefix is changed and the recorders have copied it again. About 700 bytes and a signature for each object there. Each binary is stored once more (reasoned). A change of `revoked` restarts agents, and recorders in turn, within their processes. What a revoked recorder signed is still believed.
**Checked.** The encryption was read against the age specification. The ephemeral key, file key and nonce all come from a keyed hash of the recipient and the whole chunk, so no key is used for two texts. Without `hash.key` one learns sizes, and which chunks are equal; with it one can also confirm a guess at a whole chunk. Both were so in 0.1. An agent that was revoked while its connections were open was refused by all three recorders within 8 s, and sealing had no gap. [etcd still dialled a revoked recorder](N-etcd-dials-a-revoked-recorder.md), which is fixed.
