# L14: a checkpoint holds ports and locks that the service has closed

State: fixed

**How it showed.** A service that closed a listener or a locked file and opened it again was now and then told that the address was in use, or the lock held.
**Cause.** The thread or child that writes a checkpoint starts with a copy of every descriptor, and drops them only when it gets a core.
**Fix.** It says in a shared word when it has dropped them, and until then a `close`, a `dup2` or the exit waits. Sharing the table was rejected: a service's `dup2` could then redirect the image into its own file.
**Test.** `TestACheckpointHoldsNoPortOrLockThatIsClosed` in `test/conformance`
**Cost.** A close at the start of a checkpoint waits until the helper has run, which on a crowded host can pass 2 ms; and for 2 s if the helper is killed or stopped just then. Reasoned.
**Checked.** By reading, and by closes under checkpoints every 200 ms with SIGSTOP. A helper that fails to start clears the word, so only one that is killed or stopped alone costs the 2 s.
