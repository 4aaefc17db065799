# A seed of the simulation ran differently from one second to the next

State: fixed

**How it showed.** One build ran 47 seeds twice, minutes apart, and 32 told different stories. Recorders stored a few bytes more or fewer, so flipped bits landed elsewhere. A seed could have failed by chance, and so could `TestStory`.

**Cause.** Since S6, recorders store their certificate with what they sign. The simulation made its keys outside virtual time, so the certificate bore the real date, and its signature varied in length.

**Fix.** The keys are made in virtual time.

**Test.** `TestKeysDoNotDependOnTheDate` in `test/simulation`

**Cost.** None.
