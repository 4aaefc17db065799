# N: TestRerunCarriesOn/crowd could fail by chance on a busy machine

State: fixed

**How it showed.** The test wants a rerun to deliver at least half as many messages as the recording did in the same time. One run gave 0.62.
**Cause.** Chance, and no bias in the model. Messages come in bursts of 900, the stretch that is compared is a third of the recording, and a busy machine makes few bursts in 2.5 s. So it matters on which side of the end a burst falls. With 7 to 24 bursts, 16 runs gave 0.89 to 1.10. With one burst, 16 runs gave 0.74 to 1.84.
**Fix.** The client makes at least 12 rounds, so that a whole burst is a quarter of the stretch at most. The limit is unchanged, and the test logs both counts.
**Test.** `TestRerunCarriesOn` in `test/conformance`
**Cost.** The program runs for longer on a busy machine.
**Checked.** The limit, the share that is compared and the pause between rounds are the same, and more rounds only make the comparison finer. On a quiet machine the client made over 12 already. At a load of 300 to 400, runs gave 0.88 to 1.25 against a limit of 0.5.
