# N: an overload after the symptom hid one before it

State: fixed

**How it showed.** In reading the code. A verdict is refused if the fleet was overloaded before the story was over, but a rerun reported only its longest overload.
**Cause.** If that came later, the verdict looked at no other.
**Fix.** A rerun reports when each process's first overload began.
**Test.** `TestAnOverloadCountsIfItTouchesTheStory` in `internal/query/verdict`
