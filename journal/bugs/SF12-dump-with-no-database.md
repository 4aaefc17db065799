# SF12: A dump that names no database was refused

State: fixed

**Found by** a trial of the stores' ordinary settings and drivers.

**How it showed.** The output of `mysqldump --compact shop` gave "No database selected", and no remedy.

**Cause.** The name was taken only from a comment.

**Fix.** Such a dump is loaded into the database that most recorded connections use. If none names one, the refusal says to use `--databases`.

**Test.** `TestSettingsHaveTheirVariablesNamesAndBindInSimulatedTime`.

**Cost.** None.
