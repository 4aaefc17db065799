# W14: values in a file are silently dropped or changed

State: fixed

**How it showed.** `command: [prog, --sink, null, --verbose]` ran without `null`. A blank `delay:` was no delay. `nth: 010` was 8. `revoked: ["agent:web-17 "]` revoked nothing.
Found on the way: a merged `recorders: 1` became 3, an argument's leading `!` was lost, `seed: 0` was a new seed each time, `to: "a ,b"` missed `a`, and a partition ignored `by`.
**Cause.** YAML's own typing, and checks that did not see through merge keys.
**Fix.** See [reading-files.md](../reading-files.md).
**Test.** `TestValuesMeanWhatTheySay`, `TestNoValueIsDroppedOrChanged` and `TestHasSeesThroughMerges` in `internal/yamlfile`; `TestRevokedIgnoresStraySpacesAndRefusesWhatCannotMatch` in `internal/config`;
`TestAFileMeansWhatItSays` in `internal/fault`; `TestFlagsReadAsFilesDo` in `internal/cli`.
**Cost.** A blank setting that 0.5 took as its default is now refused.
