# N: after `--binary`, a client's request on an older connection was made twice

State: fixed

**How it showed.** On Miniflux, `diff` began with `CONNECT 27 → 174`. Each request had a twin, so the pool was always one connection short.
**Cause.** The new process takes over the old one's clients. The old one, as it left its log to be killed, also had them stop waiting and dial again.
**Fix.** A process that is being replaced leaves its clients alone.
**Test.** `TestOnlyTheFixedBuildCures` in `test/verdicts`
