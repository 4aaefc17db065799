# S1: one agent with the wrong key makes later windows unreadable

State: fixed

**How it showed.** An agent ran for 4 s with another fleet's `data.recipient`. Other agents deduplicated against its chunks, and sealed windows could not be decrypted.
**Cause.** Nothing tied a key to the fleet, and a chunk's name did not depend on the key that encrypted it.
**Fix.** `ca.crt` lists the fingerprints of the four keys that were made with it, and any node refuses to start with another. An older or an operator's own `ca.crt` lists none: then recorders refuse a caller with another `fleet.key`, and one with another `data.recipient` if they were given that file. A chunk is named by its encrypted bytes (K24), so a wrong key never affects another host.
**Test.** `TestAnotherFleetsKeyIsRefused` in `config`, `TestEnvelopesAreChecked` in `recorder`
**Cost.** Format: four URIs in a new authority's certificate.
**Checked.** 30 runs of its tests in `recorder` on a loaded machine. None failed.
