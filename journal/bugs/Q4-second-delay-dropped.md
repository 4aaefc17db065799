# Q4: a second `--delay` is dropped, and assumptions are not stored

State: fixed

**How it showed.** The label said that both delays were applied, when only the first was. What a rerun assumed was printed once, and lost.

**Cause.** A delay was known by its event number, which means nothing once the process has left its log.

**Fix.** A later delay is found by its method and its place on its connection (listed as assumed if the sender had changed course), or by the write that it reads. One that is never made is named in the label. Both lists are in the derived window's manifest, and every command counts them. System calls that are answered from the recording are now listed, unless the answer is a constant.

**Test.** `TestRerunChangesJustWhatItIsAskedTo` in `test/conformance`

**Cost.** Format: two optional fields in the manifest. Reasoned.

**Checked.** By reading: a later delay can take another message only if the sender has left its log or the message is a reply, and both are listed.
