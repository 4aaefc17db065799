# TG1: a large fleet lists sealed time as open once a group is back

State: fixed

**Found by** a storm in a fleet of 50 hosts.

**How it showed.** Time was sealed while one group was down. Once that was back, `windows` called the time open for four epochs, and then judged it again at every call.

**Cause.** A group that missed a seal was never given it as one that rests on its disks, so the time stayed in doubt. `windows` left recent time in doubt to the recorders.

**Fix.** An epoch's planner stores such a seal again, once it has judged the time from every group. Until then `windows` goes by the epoch's head, or judges that time at once.

**Test.** `TestASealStandsWhenAGroupThatMissedItIsBack` in `internal/store/catalog`.

**Cost.** For an epoch or two after a group returns, `windows` reads the summaries of that time.
