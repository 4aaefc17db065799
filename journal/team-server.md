# One server for a team

## The problem

A trial on an outside application ended with two gaps that no engine could close. The chart gave everyone one certificate and the key to every service's memory, and the audit log called them all `client`.
And `ui` served one machine, so an investigation could be shared only by copying keys or a window. Coding agents had `--json`, in which a history of two requests was 130 lines.

There were to be four front ends: a page, an API, the command line and MCP. Each needs the same rights and the same masking, and a difference between two of them is a hole.

## What runs a question

| Option | Verdict |
|---|---|
| Put sign-in in front of `ui` | Rejected unbuilt. Its 21 questions return the engines' own structures, so each would need its own mask. Most first fetch the whole window into the server, which is 155 GB at full size. |
| Call the engines in process | Rejected. The choice of a worker, of a story's scope, and of what to fetch is in package `cli`, and was changing daily. A replay that runs out of memory would also end everyone's questions. |
| Send any command line to the server, with a list of allowed flags | Rejected. Each new flag that names a file is a hole until someone remembers the list, and printed text cannot be masked. |
| **A typed question, which becomes a command line in a child process** | Chosen. The server depends only on `--json`. A caller's text is only ever a value in `--flag=value`, or follows `--`. |

The price is a process and new connections for each question, which is what the command line pays too.
The MCP and OpenID libraries add 0.8 MB of code and data to a binary of 125 MB, and about 100 kB of allocation to each start.
Two regular expressions with counted repeats, such as `{1,300}`, at first added 430 kB and a millisecond to the start of every child process, a replay's too; they now use `+`.
A `state` near an earlier one is quick only on a worker, which keeps the process. With no workers it starts from a kept image each time.

`REPRISE_SERVER` at first simply outranked a config. Then `fault apply --config staging.yaml` would have gone to production, in a shell that had the variable. A flag now outranks the environment, and a tie is refused.

The command line with `--server` has no code for each command. A question's arguments have the names of the flags, and a flag that the question lacks is refused.

## Masking

The first plan was to blank the fields that hold bodies. Reading the engines ended that: a verdict's reason quotes the symptom, a cause's summary quotes a path, a guess quotes a statement, and `history` prints excerpts on stderr as progress.
So an answer is lines, each with Reprise's own words and at most one piece of data, and every sentence of an engine's counts as data. Masking drops the data, in one function.

The test fills every string of the engines' answers with a secret, by reflection, apart from ten named fields. A field that is added later is so tried without anyone's remembering it.

A store's verbs are in an export, and are not in a masked answer. `--json` does not have them apart from their tables and keys, and cutting the method at its first space would have been a guess.

### Searching is reading

Masking the answer is not enough if the question can be anything. `history 'card=4'` and then `'card=41'` read a number in about 80 questions, and a symptom such as `card=[0-4]` takes four for each digit.

| Option | Verdict |
|---|---|
| Audit and rate-limit searches | A note beside a leak. |
| A least length for the text | A known prefix of any length is free: `Authorization: Bearer `. |
| No searches without `bodies` | Safe, but such a reader cannot begin. It is the default. |
| **The operator lists the forms of ids, and the symptoms** | Chosen. What leaks is then stated in the settings. |

The same rule masks others' questions: someone who searched for a customer's email address has written recorded text into the investigation.
Notes are not masked. Hiding those of anyone with `bodies` would hide just the conclusions that readers come for.

## Investigations

Answers are stored as lines, and not as the engines' JSON alone, so a later release shows them unchanged. A mistake in a mask would therefore need a migration; the JSON is kept beside them for that.

Each record is one file, written by rename, with the file and its folder synced. Pebble was at hand, but a team writes a few hundred records a day, and files can be backed up and read with no tool.
Storing notes on the recorders would have survived the loss of the server's disk. It needs a new topic, with its own rights and retention, and was not built.

The first design refused to open an investigation whose pin failed. But a pin needs every cluster, and a cluster that is cut off is a likely reason to be investigating. So the record says what is wanted, and the server keeps trying.

Each history opens an investigation, and each pin costs 54 minutes of the default `pin_limit` of 72 hours, with its margins. Eighty forgotten ones would stop anyone from pinning, as alerts once did. So one person's histories of about one time share one, and an idle one is closed after 30 days.
A reader can still use the limit up on purpose. A limit of their own, as alerts have, would have raised what a recorder may be asked to keep by half.

Listing pins read one group of recorders after another, and returned nothing if one failed. So an alert's link would have failed in just the incident that cuts off a cluster. They are now read at once, and the link makes do with those that answer.
A pin's first time limit was 15 s. On three starved clusters that was too short, and a retry with the same limit might never have ended; nobody waits for it, so it is now a minute.

An alert's link cannot hold an id, since Alertmanager writes it before the server has heard anything. It names the alert and its time, and works only for an alert that has been received, so a link from another site can pin nothing new.

## Signing in

Sessions are files named by the hash of their token. A signed cookie needs no file, but cannot be ended, and overflows 4 kB with a large directory's groups.

For the command line, a redirect to a port on the laptop fails over ssh, and a device code lets a stranger send the link that someone approves. The page makes a token to paste, which ends with the sign-in that made it.

With no provider, loopback alone would have given every local user the keys' power. `ui` puts a token in its address, but that changes at each start, and addresses here must last. So the server asks the kernel whose socket is calling, as `debug` does.

The recorders' log names the person by a header, which is the server's word. A certificate for each person would be proof, but the server would then hold an authority's key.

## Agents

Trackers of Tempo and Jaeger report agents whose contexts overflow, so pages are bounded by their size as JSON, in which one byte can take six. A first try at stacks spent its whole 700 bytes on the shim's and the runtime's frames, which are now left out.
Structured content was not added beside the text, since that doubles each answer.

Many clients give up on a call after a minute, and `explain` can take longer. A question so outlives its call, and asking it again joins the one that is running.

`reprise mcp` by itself has no tool that touches the live fleet. Its model reads text that anyone who can reach a service has chosen.

## Not done

- No real model was given the tools. The test's client follows ids by patterns, so it shows that the path exists, and not that a model finds it.
- The page has the diagram of `ui`, and not its waterfalls, races, stepping or comparison of two runs.
- It has not run at full size.
