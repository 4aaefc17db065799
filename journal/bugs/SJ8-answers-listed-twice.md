# SJ8: A history listed each answer of MongoDB twice

State: fixed

**Found by** a trial on an outside application.

**How it showed.** The driver reads an answer's length and then the rest, and both reads were shown with the whole answer.

**Cause.** Each event that a trace adds to a history was given its span's text.

**Fix.** A request or an answer is shown once, and its other writes and reads are marked as parts.

**Test.** `TestAnAnswerThatTookTwoReadsIsShownOnce`.

**Cost.** None.
