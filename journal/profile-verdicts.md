# Verdicts on the production profile

The aim is a confirmed cure for 18 of 20 double bookings, under the profile's faults. **It is missed.** Of 16 that were rerun, 4 were confirmed, and 12 were `inconclusive`.

## The trial

One recording: `go run ./bench production` with 60 processes, 20 s epochs, `-compute 0.1` and its faults, for two minutes. It has 131 double bookings. The machine's load was 150 to 700, and offload was not yet on by default, so processes fell to the messages level six times.
Every seventh booking was tried, of which one had no single order to delay, and two gave no result in the time. Each got `history`, and then `rerun --delay` of the rival order to 0.5 s after the first was booked, with `--for 5s --traffic all` and the profile's scratch file.
The build lacked the fifth fix below. With it, the one story that was tried again had another reason left.
Every rerun was observed to cure. No delay was made live, so the confirmed ones were not checked against the truth.

## Reasons that were removed

| Reason | Evidence that removed it |
|---|---|
| A process is lost, or falls back, seconds after the story | A second rerun that ends at that gap |
| A far client's every statement is slow, and may hold a lock | Its quickest requests give its distance. |
| A `SET NX GET` has another answer, though nothing moved | The write before it was on time, but stored a clock that differed by 20 µs. |
| A proxy's server is dead, or the way to the proxy is cut | The calls that the recording has failing then |
| A call that was lost seconds later made every earlier read of its method a guess | Nothing that is read before a send can have come of it. |
| `readlink` of the process's own executable | It does not change. |

A wrong guess: that a call fails if the recorded ones on both sides of it did. The outage may be the very crash that the delay cures, and an independent test got a false `persists`. It is now repeated only if it began before the change, or its server is down in the rerun.

## Reasons that are left

A guess spoils every process that it can reach, and in this fleet that is all of them within 0.1 s. So one bystander's guess in the story's second is enough.

| Reason | What would remove it |
|---|---|
| A process is absent during the story, so its peers guess | Nothing sound, if its peers' traffic moves. A calmer recording has fewer. |
| A server behind NAT dies during the story. NAT is modelled as a proxy, so the client's connection stays open, where live it ends. | Ending a client's connection with the server's, where the recording shows them paired |
| A connection was cut at the checkpoint: its bytes were sent before the window, or its headers were compressed against lost ones | Carrying unread bytes and header tables across a checkpoint |
| A call waits for over 2 s, which is the declared timeout, though that is only the proxy's timeout for connecting | Taking an unanswered recorded call as evidence in HTTP/2, as in HTTP/1 |
| The story was stuck in the cut for longer than `--for` | A longer rerun |

## Measured again

A recording of 48 processes with health checks and `-traffic 0.5` was made and asked at a load of about 400, which allowed two stories. Both were `inconclusive`, for the story alone. So no rate is known for today's code, and no verdict was won back.

| Reason | Why it is not simply removed |
|---|---|
| A gateway dialled a server that was down for part of the recording, over 0.1 s from any recorded attempt. | The recording does not show just when that server came up. |
| An `INSERT` now overlapped another key's, which had been slow, and so may have held a lock. | In a starved recording most statements are slow. Only the catalog could show that two keys share no lock. This reason stood with all the traffic too. |
