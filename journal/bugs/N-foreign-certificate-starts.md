# N: a node with another fleet's certificate starts, and waits for ever

State: fixed

**How it showed.** A recorder or an agent whose certificate `ca.crt` had not issued kept running. So did an agent with another fleet's whole folder of keys, and its last word was "learning the fleet's time". Neither could store anything. A wrong `fleet.key`, `hash.key`, `data.recipient` or `ca.crt` was refused at start already.
**Cause.** A node did not check its own certificate, and an agent did not look at why it could not read a clock.
**Fix.** A node checks at start that `ca.crt` issued its certificate. An agent exits with an error if, as it starts, all of its cluster's recorders have another authority or refuse it. A recorder with a whole foreign folder cannot tell that it is the wrong one and not its peers, so it keeps running, logs that it cannot follow them, and is trusted by nobody.
**Test.** `TestAnotherFleetsCertificateIsRefusedAtStart` in `internal/config`, `TestAnAgentWithAnotherFleetsKeysIsRefusedAtStart` in `internal/cli`
**Cost.** One more call at the start of an agent.
**Checked.** The keys and config of 0.2.0 still start. [A stranger could make an agent exit](N-stranger-stops-a-starting-agent.md).
