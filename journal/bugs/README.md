# Bugs

Each page says how a bug showed, what caused it, how it was fixed or what was tried, which test shows it, and what the fix cost.
`go test ./test/rules -rewrite-index` writes this list.

## Open

- [K18: recording holds up a service's start](K18-start-up-waits.md)
- [K18: a first listen waits 1.5 s](K18-wait-before-a-first-listen.md)
- [N: assembly that uses an approximate instruction diverges on another processor](N-approximate-instructions-diverge.md)
- [N: an agent that lies can make earlier time partial](N-false-claim-to-have-run-early.md)
- [N: an HTTP request that `drop` has lost is answered with `100 Continue`](N-lost-request-gets-100-continue.md)
- [N: with no tags, a run-up can hold an effect before its cause](N-order-through-events-before-the-run-up.md)

## Partly fixed

- [A1: a host can never leave](A1-a-host-can-never-leave.md)
- [D4: either of two hosts with one name vouches for both](D4-two-hosts-with-one-name.md)
- [K17: a process never leaves its one core](K17-never-leaves-one-core.md)
- [K21: a recorder that is restored with its memory can forget a host](K21-recorder-restored-with-its-memory.md)
- [K9: a read-only shared mapping goes stale](K9-mapped-file.md)
- [L19: open files lengthen a checkpoint's stop](L19-open-files.md)
- [N: an unrecorded machine at a departed host's address stops sealing](N-a-departed-hosts-address.md)
- [N: a service with no agent is missed after an agent restarts, or if it only listens](N-a-service-with-no-agent-is-forgotten.md)
- [N-allocator-serves-any-request: a service can have the agent allocate any file, and keep it from stopping](N-allocator-serves-any-request.md)
- [N: any local user can keep a host's time from being sealed](N-any-user-can-prevent-seals.md)
- [N-assembly-loop-holds-the-thread: a loop in assembly holds up every other goroutine](N-assembly-loop-holds-the-thread.md)
- [N: a local user who fills `/dev/shm` with names slows an agent](N-crowded-shm-slows-an-agent.md)
- [N-fault-misses-a-sender-with-no-tags: a fault that names a recorded sender spares its connections that have no tags](N-fault-misses-a-sender-with-no-tags.md)
- [N-faults-miss-an-own-epoll: faults and links spare a service that has its own epoll loop](N-faults-miss-an-own-epoll.md)
- [N: with a faulty clock, an effect is stored before its cause and not marked](N-faulty-clock-is-not-marked.md)
- [N: a local user's flood can hide a brief service that has no agent](N-flood-hides-a-service-with-no-agent.md)
- [N: a delay holds a request, and not all that comes with it](N-held-call-starts-early.md)
- [N: a root service waits 80 ms for each helper that was built for recording](N-helper-of-root-exits-slowly.md)
- [N: a search silently misses a lone WebSocket message that lies across a checkpoint](N-lone-websocket-message-is-missed.md)
- [N: `export --mask` misses a value that is apart from its name](N-mask-misses-a-value-apart-from-its-name.md)
- [N: one host can fill its cluster's recorders](N-one-host-fills-the-recorders.md)
- [N: a partial window can hold an effect before its cause](N-order-through-an-absent-host.md)
- [N: a cause that passes through an outside peer can be stored after its effect](N-order-through-an-outside-peer.md)
- [N-overflowed-tags-invert-order: after a pause, reads are stored before their writes](N-overflowed-tags-invert-order.md)
- [N: a whole pull holds 60 bytes for each message](N-pairing-holds-every-message.md)
- [N: recorded peers are listed as outside peers](N-recorded-peers-listed-as-outside.md)
- [N: a rerun ends where a restarted process opens a file that was written in place](N-rerun-ends-at-a-database-file.md)
- [N: on a starved host, a rerun can miss a short stall, and an incident goes with nothing listed](N-rerun-misses-a-short-stall.md)
- [N: a rerun is very slow, or fails, once the change reaches a process that loops in assembly](N-rerun-spins-in-assembly.md)
- [N: a cluster's roster only grows](N-roster-only-grows.md)
- [N-slow-output-file: a slow file behind stdout or stderr stops every goroutine](N-slow-output-file.md)
- [N-tags-over-16-bytes: tags can take more than 16 bytes a message](N-tags-over-16-bytes.md)
- [N: a service that cannot reach the host folder at all is missed if its whole life falls while the agent is down](N-unrecorded-while-the-agent-is-down.md)
- [S2: without tags, a delivery can be stored before its send](S2-delivery-before-send-without-tags.md)
- [S4: a new host, or a host with no agent, is silently left out](S4-host-that-never-joined.md)

## Fixed

- [A2: a host that reboots while cut off runs its services unrecorded](A2-reboot-while-cut-off.md)
- [A3: a cluster that restarted ahead keeps the fleet broken for hours](A3-cluster-ahead-never-recovers.md)
- [A4: an agent gives up a chunk that a stopped recorder holds](A4-chunk-given-up-too-soon.md)
- [A5: recorders keep expired data alive for each other](A5-retention-livelock.md)
- [A6: one malformed pin stops every sweep and pin](A6-malformed-pin.md)
- [D1: with a full host folder, the agent can never start again](D1-full-host-folder.md)
- [D10: an old outage makes every reader load all summaries since](D10-old-outage-reads-everything.md)
- [D11: a host that is back at once seals the time of its lost events](D11-restarted-host-seals-lost-events.md)
- [D12: two builds of one size are stored as one](D12-two-builds-stored-as-one.md)
- [D13: a cluster that is rebuilt beside its archive never seals](D13-rebuilt-cluster-never-seals.md)
- [D14: the log of a service with no boot id, or another, is deleted unread](D14-strange-boot-id.md)
- [D15: one wrong address spoils every window](D15-one-wrong-address.md)
- [D16: a lost spool's hole is put too early when stamps are ahead](D16-lost-spool-seals-lost-events.md)
- [D2: a client whose config lacks a cluster seals without it](D2-stale-client-config.md)
- [D3, K19: recorders that all come back empty seal without the hosts that have yet to rejoin](D3-K19-emptied-recorders-seal-without-hosts.md)
- [D5: a new cluster expires older pins](D5-new-cluster-expires-pins.md)
- [D6: retention deletes a pinned window's checkpoints](D6-pin-misses-late-checkpoint.md)
- [D7: a recorder on another cluster's disk spoils every window](D7-another-clusters-disk.md)
- [D8: one recorder's clock jump stops sealing for a day](D8-one-recorders-clock-stops-sealing.md)
- [D9: a wrong fleet.key, for seconds, blocks the spool for good](D9-wrong-fleet-key.md)
- [F1: a rerun corrupts an appended file](F1-appended-file.md)
- [F10: another host's sidecar answers](F10-another-hosts-sidecar.md)
- [F11: random numbers go to other callers in a rerun](F11-random-numbers.md)
- [F12: a restarted process reads the live run's files](F12-restart-reads-live-files.md)
- [F13: a late HTTP message meets the wrong timeouts](F13-late-http-timeouts.md)
- [F14: a rerun erases an outside server's outage](F14-outage-vanishes.md)
- [F15: an empty field in a fault file kills a whole cluster](F15-empty-field.md)
- [F16: a confirmed fault is not in force](F16-confirmed-not-in-force.md)
- [F17: a rerun fails the first write after a close](F17-write-after-close.md)
- [F2: a cured crash still restarts](F2-cured-crash-restarts.md)
- [F3: a rerun connects to a dead process](F3-connects-to-the-dead.md)
- [F4: a message arrives before it is published](F4-effect-before-cause.md)
- [F5: a rerun grants a lock that is held](F5-lock-granted-twice.md)
- [F6: a rerun kills an idle process early](F6-idle-killed-early.md)
- [F7: a fault outlives `fault clear` and its own end](F7-fault-outlives-clear.md)
- [F8: the second run of a duplicated HTTP handler never ends](F8-duplicate-runs-for-ever.md)
- [F9: a delay of 100 ms becomes 1.5 s](F9-delay-multiplies.md)
- [G1: syscall.Exec with a signal pending dies of SIGSEGV](G1-exec-with-pending-signal.md)
- [G10: the shim takes the numbers of closed standard descriptors](G10-closed-standard-descriptors.md)
- [G11: a checkptr build dies at start](G11-checkptr-build.md)
- [G12: a nosplit function that makes a system call does not link](G12-nosplit.md)
- [G13: read-only memory can be written](G13-read-only-memory.md)
- [G2: closing with input unread gives a clean end](G2-unread-upload-seems-accepted.md)
- [G3: a listener's options do not apply to recorded clients](G3-listener-options-are-lost.md)
- [G4: the kernel takes a datagram's tag for payload](G4-datagram-tag-shows-through.md)
- [G5: control messages are lost or mangled](G5-control-messages-are-mishandled.md)
- [G6: a write that the kernel refuses seems to succeed](G6-failed-socket-write-seems-to-succeed.md)
- [G7: signals end the process wrongly](G7-signals-end-wrongly.md)
- [G8: a bad pointer in a system call kills the process, and its window diverges](G8-bad-pointers.md)
- [G9: a freed arena diverges](G9-freed-arena.md)
- [K1: behind a firewall, each connection waits 3 s](K1-firewall-cuts-services-off.md)
- [K10: a failed write to stdout seems to succeed](K10-failed-output.md)
- [K11: a recursion through a function value is never preempted](K11-indirect-recursion.md)
- [K12: `export --mask` leaks values from a buffered log](K12-mask-leaks-from-buffered-logs.md)
- [K13: a rerun silently holds the next request on a connection](K13-request-cannot-overtake.md)
- [K14: each os/exec stops a large service for 20 ms](K14-exec-stalls.md)
- [K15: `fault list` forgets a fault that is in force](K15-fault-list-forgets.md)
- [K16: signal.Ignore is not inherited, a bad pointer kills, and sendfile fails](K16-small-differences.md)
- [K2: one goroutine's setfsuid holds for all](K2-locked-thread.md)
- [K20: a host that was behind, and restarts before it reconnects, leaves a partial window out of order](K20-restart-before-the-clock-is-confirmed.md)
- [K21: with no readable /proc/locks, windows are sealed without a process](K21-no-proc-locks.md)
- [K22: changing two recorders can lose a pin or a roster](K22-two-recorders-changed-at-once.md)
- [K23: retention does not wait for the archive, and damage there is not repaired](K23-retention-and-the-archive.md)
- [K24: one host can plant a false chunk, or forge a summary in the archive](K24-false-chunks-and-summaries.md)
- [K25: Delve reads a window's binary outside the sandbox](K25-delve-outside-the-sandbox.md)
- [K26: pull holds every summary of its span in memory](K26-pull-holds-every-summary.md)
- [K27: a recorder panics in etcd or its index](K27-etcd-panics.md)
- [K3: a service that may not use the host folder is left out of sealed windows](K3-service-without-rights.md)
- [K4: a service that started before its agent is forgotten once the host folder is deleted](K4-late-agent-then-deleted-folder.md)
- [K5: a datagram between machines is stored before its sending](K5-datagram-stored-before-its-send.md)
- [K6: a hang-up carries no cause](K6-hang-up-carries-no-cause.md)
- [K7: an exit drops bytes that were said to be written](K7-exit-drops-written-bytes.md)
- [K8: a connection that is given to a child is corrupted](K8-child-gets-a-corrupted-connection.md)
- [L1: recorded clients hang after `listener.File()`](L1-listener-file-hangs-recorded-clients.md)
- [L10: a graceful restart resets queued connections and corrupts datagrams](L10-restart-resets-and-corrupts.md)
- [L11: a refused datagram seems to be sent](L11-datagrams-vanish-after-peer-restarts.md)
- [L12: signal.Notify and signal.Ignore do not reach the kernel](L12-signal-settings.md)
- [L13: mlockall takes 10 GB](L13-mlockall.md)
- [L14: a checkpoint holds ports and locks that the service has closed](L14-checkpoint-holds-descriptors.md)
- [L15: children with Pdeathsig are killed when an overload ends](L15-gathering-kills-children.md)
- [L16: a hardened unit dies at start](L16-hardened-service-dies.md)
- [L17: a service that executes itself again leaves the record silently](L17-reexec.md)
- [L18: the heap grows to several times GOMEMLIMIT](L18-heap-outruns-limit.md)
- [L2: a socket in blocking mode stops every goroutine](L2-blocking-socket.md)
- [L3: file reads and writes are cut at 1 MB](L3-long-file-calls.md)
- [L4: closed connections stay open](L4-closed-connections-stay-open.md)
- [L5: a slow file stops every goroutine](L5-slow-file.md)
- [L6: a call that gets no worker stops every goroutine](L6-blocking-calls.md)
- [L7: O_DIRECT fails](L7-direct-io.md)
- [L8: a service's own mappings crash it or are overwritten](L8-own-mappings.md)
- [L9: a service with its own epoll misses requests](L9-own-epoll-misses-requests.md)
- [N: events that were shipped under an old promise make a verdict depend on the horizon](N-a-backlog-makes-a-verdict-depend-on-the-horizon.md)
- [N: a cut-off cluster that restarts 100 s ahead delays sealing by 108 s](N-a-believed-lead-delays-sealing.md)
- [N: a call that was never recorded is not taken for a possible cause](N-a-call-that-is-never-recorded.md)
- [N: a host that poses as its own clone breaks all earlier time](N-a-false-clone-breaks-all-time.md)
- [N: a roster's horizon that only another cluster knows makes a false seal](N-a-foreign-horizon-drops-hosts.md)
- [N: `reprise_copies` counts a recorder that has stopped copying](N-a-full-recorder-counts-as-a-copy.md)
- [N: a host that returns from a farewell is fenced as it joins](N-a-host-is-fenced-as-it-returns.md)
- [N: a long seed of the simulation does not repeat exactly](N-a-long-seed-does-not-repeat.md)
- [N: a recorder whose config has lost its archive takes archived windows away](N-a-lost-archive-setting-drops-hosts.md)
- [N: a service whose start notice was lost is left out, though it says that it runs](N-a-lost-start-notice.md)
- [N: a notice kills a service that may not use the network](N-a-notice-kills-a-sandboxed-service.md)
- [N: a service that starts on a departed machine takes back the time before it](N-a-notice-takes-back-earlier-time.md)
- [N: a paused process moves its machine's events up to 5 s later](N-a-pause-raises-the-whole-machine.md)
- [N: a notice that the recorders refuse shuts the relay](N-a-refused-notice-shuts-the-relay.md)
- [N: a late read from a host that has left makes sealed time partial for some windows](N-a-replaced-host-takes-back-a-seal.md)
- [N: a dead host is never removed if its last report bore a time far ahead](N-a-report-from-the-future-keeps-its-host.md)
- [N: a host whose agent runs but cannot ship is removed as silent](N-a-reporting-host-is-removed.md)
- [N: time after a tag from the future is sealed in some listings, and broken in others](N-a-seal-depends-on-a-far-tags-horizon.md)
- [N: a service with no agent runs on for 0.5 s after its exit](N-a-service-with-no-agent-outlives-its-exit.md)
- [N: under `--service-users`, a stranger can make a hole as a service with no agent](N-a-stranger-poses-as-a-service-with-no-agent.md)
- [N: a service with no agent hides that an agent's host folder was deleted](N-a-stray-hides-a-deleted-folder.md)
- [N: an effect through an outside client is stored before a read that a tag lifted](N-a-tags-lift-is-taken-for-a-pause.md)
- [N: `--host-dir /tmp` takes every other user's right to write there](N-agent-locks-others-out-of-tmp.md)
- [N: the Kubernetes agent cannot start, and misses tainted nodes](N-agent-manifest-cannot-start.md)
- [N: a service can use up the inotify watches of the agent's user](N-allocator-uses-up-watches.md)
- [N: a port that a service with no agent once used makes a hole in another fleet](N-an-old-claim-makes-a-false-hole.md)
- [N: a pin from a time of long epochs stops `keep_size`](N-an-old-pin-stops-keep-size.md)
- [N: an old start notice voids stored seals](N-an-old-start-notice.md)
- [N: the archive's mark leaps over a backlog, and retention deletes time that was never copied](N-archive-mark-leaps-over-a-backlog.md)
- [N: the archive skips a backlog that is dated before its mark](N-archive-skips-a-backlog.md)
- [N: sealed time turns open for ever after an agent is killed between its spool and its bookmark](N-backlog-dated-before-the-horizon.md)
- [N-batch-moves-one-datagram: sendmmsg and recvmmsg move only their first datagram](N-batch-moves-one-datagram.md)
- [N-blocked-goroutines: 300,000 blocked goroutines cost 21.7 ms a round trip](N-blocked-goroutines.md)
- [N-blocking-read-fails: a socket that was made to block gives `EAGAIN`](N-blocking-read-fails.md)
- [N-blocking-read-has-no-sender: a blocking read of a socket is concurrent with its write, and is not searched](N-blocking-read-has-no-sender.md)
- [N-body-listed-before-its-text-was-sent: find lists a body's delivery before the part that sent its text](N-body-listed-before-its-text-was-sent.md)
- [N-bytes-of-no-message: text that net/http reads or writes outside a message is missed silently](N-bytes-of-no-message.md)
- [N: `check` calls a sound window damaged after a send on a closed socket](N-check-pairs-a-send-on-a-closed-socket.md)
- [N-checkpoint-exceeds-cgroup: a checkpoint's copy gets the service killed for memory](N-checkpoint-exceeds-cgroup.md)
- [N-children-leak-threads: each child that is started during a slow call leaves a thread for ever](N-children-leak-threads.md)
- [A host that left cleanly makes a hole, or voids seals, when it returns](N-clean-return-costs-sealed-time.md)
- [N: a client can fill the audit log, which never expires](N-client-fills-the-audit-log.md)
- [N: a client can pin all time, and so stop retention](N-client-pins-all-time.md)
- [N: taking a cluster out of the config stops every reader for good](N-cluster-taken-out.md)
- [N: `hosts add` fails just after one recorder is killed](N-commands-fail-during-an-election.md)
- [N-compressed-body-limits: compressed bodies exhaust a search, or are missed silently](N-compressed-body-limits.md)
- [N-connections-taken-for-a-queue: a burst of new connections makes a hole after one second](N-connections-taken-for-a-queue.md)
- [N: an expired chunk that is copied from a peer is kept for another `keep_for`](N-copied-chunk-passes-for-new.md)
- [N: -cover -coverpkg=all does not build](N-cover-all-does-not-build.md)
- [N-cpuprofile-replies-meet-checkpoints: `TestExact/cpuprofile` failed by chance](N-cpuprofile-replies-meet-checkpoints.md)
- [N-crash-during-slow-output: a panic, an exit or a println during slow output makes a hole](N-crash-during-slow-output.md)
- [N: TestRerunCarriesOn/crowd could fail by chance on a busy machine](N-crowd-test-had-few-rounds.md)
- [N: a cured crash still resets a connection that it had not accepted](N-cured-crash-still-resets-a-backlog.md)
- [N: with a damaged cache, a player shows another message's payload](N-damaged-inputs-are-half-used.md)
- [N: a flipped bit in an agent's `peers` file keeps its host from ever joining](N-damaged-peers-file-prevents-joining.md)
- [N: the test of a damaged spool did not make sure that anything was lost](N-damaged-spool-test-hopes-for-a-loss.md)
- [N: another user can lock a node's data folder, and read audit entries there](N-data-folder-open-to-other-users.md)
- [N-data-from-before-an-upgrade: pull writes a window of 0.1's data that no version can read](N-data-from-before-an-upgrade.md)
- [N-database-on-tmpfs-is-unrecorded: bbolt on tmpfs is one long hole in a container](N-database-on-tmpfs-is-unrecorded.md)
- [N: the test of a rerun's database ended its window too soon](N-database-rerun-test-ends-too-soon.md)
- [N-deadlock-in-pull: a deadlock inside iter.Pull hangs, where stock Go dies](N-deadlock-in-pull.md)
- [N: the hole of a process that dies in it ends before its lost stamps](N-death-in-a-hole-ends-it-early.md)
- [N: behind a firewall, `diff` calls every request of a rerun new](N-diff-behind-a-firewall.md)
- [N-discarded-packet-keeps-its-tag: a packet that a read with no room discards is replayed as the next one](N-discarded-packet-keeps-its-tag.md)
- [N: disorder from a far tag is missed if its host restarts or leaves](N-disorder-outlasts-its-hosts-last-report.md)
- [N: `doctor --host` passes with another fleet's `hash.key`](N-doctor-overlooks-the-hash-key.md)
- [N-dup2-onto-the-shims-descriptor: `dup2` onto some numbers from 232 fails](N-dup2-onto-the-shims-descriptor.md)
- [N: an effect of a system call is stored before it, if its process was stopped in that call](N-effect-of-a-stopped-call.md)
- [N: sealed time is called broken while a fenced cluster cannot be read](N-emptied-disks-take-back-a-partial-window.md)
- [N: strangers who send equal bytes were paired](N-equal-contents-are-no-proof.md)
- [N: a host leaves though an unrecorded service has just left a note](N-erased-note-lets-a-host-leave.md)
- [N: an `error` fault still runs a two-way stream's handler](N-error-runs-stream-handler.md)
- [N: a window's names and labels can write to an operator's terminal](N-escapes-in-a-windows-labels.md)
- [N: a host or a service can write to an operator's terminal](N-escapes-in-status.md)
- [N: the embedded etcd still dials a recorder whose certificate is revoked](N-etcd-dials-a-revoked-recorder.md)
- [N: every recorded process draws the same random numbers](N-every-process-draws-the-same-numbers.md)
- [N: `export --from` omits the later parts of a body that began earlier](N-export-omits-a-body-begun-earlier.md)
- [N: a recorder panics when a sync fails](N-failed-sync-panics.md)
- [N-false-holes-from-mapped-files: a mapped copy is given up though nobody else changed its file](N-false-holes-from-mapped-files.md)
- [A farewell is counted twice, or not at all](N-farewell-counted-twice-or-never.md)
- [N: a recorded binary crashes at start under a low limit on open files](N-few-descriptors.md)
- [N: a recorder panics when it meets a limit on file size](N-file-size-limit-crashes-a-recorder.md)
- [N-first-exchange-on-a-unix-stream: the first request and reply on a Unix stream have no tags](N-first-exchange-on-a-unix-stream.md)
- [N: the test of a first image's killed writer fails on a busy machine](N-first-image-test-times-the-machine.md)
- [N: a node with another fleet's certificate starts, and waits for ever](N-foreign-certificate-starts.md)
- [N: a service that restarts through a child leaves the record silently](N-graceful-restart.md)
- [N: SIGHUP leaves an unfinished rerun's folder](N-hang-up-leaves-a-reruns-folder.md)
- [N: a fault that spares nothing is refused, and a refused crash still kills](N-harmless-fault-is-refused.md)
- [N: a request that a rerun delays gets another order of its maps](N-held-request-gets-another-map-order.md)
- [N: `Shutdown` and `IdleTimeout` wait for a request that has not come](N-held-request-keeps-its-server-open.md)
- [N: a delayed HTTP/2 upload silently delays the other uploads on its connection](N-held-upload-fills-the-window.md)
- [N: a stranger's start notice takes seconds of a recorder's time](N-huge-key-in-a-start-notice.md)
- [N: an injector's certificate can make `fault clear` do nothing](N-injector-blocks-clear.md)
- [N-ipv6-packet-passes-for-loopback: another machine can pass for a peer on this one](N-ipv6-packet-passes-for-loopback.md)
- [N-kill-during-slow-output: a kill while output is blocked on its file can make a hole](N-kill-during-slow-output.md)
- [N: a host that dies just after reporting a loss leaves time open for ever](N-last-loss-stays-open.md)
- [N: a gRPC request that is delayed past its deadline is handled only by chance](N-late-grpc-request-skips-its-handler.md)
- [Late logs of a removed or replaced host leave its seals standing](N-late-logs-leave-seals-standing.md)
- [N-lease-fails-a-readers-open: a process that reads a mapped file on tmpfs gets `EWOULDBLOCK`](N-lease-fails-a-readers-open.md)
- [N-light-load-makes-a-hole: a service at a tenth of a core takes all cores](N-light-load-makes-a-hole.md)
- [N-limit-loses-the-first-image: a service with a memory limit is never recorded](N-limit-loses-the-first-image.md)
- [N: any local user can hang an agent with one datagram](N-lingering-socket-stops-an-agent.md)
- [N: a link in a window's cache has a file written outside it](N-link-in-a-windows-cache.md)
- [N-long-packet-is-split: a packet of over 1 MiB on a Unix socket is split or truncated](N-long-packet-is-split.md)
- [N-lost-tag-test-let-it-be-repeated: `TestAReadWhoseTagIsLostSaysSo` failed by chance](N-lost-tag-test-let-it-be-repeated.md)
- [N: a lost HTTP request whose body is still coming outlasts its `drop`](N-lost-upload-outlasts-its-drop.md)
- [N-main-goroutine-leaves-first-thread: a locked main goroutine's changes are not the first thread's](N-main-goroutine-leaves-first-thread.md)
- [N-mapped-copy-follows-wrongly: three calls leave a copied or shared mapping wrong](N-mapped-copy-follows-wrongly.md)
- [N-mapped-copy-is-not-a-file: the copy of a mapped file differs from a mapping](N-mapped-copy-is-not-a-file.md)
- [N-mapped-copy-misses-a-concurrent-write: a mapped copy lacks one of two writes at a descriptor's offset](N-mapped-copy-misses-a-concurrent-write.md)
- [N: `export --mask` lets out a value from a line that looks like a log record](N-mask-ends-at-a-quoted-log-line.md)
- [N: `export --mask` shows the later lines of a value that has quotes inside it](N-mask-ends-at-an-inner-quote.md)
- [N: `export --mask` shows the rest of a value on a socket after a checkpoint](N-mask-forgets-a-socket-at-a-checkpoint.md)
- [N: `export --mask` withholds all output after one ordinary line](N-mask-hides-all-later-output.md)
- [N: `export --mask` misses camel case, and some values of several lines](N-mask-misses-longer-names.md)
- [N: `export --mask` misses printed bytes, and names that are spelt as words](N-mask-misses-printed-bytes.md)
- [N: `export --mask` shows a value on a line before its name, and gzip after a path](N-mask-shows-a-value-before-its-name.md)
- [N-metadata-with-no-message: gRPC metadata is missed, or listed at a later reply](N-metadata-with-no-message.md)
- [N: a misspelt `from` matches nothing, silently](N-misspelt-sender.md)
- [N: nodes of 0.4 could read no summary of a new agent](N-new-summaries-stop-earlier-nodes.md)
- [N: one host's certificate can stop its cluster's roster for good](N-one-certificate-fills-the-roster.md)
- [N: one client can end pinning for good](N-one-client-ends-pinning.md)
- [N: one cluster's wrong wall clocks became the whole fleet's time](N-one-clusters-clocks-set-the-time.md)
- [N: one host can stop retention, by naming a chunk that does not exist](N-one-host-stops-retention.md)
- [N-one-slow-open-slows-a-rerun: one slow creation of a file makes every open in a rerun as slow](N-one-slow-open-slows-a-rerun.md)
- [N-outgrows-without-cause: a process that keeps up makes a hole on a busy machine](N-outgrows-without-cause.md)
- [N-over-65535-sockets: a process with over 65,535 sockets](N-over-65535-sockets.md)
- [N-package-declares-int32: a package that declares its own int32 does not build](N-package-declares-int32.md)
- [N: one host can make a cluster's summaries unreadable](N-padded-labels.md)
- [N: the page lists a history with no mark on events whose order is uncertain](N-page-list-lacks-the-mark.md)
- [N: the page's test hoped for its race](N-page-test-hoped-for-its-race.md)
- [N: a heartbeat is linked to a later one, and a partial read is not ordered](N-pairing-against-a-model.md)
- [Seed 402144: a partial window did not say that it lacked a host of a fenced cluster](N-partial-window-hides-a-new-host.md)
- [N: a confirmed pin vanishes if it was made while an earlier pin of its name could not be seen](N-pins-change-while-others-cannot-be-seen.md)
- [N: a client can pin the limit once with each recorder](N-pins-race-past-the-limit.md)
- [N: a setuid or setcap service that reaches the host folder by another path is left out](N-privileged-binary-by-another-path.md)
- [N-ps-leaves-out-host-dir: `ps --json` leaves out a field for some nodes](N-ps-leaves-out-host-dir.md)
- [N: `pull` is refused when every recorder's disk is full](N-pull-refused-on-full-disks.md)
- [Pull and check took a window's closure from the seal](N-pull-trusted-the-seal.md)
- [N: `races` does not say that it leaves out two requests on one connection](N-races-is-silent-about-one-connection.md)
- [N: `races` calls a pair a race where the first may have caused the second](N-races-says-more-than-it-knows.md)
- [N: `races` calls every race unsure, though one clock rules out a cause](N-races-unsure-on-one-machine.md)
- [N: with tags, on one machine, a run-up holds an effect before its cause](N-raise-dropped-in-a-run-up.md)
- [N-range-misses-a-later-part: `find --from` misses text whose body began before the range](N-range-misses-a-later-part.md)
- [N-raw-read-fails-with-input-waiting: a direct read gets EAGAIN from a socket that has input](N-raw-read-fails-with-input-waiting.md)
- [N: a read from a hole that ended before the horizon took back a seal](N-read-from-a-hole-before-the-horizon.md)
- [N-read-names-the-wrong-write: a read takes another write's tag](N-read-names-the-wrong-write.md)
- [N-read-passes-a-short-write: a read takes more bytes than its write had](N-read-passes-a-short-write.md)
- [N-record-gives-up-on-its-own-work: `reprise record` discards a recording that takes it over a minute to finish](N-record-gives-up-on-its-own-work.md)
- [N: a recorder hangs after a failed sync, and neither serves nor exits](N-recorder-hangs-after-a-failed-sync.md)
- [N: a host whose service runs is removed between two of its notices](N-removal-between-two-notices.md)
- [N: `hosts remove` can be dated before a dead host's last stamps](N-removal-precedes-a-hosts-last-stamps.md)
- [N: a replay ignores a memory limit of cgroup v1](N-replay-ignores-cgroup-v1.md)
- [N-reply-to-a-duplicate-has-no-tag: the reply to a duplicated datagram had no tag](N-reply-to-a-duplicate-has-no-tag.md)
- [N: a rerun lists names as assumed that no change can have touched](N-rerun-assumes-unrelated-names.md)
- [N: in a rerun, every bind succeeds](N-rerun-binds-a-taken-address.md)
- [N-rerun-cuts-a-call-short: a rerun hangs a stream after a short call, and assumes nothing](N-rerun-cuts-a-call-short.md)
- [N: in a rerun, a new file is from 1970 and has the mode 0644](N-rerun-dates-new-files-1970.md)
- [N: a request that the change did not touch gets other random numbers, and nothing says so](N-rerun-deals-other-numbers.md)
- [N-rerun-delays-a-close: a rerun of the stand-in delays a close that the link did not](N-rerun-delays-a-close.md)
- [N: in a rerun, a dial reaches a listener that has only the other family of addresses](N-rerun-dials-across-families.md)
- [N: a rerun serves a pooled, untagged client's requests twice, or never](N-rerun-doubles-pooled-untagged-requests.md)
- [N: a rerun ends at a restart, for want of a file whose bytes it knows](N-rerun-ends-at-a-file-it-had-read.md)
- [N: a rerun that ends just before a checkpoint fails a read of a file that the recording has](N-rerun-ends-inside-a-read-of-a-file.md)
- [N: in a rerun, a read of a pipe that was blocked at the change fails](N-rerun-fails-a-blocked-read.md)
- [N-rerun-fails-a-chmod: in a rerun, `os.Chmod` and `os.Chown` fail on a file that it made](N-rerun-fails-a-chmod.md)
- [N-rerun-fails-getpid: in a rerun, a process's id is -38](N-rerun-fails-getpid.md)
- [N: after a rerun's change, net.FileListener, os.Pipe and socketpair fail](N-rerun-fails-new-copies-and-pairs.md)
- [N-rerun-fails-where-tags-end: no rerun is possible after a connection has lost its tags](N-rerun-fails-where-tags-end.md)
- [N: in a rerun, a link leads to a name that is yet to be made](N-rerun-finds-a-name-too-soon.md)
- [N: a rerun goes by a tag that the window has corrected](N-rerun-goes-by-a-wrong-tag.md)
- [N: an outside client can overrun HTTP/2's flow control in a rerun, and that is not listed](N-rerun-ignores-flow-control.md)
- [N: a rerun carries bytes that Linux would refuse, and lists nothing](N-rerun-ignores-limits-of-sockets.md)
- [N: a rerun removes a folder that is not empty, and takes any two new files for one](N-rerun-ignores-the-rules-of-folders.md)
- [N: a rerun does not find the folder of a file that it has just made](N-rerun-lacks-a-new-files-folder.md)
- [N: a rerun lists the live run's files in a folder](N-rerun-lists-live-folders.md)
- [N: a rerun loses refusals, and gives datagrams to the wrong socket of a port](N-rerun-misplaces-datagrams.md)
- [N-rerun-misses-a-close-before-the-checkpoint: in a rerun, writes never fail on a connection that was closed before the checkpoint](N-rerun-misses-a-close-before-the-checkpoint.md)
- [N: a rerun misses the pause of a process to which nothing is sent](N-rerun-misses-a-pause.md)
- [N: a rerun never preempts a goroutine that keeps making calls](N-rerun-never-preempts-a-goroutine-that-makes-calls.md)
- [N: a rerun takes a connection's second descriptor for another connection](N-rerun-of-a-copied-descriptor.md)
- [N: a rerun of a rerun gives two callers the same random numbers, or the same port](N-rerun-of-a-rerun-repeats-itself.md)
- [N: on a connection with no tags, a rerun reads a request before it is sent, and lists nothing](N-rerun-of-an-untagged-connection.md)
- [N-rerun-overruns-flow-control: a rerun resets a gRPC stream from an outside client](N-rerun-overruns-flow-control.md)
- [N-rerun-panics-at-an-accept: `rerun` panics if a process accepts on a connection](N-rerun-panics-at-an-accept.md)
- [N: a rerun fails if bytes that were in flight at a checkpoint are peeked at](N-rerun-peeks-at-bytes-in-flight.md)
- [N: a rerun reads what only the live run wrote](N-rerun-reads-a-later-file.md)
- [N-rerun-refusal-of-a-datagram-is-silent: a rerun says that a server refused, where it was silent](N-rerun-refusal-of-a-datagram-is-silent.md)
- [N: in a rerun, a datagram to a process that has ended is lost without an error](N-rerun-refuses-no-datagram.md)
- [N: a rerun reads again what a pipe gave before the change](N-rerun-repeats-a-pipes-bytes.md)
- [N-rerun-repeats-peeked-bytes: a rerun delivers twice what was peeked at, and hides truncation](N-rerun-repeats-peeked-bytes.md)
- [N: a rerun takes a minute, or fails, where a process's log ends in assembly](N-rerun-runs-on-in-assembly.md)
- [N: in a rerun, a gRPC server can drop an outside client for too many pings](N-rerun-sends-pings-before-their-cause.md)
- [N: a rerun serves each request twice if its connection had no tags](N-rerun-serves-untagged-requests-twice.md)
- [N: a rerun still shows some names that only the live run made, and lists nothing](N-rerun-shows-live-names-silently.md)
- [N: in a rerun of the stand-in, a new connection across clusters takes a round trip that it did not take live](N-rerun-slows-handshakes.md)
- [N: in a rerun, an outside client that pipelines HTTP/1 requests stops for good](N-rerun-stops-a-pipelining-client.md)
- [N-rerun-stops-at-late-tags: a rerun stops a connection whose tags began late](N-rerun-stops-at-late-tags.md)
- [N: clock_gettime does not follow simulated time in a rerun](N-rerun-stops-the-kernels-clock.md)
- [N: a rerun swaps two messages that the change did not touch, and does not say so](N-rerun-swaps-messages-silently.md)
- [N: a rerun takes an idle process for a paused one](N-rerun-takes-an-idle-process-for-paused.md)
- [N: timers run ahead in a rerun, and jobs go to other workers](N-rerun-timers-drift.md)
- [N: a rerun wakes a process whose pause began in the window's last second](N-rerun-wakes-a-late-pause.md)
- [N: a rerun loses or repeats bytes whose tags were lost around a checkpoint](N-rerun-with-lost-tags-at-a-checkpoint.md)
- [N: a `reset` fault drops datagrams](N-reset-drops-datagrams.md)
- [N: an event that is restamped past a cut can be in neither of two adjacent windows](N-restamped-event-in-no-window.md)
- [N: two pulls of one span, or a window and its parts, could hold different events](N-restamping-differs-between-pulls.md)
- [N: restamping puts an effect before its cause in a run-up](N-restamping-inverts-a-run-up.md)
- [N: recorders that are all restored from a backup hide the archive](N-restored-recorders-hide-the-archive.md)
- [Seed 1070219: a run-up held an effect that was stamped before its cause](N-run-up-before-the-horizon.md)
- [N: `hosts remove` drops a host whose agent is running](N-running-host-is-removed.md)
- [N: a recorder with an old config seals time without a new cluster](N-seal-without-a-cluster.md)
- [N: a search silently misses compressed gRPC that net/http carries, and masked WebSocket frames](N-search-misses-framed-messages.md)
- [N: a second delay is not made if its message comes on a new connection](N-second-delay-on-a-new-connection.md)
- [N: a seed of the simulation depended on the real date](N-seeds-depend-on-the-date.md)
- [N: while a host is only fenced, other hosts' time is called broken](N-sender-on-a-fenced-host-is-called-lost.md)
- [N: a recorded service that closes every descriptor hangs](N-service-closes-the-shims-descriptors.md)
- [N: a service on a machine that was replaced under its name is left out](N-service-on-a-replaced-machine.md)
- [N: on a shared port, an outside peer's message is shown as a recorded process's](N-sharer-takes-anothers-tags.md)
- [N-shim-answers-for-a-stream: recording hangs a service's stream, or loses its bytes](N-shim-answers-for-a-stream.md)
- [N-short-tag-reflected: a short tag is valid in both directions](N-short-tag-reflected.md)
- [N-short-tags-can-be-guessed: a local user can guess at a distant peer's tags](N-short-tags-can-be-guessed.md)
- [N: lowering `checkpoint_every` turns sealed time broken, and retention deletes a pin's run-up](N-shorter-epochs-break-sealed-time.md)
- [N-signals-for-one-thread: SIGPIPE from a blocking write, and a tgkill of a locked goroutine, are lost](N-signals-for-one-thread.md)
- [N-slow-output-makes-holes: a kill during slow output always makes a hole, or under an older agent none](N-slow-output-makes-holes.md)
- [N-slow-output-out-of-order: lines that waited for a slow file are recorded in another order than the file's](N-slow-output-out-of-order.md)
- [N-small-window-makes-a-hole: bulk writes to a small window make a hole](N-small-window-makes-a-hole.md)
- [N: a cluster that restarts with its clocks ahead takes back earlier seals](N-split-takes-back-a-seal.md)
- [N: faults cannot be cleared while the recorders' disks stall](N-stalled-disk-keeps-faults-in-force.md)
- [N-standby-is-another-thread: signals are lost while a standby runs Go](N-standby-is-another-thread.md)
- [N: a start notice holds up a service for 5 s for each recorder](N-start-notice-holds-up-a-service.md)
- [N: a local user can have time sealed without an unrecorded process](N-stranger-hides-an-unrecorded-process.md)
- [N: a stranger at the recorders' addresses makes a starting agent exit](N-stranger-stops-a-starting-agent.md)
- [N: a host can store chunks that never expire, and fill a recorder's index](N-summary-dated-far-ahead.md)
- [N-tag-test-one-write-short: `TestTagsOverLoopbackAreShort` could fail by chance](N-tag-test-one-write-short.md)
- [N-tags-dropped-within-a-machine: a read names a write that was refused](N-tags-dropped-within-a-machine.md)
- [N-tampering-tests-start-too-early: TestDifferenceOnlyInMemoryIsCaught fails now and then](N-tampering-tests-start-too-early.md)
- [N: a test expected a claim to end with its process's exit](N-test-expected-a-claim-to-end-at-once.md)
- [N: a test's new host folder could inherit the claim of another test's process](N-test-inherits-a-claim.md)
- [N-test-took-a-stamp-for-a-print: "printed less in replay" on a busy machine](N-test-took-a-stamp-for-a-print.md)
- [N: three more tests failed by chance](N-tests-that-failed-by-chance.md)
- [N-thread-self-after-outgrowing: a file of /proc/thread-self cannot be read once a process returns to one core](N-thread-self-after-outgrowing.md)
- [N: `--to 0001-01-01T00:00:00Z` is taken for no limit](N-to-in-year-one-is-no-limit.md)
- [N-unix-packet-read-before-its-write: a packet on a Unix socket is stored as read before it is written](N-unix-packet-read-before-its-write.md)
- [N-unix-packets-taken-for-outside: recorded processes on a Unix packet socket take each other for outside peers](N-unix-packets-taken-for-outside.md)
- [Seed 400811: a pull refused time that had been shown as sealed](N-unknown-sender-takes-back-a-seal.md)
- [N: the hole of an unreadable ring ends before the stamps that were in it](N-unreadable-rings-hole-ends-early.md)
- [N: `TestWithNoAgentProgramsWork/wal` fails when its folder is on tmpfs](N-wal-test-fails-on-tmpfs.md)
- [N: an outside client's WebSocket frames swell a search](N-websocket-frames-swell-a-search.md)
- [N: after the whole fleet was down for hours, `windows` takes minutes](N-windows-hangs-after-a-long-outage.md)
- [P1: sealed time is shown as open while the first cluster is away](P1-sealed-time-shown-as-open.md)
- [P2: steps that an outside client ordered are listed in the wrong order, as fact](P2-order-through-a-client.md)
- [P3: a lost SYN leaves a connection without tags](P3-lost-syn-untags-a-connection.md)
- [Q1: everything in a streamed HTTP body is attributed to the stream's first event](Q1-streamed-body-at-its-first-event.md)
- [Q2: gRPC metadata and compressed bodies are not searched](Q2-metadata-and-compressed-bodies.md)
- [Q3: a range outside the window finds nothing, and exits 0](Q3-a-range-outside-the-window.md)
- [Q4: a second `--delay` is dropped, and assumptions are not stored](Q4-second-delay-dropped.md)
- [Q5: a rerun misses a pause that begins in the last second](Q5-pause-in-last-second.md)
- [Q6: reprise build turns cgo off silently](Q6-cgo-turned-off.md)
- [Q7: `export` overwrites a file without asking, and overlooks damage](Q7-export-overwrites-and-overlooks-damage.md)
- [Q7: an interrupted rerun leaves a folder that is called damaged](Q7-interrupted-rerun.md)
- [R1: windows diverge after mprotect(PROT_EXEC) or mremap](R1-changed-mapping.md)
- [R10: why calls a crash, a hang-up, a lock or piped output concurrent with its effects](R10-crash-concurrent-with-its-effects.md)
- [R11: `state --print` shows zeros for fields that it does not know](R11-state-shows-zeros-for-unknown-fields.md)
- [R12: x/sys/unix's Gettimeofday diverges](R12-x-sys-clock.md)
- [R13: one request written by hand links each later message to the wrong one](R13-request-by-hand-shifts-every-link.md)
- [R14: the replaying machine's limit is blamed on the window](R14-replayers-limit-blamed-on-window.md)
- [R15: an OTLP span hangs beneath one that does not exist](R15-otlp-parent-does-not-exist.md)
- [R16: what is printed through /dev/stdout is not output](R16-dev-stdout-is-not-output.md)
- [R2: an out-of-memory crash diverges](R2-out-of-memory.md)
- [R3: a window diverges after mlock](R3-locked-memory.md)
- [R4: nothing is searched of an HTTP stream that was opened before the window](R4-old-stream-is-not-searched.md)
- [R5, Y10: `export --mask` leaves values in the clear beside their names](R5-Y10-mask-misses-named-values.md)
- [R6: a recorded server's reply is said to come from outside](R6-recorded-reply-called-outside.md)
- [R7: find misses text that lies across two reads](R7-text-across-two-reads.md)
- [R8: export --about leaves out messages that find lists](R8-export-about-drops-what-find-finds.md)
- [R9: a request's Host, its path beyond 200 bytes and any trailer are not searched](R9-host-and-trailers.md)
- [S1: one agent with the wrong key makes later windows unreadable](S1-wrong-recipient.md)
- [S3: a sealed window held sends whose deliveries were before its start](S3-clusters-that-disagree.md)
- [S5: a deleted ring gives a hole of 1 µs](S5-deleted-ring.md)
- [S6: any client can store a false seal](S6-client-forges-a-seal.md)
- [S7: one host's summary can erase another host's hole](S7-one-host-erases-anothers-hole.md)
- [S8: a cut-off host whose clock ran ahead, and which restarts, ships effects before their causes](S8-spool-of-a-clock-that-was-ahead.md)
- [S9: frames that end in their own CRC-32C all have one digest](S9-write-digests.md)
- [T1: `races` misses a race on a new gRPC connection](T1-races-misses-new-connection.md)
- [T2, T3: the page forgets a fresh zoom, and an overtaken step is an uncaught error](T2-T3-page-search-and-step.md)
- [T4: `races` misses a pair that has a third request between them](T4-races-misses-a-pair-with-a-request-between.md)
- [T5, T6: expired data outlives its retention](T5-T6-expired-items-linger.md)
- [T7: `check` counts no tags in a short window that has them](T7-check-counts-no-tags.md)
- [X1: a service makes the agent read and delete other files](X1-agent-follows-links.md)
- [Y1: a stranger can forge a tag](Y1-stranger-forges-a-tag.md)
- [Y11: one request makes a masked export run for hours](Y11-one-request-hangs-a-masked-export.md)
- [Y12: another user can drive root's debugger](Y12-other-user-drives-the-debugger.md)
- [Y13: a summary of 6 kB takes 3 GB in every reader](Y13-summary-bomb.md)
- [Y14: one host can keep faults from being cleared](Y14-one-host-blocks-fault-clear.md)
- [Y2: a stranger can freeze a service](Y2-stranger-freezes-a-service.md)
- [Y3: companion ports void a firewall's rules](Y3-companion-voids-the-firewall.md)
- [Y4: another user reads checkpoints by making the host folder first](Y4-squatted-host-folder.md)
- [Y5: a neighbour makes a service overwrite any file](Y5-neighbour-overwrites-a-file.md)
- [Y6, X2: a service crashes or steers its neighbours, and reads their memory](Y6-X2-neighbours-files.md)
- [Y7: a pull can be kept out of the audit log](Y7-pull-kept-out-of-the-audit-log.md)
- [Y8: one host diverts the fleet's connections](Y8-one-host-diverts-the-fleet.md)
- [Y9: idle connections at the metrics port crash a recorder](Y9-idle-connections.md)
