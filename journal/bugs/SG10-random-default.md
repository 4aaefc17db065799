# SG10: PostgreSQL's random defaults were invented

State: fixed

**Found by** an audit against the servers' own manuals.

**How it showed.** A default was `gen_random_uuid()`, and the INSERT did not return it. A delayed read showed the copy's value, with no guess: a false `absent`.

**Cause.** Chance was a short list of words, and was looked for only in the statement that was answered.

**Fix.** The server is asked which functions are volatile, and all but a listed few are chance. A column that a recorded row got by chance, and that no INSERT returned, is a guess wherever it is shown or tested. A recorded statement, function or trigger that stores a pick puts its tables in doubt. A moved request that chance decides is checked even if the writes kept their order.

**Test.** `TestARandomValueThatNoInsertReturnedIsAGuess`; `TestEveryFunctionThatTheServerCallsVolatileIsFollowedOrAGuess`, which draws from the server's catalogue.

**Cost.** Only reads that name such a column, or return whole rows, lose their verdict. A table that is written with `gen_random_uuid()` in the statement itself is in doubt as a whole, once its writes change order.
