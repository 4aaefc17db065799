# SG7: NEXT VALUE FOR was taken for a read

State: fixed

**Found by** an audit against the servers' own manuals.

**How it showed.** Two requests that took tickets from a sequence got no verdict, and a true backup was blamed.

**Cause.** Only its synonym NEXTVAL was known to write.

**Fix.** It is read as NEXTVAL. SETVAL writes too, and a default that draws from a sequence links its table to that.

**Test.** `TestEverySpellingOfASequencesNextValueWrites`.

**Cost.** None.
