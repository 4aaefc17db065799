# N-archived-time-is-called-expired: `pull` refused time that the archive held

State: fixed

**How it showed.** `pull` said that a span had expired. With every recorder stopped, the same pull succeeded, and replayed exactly.
**Cause.** The recorders' horizon alone decided what had expired.
**Fix.** Time has expired only if the archive lacks it too. If the archive does not answer in 20 s, the error says that, and not that the time has expired.
**Test.** `TestTimeThatOnlyTheArchiveHoldsHasNotExpired` in `internal/store/catalog`
