# N: `export --mask` misses camel case, and some values of several lines

State: fixed

**How it showed.** `--mask card_number` hid `old_card_number` and left `oldCardNumber`, which is how protobuf's JSON writes it. So did `password2`, a JSON Patch of `/user/password`, a labelled value that itself ended in the name, and the later lines of a single-quoted value or a YAML list.
**Cause.** Only punctuation divided the words of a name, and only double quotes, brackets and indentation continued a value.
**Fix.** Capitals and digits divide words too. A path counts as a label, and only the label itself is kept. Single quotes, backquotes and list items continue a value.
**Test.** `TestASecretNeverGetsOut` and `TestAValueOfSeveralLinesIsHiddenWhenEachIsWrittenAlone` in `internal/query/export/mask`
**Cost.** Reasoned: more is hidden, such as the other fields of a JSON log line whose `path` holds a masked name.
**Checked.** Of about 70 fresh forms, [several more got out](N-mask-misses-printed-bytes.md), which is fixed. The mask has since been [replaced by a list of the fields to keep](../export.md#what-leaves-the-machine).
