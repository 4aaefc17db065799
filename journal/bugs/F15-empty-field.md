# F15: an empty field in a fault file kills a whole cluster

State: fixed

**How it showed.** `{kind: crash, cluster: us, process: ""}` killed every process of the cluster. So did `[]` and `null`; an empty `probability` meant always.

**Cause.** A field with no value was taken for one that is left out.

**Fix.** Any field that is given with no value, or with an empty item, is a mistake with its line, through aliases and merge keys too. So is a sender on a `clock` or `disk` fault, which was ignored.

**Test.** `TestAnEmptyFieldIsRefused` in `internal/fault`

**Cost.** None.

**Checked.** The case passes, and the test fails with the fix disabled.
