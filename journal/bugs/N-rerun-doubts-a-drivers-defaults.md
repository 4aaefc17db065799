# A PostgreSQL driver's defaults made a rerun inconclusive

State: fixed

**How it showed.** Two [ground-truth](../ground-truth.md) reruns were inconclusive, since pgx looked for `/var/run/postgresql`.

**Cause.** Under `database/sql`, pgx reads its settings again for each new connection. If the recording opens none, it has no answer, and a small program then met six guesses: three folders for sockets, two certificates and `.pgpass`.

**Fix.** The first folder is taken to exist, which ends the search, and the three files are taken not to. These are listed as assumed, and are not guesses. A rerun's server asks for no password or certificate. If the default host is used and is wrong, the dial to an unknown address is a guess, as is a TLS handshake that fails.

**Rejected.** Looking at the machine that runs the rerun, which is not the service's. Excusing every `stat` that the recording lacks, since a service may act on the answer.

**Test.** `TestADriversLookForItsDefaultsIsNoGuess`.
