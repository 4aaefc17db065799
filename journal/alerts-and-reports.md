# Alerts, the landing page, and reports

## The problem

An alert comes minutes after its cause, and the engineer may come hours later, when the payload caches have moved on. The page began with a pull of the whole fleet, chosen by mouse. And a finding could be shared only as a window, which holds every secret.

## Where alerts go

| Option | Why not, or why |
|---|---|
| A webhook in `reprise ui` | That runs on an engineer's machine, and only after the alert. |
| In the monitor | Its one port needs no key, and a pin costs disk in every cluster. |
| **A command of its own, with a token** | Chosen. It keeps nothing: the pin's name holds the alert's name and time, so any page lists the alerts, and several receivers agree. |

Labels and annotations are not kept, since a pin's name is stored in the clear. That costs the engineer typing the id.
The pins expire, since a daily alert would otherwise fill the recorders.

## The landing page

*Find* is `history -o`, and leaves a lazy window. The story and its events' state come from that, and its traces fetch only the segments that they reach. *Find the cause* runs the code of `reprise explain` on it, and so searches with scoped reruns. Any other question first fetches the whole window, since a lazy one would say "concurrent" or "not found" falsely.
The colours of an event's past and future are such a question, so choosing an event starts that fetch. They need only the logs.
Races in a lazy window are all marked unsure. After a restart, the server no longer knows which text a kept lazy window was for, and fetches the rest.

Times are read by `araddon/dateparse` in its strict mode. Go reads an unknown zone abbreviation as UTC, so those are refused.

## What a report holds

It uses the export's allow-list, so there is one place that decides what leaves. The sentences of `explain` and of a trace's caveats quote paths and statements, so the report builds its own from event ids, and has theirs only with `--raw`.
Embedding the page itself was the other option. It needs a server for every question, and its data has every body.
The default report is therefore terse: "gets POST from outside". `--show url.path,msg` is usually enough.

## What was seen

`TestFromAnAlertToAPostMortem` goes from a real Alertmanager's alert to a confirmed cause in four clicks, on a service of one process. Its `-screenshots` flag keeps the pictures.

## The same path on three other systems

`TestThePageOnOtherSystems` takes it on three of [the held-back systems](ground-truth.md): replicas behind HAProxy with PostgreSQL, replicas behind nginx with Redis, and gRPC replication behind HAProxy.
Each takes three clicks from the alert to a confirmed cause. The test then saves the report, restarts the server, and opens the story's address again. A model looked at screenshots of each view, some in light and some in dark.

| Seen | Now |
|---|---|
| A plain log line's symptom [held its timestamp](bugs/N-symptom-held-a-timestamp.md). | It is a few words, in a field that can be edited. Part of a reply can be one too. |
| klog, syslog and an access log had no level, and a `DEBUG` line with "rpc error" was the alarm. | Those levels are read. With no alarm, the story's lines are offered. |
| A query was a stub "to outside". `BEGIN`, `COMMIT` and every answer were absent, since they do not hold the id. | The story has its requests' other messages, as `history` does. Each store and proxy has a lane. |
| The waterfall was behind a tab, for one request at a time, while half of the diagram was empty. | It is beneath the diagram. Requests that overlap share an axis, which shows the race. |
| Every *Find* said "A partial window. It lacks events of…", of what was only not fetched yet. Three striped banners stood above a complete story. | Only real gaps have a banner, and they are shaded on their lanes. The search's limits are in the side panel, unless it found nothing. |
| With traces added, a replication stream [brought in 485 events of other stories](bugs/N-story-takes-a-whole-stream.md). | They are left out. |
| The path ended at the cause. The command shown lacked `--symptom` and `--scratch`, and a report needed a second search. | The page has the proof's command, and saves the report from the search that it has made. |
| The cause was held back until both runs had been drawn. | It is shown first. |
| A story of 26 processes cannot fit in half a screen. | With over eight, the two runs have only the lanes that print, face the outside or carry the delayed message. |
| The report called PostgreSQL "outside", and listed the delays in words. | It has the same lanes, shared axes and plot. |

A proxy in front of the fleet has a lane only if it adds a header such as `X-Forwarded-For`. Otherwise the recording cannot tell it from a client.
The record has no times inside a store or a proxy, so an arrow's end on such a lane is drawn beside its recorded end.

### How long each view took

These are single runs, from the click to the view, on a machine of 32 cores that was shared. They show where the time goes, and are no benchmark.

| View, s | The three systems, at once; load average 100 to 200 | Larkspur, 240 processes at a tenth of its load |
|---|---|---|
| Landing page | 0.3, 0.3, 0.3 | 5.4 at a load of about 60; 56 at 630 |
| *Find*, to the story and its waterfall | 2.3, 2.0, 3.8 | 6.1 at a load of about 60; not within 120 at 630 |
| The story in a whole window, by replay | 1.0, 1.9, 1.7, having been searched before | 38 at a load of 400 |
| *Find the cause*, to the two runs | 77, 73, 41 | Not reached |
| Saving the report | 2.5, 2.1, 2.3 | Not reached |

Adding the traces made no difference that showed in this noise: 2.8 and 2.9 s before, and 2.2 s after, on one window.
The page used to call `explain` in its own way, with neither scoped reruns nor the run-up that the command's reruns share. On one window that took 121 s, and the command's way 72 s, but the load differed too.

At 240 processes, one double booking did not occur in its scoped rerun. The search then ran with all the traffic, and was stopped after eight minutes. Another's first scoped rerun ended in an error. The command did the same in both cases.
Both were faults of the rerun, and have been fixed. The second search then ran without the error, but had not ended after ten minutes, at low priority and a load of 250. That window's first screen took 0.5 s, and its story 17 s.

A second tour of the three systems, at a load of 220, took 4 to 5 s for each story, 55 to 101 s for each cause, and 6 to 10 s more for the two runs. Showing the cause first gains that last time.
