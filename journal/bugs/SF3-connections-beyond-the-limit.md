# SF3: A copy let in more connections than the server does

State: fixed

**Found by** a trial of the stores' ordinary settings and drivers.

**How it showed.** A longer lock made 16 sales wait, with `max_connections` declared as 10. Live the last were refused: a false `absent`.

**Cause.** A copy overrules that setting, and nothing counted.

**Fix.** On MySQL and PostgreSQL, a login is a guess once the open connections exceed both the limit, declared or default, and the most that the recording has. MySQL's timeouts of idle sessions, idle transactions and waiting statements make a guess likewise, in simulated time.

**Test.** `TestALoginBeyondTheServersLimitIsAGuess`, `TestSettingsHaveTheirVariablesNamesAndBindInSimulatedTime`.

**Cost.** A rerun that passes the default limit needs the real one declared.
