# How far ahead a verdict reads

## The problem

`seal.Judge` takes any evidence, however late. The catalog decides how much to give it: 10 s beyond the judged time at first, and three times as far while that could change the answer.
`windows` judges ten minutes at once, and so has late evidence by chance. `pull` judges only its span. Wherever the catalog's guess of "could change" was too narrow, [the two disagreed](bugs/N-pull-stops-reading-before-the-seal-did.md).

Where it was too wide, it cost the whole fleet's summaries. An unknown sender had every host read for 15 minutes, and a spoiled run for 10. At full size that is 430,000 summaries, all kept in memory and judged five times.

**Invariant.** A reader goes on for as long as some host's later summaries could change the verdict, and keeps only what could.

## Finding the cause

Restarting the storm's recorders had not reproduced it. Their disks were opened directly, and the summaries and manifests given to `seal.Judge` with every horizon and every end, a second apart.
The verdict did not depend on the horizon, and changed from partial to sealed between an end of 10 s and one of 11 s. That took one run, and ruled out the first suspects: the twin incarnations, the flipped bits and the rollback.

## Options

| Option | Verdict |
|---|---|
| Let `pull` believe a stored seal | It needs the late summary to plan, and not only to accept. |
| Treat an absent host as awaited, for a run-up | It ends the storm's case in one line. But an image can come later than any bound, and a removal turns the wait into a hole that names no wait at all. |
| Have the manifest list each host's last summary that amends the past | No reading would be needed to learn that there is none. But receipts and manifests would change, and older recordings have no such list. Not built. |
| **The verdict gives an account of each host** | Chosen. A host *owes* while its last summary lists a checkpoint of that time as pending, or its inventory has not stated that time. That needs no bound. |

A stored seal is a backstop: if a verdict disputes one, and nothing is lost or out of reach, each host that it names is read for a whole run-up.

## What is kept

| Wanted | Read | Kept |
|---|---|---|
| Some hosts' later summaries | By host, for up to 32 | Theirs |
| An unknown sender's name | The hosts that lost summaries, restarted or were off the roster; the others only to the end of the run that names it | Theirs |
| An upload | Every host's, for up to 10 minutes | The uploads |

An upload is now sought only for a spoiled segment that the judged time needs. Before, one in the run-up counted too, so the epoch *after* a loss also read ahead.

## Reading back

The same waste ran the other way. If only a host's agent is lost, its services go on sending, and their readers keep those payloads. Once the host's last summary is before the horizon, each such read names an unknown sender.
The search for one goes back 3.75 minutes, or 30 once any host has been removed. Each page of an outage would so have read 315,000 to 950,000 summaries at full size (reasoned).

| Option | Verdict |
|---|---|
| Add the silent host's last summary to the evidence | Its logs then have a head and a tail that both ask for earlier evidence. |
| **Use that summary only to say whose a sender is** (`Evidence.Lasts`) | Chosen. It gives the verdict of the whole evidence: `TestTheServicesOfASilentHostNeedNoEarlierSummaries`. |

A process that was *born* during the outage is still sought. So a recorder that plans, or seals the present, gives up once it would read both three times the usual run-up and over 100,000 summaries. A worker then does it when asked.

## What is left

An epoch in which a reader's frame is never uploaded has the whole fleet's summaries listed for the next 10 minutes, at each judging, and has no [stored plan](stored-plans.md) until then. The manifest's list would end that.
