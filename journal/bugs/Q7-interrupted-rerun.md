# Q7: an interrupted rerun leaves a folder that is called damaged

State: fixed

**How it showed.** After Ctrl-C, every command said to pull the window again.

**Cause.** The unfinished window was not removed.

**Fix.** A rerun that fails or is interrupted removes it. (The other half of Q7 is `export -o`.)

**Test.** `TestRerunChangesJustWhatItIsAskedTo` in `test/conformance`

**Cost.** None.
**Checked.** SIGINT and SIGTERM at two moments of a rerun left nothing. SIGHUP left the folder, which is [fixed too](N-hang-up-leaves-a-reruns-folder.md).
