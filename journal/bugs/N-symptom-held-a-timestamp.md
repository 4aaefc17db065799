# The page's symptom held the line's timestamp

State: fixed

For a line with no `msg` field, the page took its first 60 characters as the symptom. Those usually hold a time, so nearly any rerun lacks them.
For `1799437112636691|ERROR|WRONG_REFUND|…`, which no timing cures, it showed five causes after 187 reruns and 323 s. The control with a delay of 1 µs kept them from being confirmed.
A time in whole seconds would pass that control; in the one such case that we tried, no false cause came of it.

The symptom is now a run of plain words from the line, with no digit and no `key=value`, or an access log's status. The engineer sees it, and can change it.
A word that varies, such as a user's name, can still be part of it.

`TestASymptomHoldsNothingThatARerunMayChange` has nine formats.
