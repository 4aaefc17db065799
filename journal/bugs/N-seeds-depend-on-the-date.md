# N: a seed of the simulation depended on the real date

State: fixed

**How it showed.** One build ran 47 seeds twice, minutes apart, and 32 told different stories. Recorders stored a few bytes more or fewer, so flipped bits landed elsewhere. A seed could have failed by chance, and so could `TestStory`.

**Cause.** Since S6, recorders store their certificate with what they sign. The simulation made its keys outside virtual time, so the certificate bore the real date, and its signature varied in length.

**Fix.** The keys are made in virtual time. Then 225 of 226 seeds told the same story twice. The other, 1000006, differed only by 4 stored bytes after 105 s, and passed both times; that cause is not known.

**Test.** `TestKeysDoNotDependOnTheDate` in `test/simulation`

**Cost.** None.
