# N: a verdict takes a body that it cannot decode for one with no symptom

State: fixed

**How it showed.** A delay made a service send an error in a reply with a `Content-Encoding` that Reprise does not decode. `rerun --symptom` said `absent`, and `confirmed`. With gzip it said `caused`.
**Cause.** A search counts such bodies in its `Coverage`, but `Inspector.FindIn` did not pass that on.
**Fix.** `absent` is inconclusive if either run has a body that was not decoded, and `cured` if only the rerun has. A symptom is matched against a body as it is shown, and so not beneath base64, which the manual says.
**Test.** `TestASymptomInAnUndecodedBodyIsNotAbsent` in `test/verdicts`.
