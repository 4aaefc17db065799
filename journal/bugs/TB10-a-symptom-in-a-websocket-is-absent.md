# TB10: a symptom in a WebSocket's message is absent

State: fixed

**Found by** a test of the clients, against the same delay made live.
**How it showed.** A confirmed `absent`, though `find` showed the symptom in that rerun.
**Cause.** A verdict searches for the empty text, and frames were unmasked only for a text.
**Fix.** A verdict's search unmasks and inflates them, and frames that it cannot read count as a body that could not be decoded. A match that runs from one read or write into the next is still seen only at the end that has it whole.
**Test.** `TestASymptomInMaskedFramesIsMatched`, `TestASearchForStreamsUnmasksFrames`.
**Cost.** A compressed WebSocket whose context is older than the epoch makes `absent` inconclusive.
