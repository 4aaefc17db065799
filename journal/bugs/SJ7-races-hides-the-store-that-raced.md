# SJ7: races hides the store that raced

State: fixed

**Found by** a test of the verdicts.

**How it showed.** Two requests of one story used one key of memcached, and the key did not hold the text. `races` said that none raced, with no word of that store.

**Cause.** `races` saw only the messages that hold the text, though `history` lists all the messages of their requests.

**Fix.** `races` and the page trace the requests as `history` does. They name each store that several processes of the story called, and each recorded process that several of them called without the text. The pairs that are tried are the same as before.

**Test.** `TestRacesNamesAStoreThatOnlyTheStorysOtherMessagesWentTo` in `internal/query/inspect`.

**Cost.** `races` also builds the traces, from the same replay.
