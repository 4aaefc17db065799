# Y13: a summary of 6 kB takes 3 GB in every reader

State: fixed

**How it showed.** Five million empty runs compress to almost nothing, and each decodes to a large struct.
**Cause.** Only the decompressed text was bounded, and a recorder parsed a summary before it looked at the caller's role.
**Fix.** The lists of any stored form may take 32 MB. A summary's text and its lists may each take 64 kB and 128 times its stored size; the encoder pads one that compresses better than that. The role is checked first.
**Test.** `TestASmallSummaryTakesLittleMemory` and `TestASummaryThatCompressesWellCanBeRead` in `format`
**Cost.** Format: padding, which 0.1 can read, in a summary that compresses over 128 to 1 (reasoned to be rare).
**Checked.** A small summary could still be made large [by its label](N-padded-labels.md). That is fixed.
