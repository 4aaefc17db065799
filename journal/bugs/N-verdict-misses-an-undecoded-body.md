# N: a verdict takes a body that it cannot decode for one with no symptom

State: open

**How it showed.** A delay made a service send an error in a reply with a `Content-Encoding` that Reprise does not decode. `rerun --symptom` said `absent`, and `confirmed`. With gzip it said `caused`.
**Cause.** A search counts such bodies in its `Coverage`, but `Inspector.FindIn` and `diff.Hear` do not pass that on, so the verdict never sees it. Nor does it look beneath base64 or escapes, as `find` does.
**To fix.** Return the coverage from both. Make `absent` inconclusive if the story has a body that was not decoded, and `cured` if the rerun has one that the recording lacks.
**Test.** `TestKnownIssueASymptomInAnUndecodedBodyIsAbsent` in `test/verdicts`.
