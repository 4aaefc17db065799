# N: a plain export holds tokens and passwords

State: fixed

**How it showed.** With no options, an export of `internal/query/export/testdata/secrets` by 0.5 held its bearer token, cookies, passwords and paths. `--mask pasword` hid nothing, and exited 0.
**Cause.** Everything was exported unless a pattern hid it.
**Fix.** An allow-list: see [export.md](../export.md#what-leaves-the-machine). The mask is deleted, with the tests that the pages `K12`, `R5-Y10`, `Y11` and `N-mask-*` name.
**Test.** `TestAServiceWithSecrets` in `internal/query/export`, for all three formats, and `TestExportRefusesAMaskAndReportsAFieldThatMatchesNothing` in `internal/cli`.
**Cost.** A script that read bodies from an export needs `--raw`.
