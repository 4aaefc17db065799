# SL3: a stale watch seals time without a pod

State: fixed

**Found by** a reading of the code, and then a test.
**How it showed.** With the API server's etcd frozen, a stock pod ran in sealed time.
**Cause.** An open watch was taken to be current, and it is served from the server's cache.
**Fix.** A mirror is current only as far as a consistent read has succeeded, and waits for the kubelets after an outage.
**Test.** `TestAnOpenWatchIsCurrentOnlyAsFarAsReadsSucceedAndKubeletsHaveRetried`.
**Cost.** One read of one key every 2 s, by each controller, or by each agent where there is no chart. Sealing resumes 12 s after an outage, where it took 3.
