# N: a local user who fills `/dev/shm` with names slows an agent

State: fixed

**How it showed.** Found by a review of [the notes for refused datagrams](N-flood-hides-a-service-with-no-agent.md). Another user made 500,000 links with the names of notes, and sent 20 datagrams a second. The agent had `--service-users`, and still took a core and sealed nothing for as long as that went on (25 s). No release had those notes.
**Cause.** After any datagram the agent listed the whole folder and opened every note, while its flushes waited.
**Fix.** That look stops at 65,536 entries or 2,048 notes. With `--service-users` it then reads just the usual names of those users' notes. Without, it makes a hole, as [any user can](N-any-user-can-prevent-seals.md).
**The second cause.** The agent also lists the whole folder for the notes of unrecorded processes, as it starts and whenever its last check began over 0.5 s before. A listing that takes so long causes the next. With those 500,000 links, after a pause of 1 s, it took a core and time was sealed 2 to 3 s late; more names should delay it in proportion. A bound there would let the same user hide a process, and was not built.
**Its fix.** The agent now looks for claims every 0.1 s during a listing, so that none causes another. It keeps no name that is not a note's, and a stranger's claim causes no listing. inotify was rejected: a user can overflow its queue, and so force the same listing.
Beside a million links, five checks in a row took 5.0, 2.4, 2.0, 1.6 and 2.2 s. Now the first takes 0.5 s and each later one 0.1 to 0.2 ms. That one listing, after a start or a stall, cannot be avoided.
**Test.** `TestALookForNotesIsBounded` in `internal/host/hostdir`, with `TestALookForNotesKeepsNoOtherName` and `TestAClaimThatComesAndGoesDuringALookForNotesIsSeen`
**Cost.** While the folder is so crowded, and without `--service-users`, each datagram from a service with no agent makes a hole. With that flag, a note that has no usual name is then missed.
**Checked.** Under the same links and datagrams, time is now sealed within 2 s, and the agent takes 0.6 of a core.
A tester ran two services with no agent beside a fleet, without `--service-users`. With 5,000 and 30,000 plain files in `/dev/shm`, time was sealed within 1.5 s while they called only each other. With 30,000, a call to a recorded service made a hole, as it should. With 70,000, their calls to each other made one too, which is the cost above.

**In 0.8** the detectors of services with no agent, and their tests, gave way to [the inventory](../inventory.md).
