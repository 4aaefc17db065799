# N: `doctor --host` passes with another fleet's `hash.key`

State: fixed

**How it showed.** With that key in the folder, `doctor --host us-1` exited 0, and the agent then refused to start. A wrong `fleet.key`, `data.recipient` or `data.identity` is reported.
**Cause.** `doctor.Fleet` reads only the keys that it takes to dial as an agent. The agent reads `hash.key` afterwards.
**Fix.** With `--host`, it reads that key too.
**Test.** `TestDoctorRefusesAnotherFleetsHashKey` in `test/promises`
**Cost.** None.
