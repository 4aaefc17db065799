# The checker's runs

These are the runs of [the outside checker](../test/promises/README.md). [checking.md](checking.md) has its design, and the check of 0.6.

## The check of 0.8

A model that wrote none of the product made it, on one machine of 32 cores, mostly at a load of 200 to 700. So no time was judged. The last runs, at 36ccf999, had eight cores.

**The problem.** Nothing had tried the server from outside, or failed a worker during a rerun. And the storms' epochs of 3 s store no plans, while their four hosts never take the paths of a large fleet.
So [a second check](../test/promises/README.md#workers-and-the-server) was written, and some storms had epochs of 10 s.
A *large* build has its thresholds lowered, so that five processes take those paths: `largeWindow` 10, `fewSummaries` 20, `summariesPerPage` 100, `fewestDealt` 1,000 and `manyEvents` 1; from b22e5244 `LargeFleet` 2; and from 1956e38f `mostToClose` 40.

### Workers and the server

Each run had a fresh seed and 150 to 240 s of faults. *Faults* leaves out damage to caches, which "All" has from 39b441ba. *Verdicts* are those that could be judged and were true; all but one or two were confirmed.

| Commit | Seed | Struck | Faults | Opened windows | Histories | Verdicts | Notes | Rights tried | Result |
|---|---|---|---|---|---|---|---|---|---|
| 2d2fc3a6 | 738054500 | Workers | 27 | 2 | 3 | 0 | 796 | 630 | Held |
| 23ed0950 | 396908843 | All | 140 | 6 | 6 | 7 | 1,258 | 303 | Held; a thread of the check died |
| 962b433d, large | 667306528 | Recorder, agent, service, link, mode | 94 | 20 | 16 | 1 | 1,666 | 1,270 | Failed: finding 2, and ends as recorded |
| cb0c2096, large | 366052378 | Worker, link, agent | 75 | 10 | 3 | 6 | 1,328 | 1,139 | Held |
| 1956e38f, large | 24077104 | Recorder, agent, service, link, mode | 85 | 7 | 5 | 3 | 957 | 932 | Held |
| 42706886, large | 822449585 | Cache, agent | 29 | 11 | 5 | 3 | 1,070 | 1,104 | Held |
| dfe569d1, large | 734446182 | Cache, agent, mode, service, link | 59 | 10 | 28 | 0 | 1,212 | 1,170 | Held |
| 9c0be460 | 626534043 | Workers | 41 | 6 | 3 | 3 | 1,515 | 1,198 | Held |
| 39b441ba | 74157888 | All | 146 | 6 | 4 | 3 | 958 | 964 | Held |
| 36ccf999 | 339921128 | All | 110 | 4 | 4 | 1 | 862 | 785 | Held |
| 36ccf999 | 606664930 | Workers | 36 | 5 | 4 | 3 | 1,017 | 890 | Held |
| All | | | 842 | 87 | 81 | 30 | 12,639 | 10,385 | |

No seal, history, value or confirmed verdict was false. No note, answer or audit entry was lost, no right was wrong, and no masked answer held a service's text. With only workers struck, no command failed.
The verdicts are few, since a rerun took one to two minutes under that load and those faults. A question through the server fails if the server is killed, as documented.

### Storms

| Commit | Seed | Test | Epoch | Windows | Result |
|---|---|---|---|---|---|
| b22e5244, large | 474090501 | `TestStorm` | 10 s | 9 | Passed |
| | | `TestHarshStorm` | 10 s | | **Failed:** findings 2 and 3 |
| 1956e38f | 569435179 | `TestHarshStorm`, `TestLostHost` | 10 s | 17, 15 | Passed |
| dfe569d1, large | 474090501 | `TestHarshStorm`, after those fixes | 10 s | 18 | Passed |
| 40f04a58, large | 729371587 | `TestLostHost` | 10 s | 30 | Passed |
| | | `TestLostAgent` | 10 s | | **Failed:** finding 4 |
| 39b441ba | 962056835 | `TestStorm`, `TestHarshStorm` | 3 s | 8, 16 | Passed |
| 36ccf999 | 283323673 | `TestStorm`, `TestHarshStorm` | 10 s | 9, 15 | Passed |

### What it found

1. An investigation still said that its time was pinned after `pin remove`. Fixed.
2. `history`, `state` and `rerun` refused a window as broken if it joined two stored plans, and any process had a hole in the later one's run-up, as after a host is replaced. That was 5 histories of 16. Fixed.
3. In a large fleet, `windows` listed broken time as open for good if its epoch got no plan. Fixed.
4. After an agent was lost, `windows` listed no partial time within the test's limit. Recorders were starved enough to fence each other, and uploads were still awaited after 70 s.
   The same build and seed passed on a quieter machine, which shows only that load matters. It is taken for [the first known issue](../README.md#known-issues), and is not fixed.
5. The expected failure for a mapped file passed, though its bug remained. It is staged anew. At 39eae938 each of the 51 tests that the known issues name failed as expected.
6. By reading: a test of files that are read across a checkpoint had been overwritten, and is restored. A lighter load in the test of Kubernetes was undone.

A large window's replay on workers differed from the pulled one by up to 17 events at its ends. It says that it may, so N84 is marked as broken, and the check holds such a replay only against the live lines.

`test` was given two kept incidents and 13 builds that still had the race, but slept, spun, made more calls or narrowed it. At 9c0be460, 24 of those 26 exited 1 and two exited 6. The real fix exited 0. That script is not in the repository.

**The check's own mistakes.** It failed on the empty body with which a stopping server answers MCP. Its first run recorded stories during the fleet's start, whose stalls made every verdict inconclusive.

**Not tried:** a real browser, TLS, power loss, scratch stores under faults of workers, Kubernetes' and systemd's inventories, and any real large fleet.

## The storms since 0.2.0

Each had a fresh seed and was run once, on a machine of 32 cores at a load of 100 to 500. Those at 0f9ad99 (0.2.0) had `-long 210s`. The others had `-long 120s`, and also compared random numbers and looked for panics.
In this section and in the list, ffadbf5 stands for that commit with [a guess of 40 s](bugs/N-a-believed-lead-delays-sealing.md) added.

| Seed | Storm | Commit | Faults | Sealed, s | Not sealed, s | Refusals | Windows | Exact | Calls | Causal pairs |
|---|---|---|---|---|---|---|---|---|---|---|
| 519941499 | mild | 0f9ad99 | 248 | 254 | 0 | 0 | 31 | 31 | 10,923 | 1,297,380 |
| 551536220 | mild | 0f9ad99 | 251 | 234 | 0 | 0 | 28 | 28 | 13,702 | 1,518,735 |
| 542955748 | harsh | 0f9ad99 | 269 | 124 | 119 | 15 | 29 | 29 | 4,148 | 589,613 |
| 56342 | harsh | 0f9ad99 | 274 | 125 | 107 | 18 | 29 | 29 | 4,448 | 892,819 |
| 1046075312 | mild | ffadbf5 | 133 | 142 | 0 | 0 | 21 | 21 | 10,034 | 1,467,840 |
| 592468541 | mild | ffadbf5 | 132 | 134 | 0 | 0 | 20 | 20 | 8,445 | 1,190,570 |
| 316143749 | harsh | ffadbf5 | 138 | 86 | 62 | 5 | 17 | 17 | 2,601 | 346,499 |
| 324878074 | harsh | ffadbf5 | 139 | 81 | 63 | 4 | 17 | 17 | 2,131 | 288,392 |
| All | mild |  | 764 | 764 | 0 | 0 | 100 | 100 | 43,104 | 5,474,525 |
| All | harsh |  | 820 | 416 | 351 | 42 | 92 | 92 | 13,328 | 2,117,323 |

These ran after windows began to be restamped, and after the roster changed, at a load of 200 to 500. Counts are known only for a storm that ended.

| Seed | Storm | Commit | `-long` | Faults | Sealed, s | Not sealed, s | Refusals | Windows | Calls | Causal pairs | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 608824616 | mild | 0ba6b2c | 210s | 239 | 229 | 14 | 2 | 32 | 9,818 | 1,382,903 | NOT SEALED |
| 392924418 | mild | 0ba6b2c | 210s | 236 | 232 | 0 | 0 | 32 | 9,119 | 1,131,976 | Passed |
| 863567439 | harsh | 0ba6b2c | 210s |  |  |  |  |  |  |  | Did not end |
| 1064069934 | harsh | 0ba6b2c | 210s | 257 | 84 | 148 | 16 | 20 | 2,643 | 438,456 | Passed |
| 999511280 | mild | 288fbbd | 120s | 139 | 141 | 0 | 0 | 23 | 6,286 | 1,231,890 | NOT EXACT |
| 492840264 | mild | 288fbbd | 120s | 136 | 141 | 0 | 0 | 21 | 8,386 | 1,044,740 | FALSE SEAL, FALSE STORY, INVERSION |
| 804752851 | harsh | 288fbbd | 120s | 147 | 87 | 86 | 8 | 21 | 3,715 | 495,577 | Passed |
| 101193764 | harsh | 288fbbd | 120s | 152 | 95 | 60 | 6 | 21 | 4,808 | 590,146 | Passed |
| 707635020 | mild | 921b2a9 | 45s | 51 | 65 | 0 | 0 | 9 | 3,409 | 448,771 | Passed |
| 224855194 | mild | 921b2a9 | 45s | 56 | 65 | 0 | 0 | 9 | 1,809 | 214,288 | Passed |
| 551319227 | harsh | 921b2a9 | 45s | 54 | 38 | 35 | 3 | 8 | 1,733 | 228,114 | Passed |
| 390790263 | mild | 2af7c2f | 45s | 58 | 60 | 0 | 0 | 11 | 3,936 | 676,649 | Passed |
| 734448142 | mild | 2af7c2f | 45s | 54 | 58 | 0 | 0 | 6 | 1,478 | 184,030 | Passed |
| 706396357 | harsh | 2af7c2f | 45s | 55 | 47 | 14 | 2 | 9 | 1,255 | 166,025 | Passed |
| 155788928 | harsh | 2af7c2f | 45s | 60 | 4 | 123 | 3 | 1 | 89 | 6,955 | NO HEALING |

- **NOT SEALED** was two holes for outgrowing, each soon after ten times the load. The rule that they are put down to has since been changed ([N-light-load-makes-a-hole](bugs/N-light-load-makes-a-hole.md)).
- **INVERSION, FALSE STORY and FALSE SEAL** were [N-restamping-inverts-a-run-up](bugs/N-restamping-inverts-a-run-up.md) and [N-a-pause-raises-the-whole-machine](bugs/N-a-pause-raises-the-whole-machine.md); the last is the edge after the window that had failed. **NOT EXACT** was [N-restamping-differs-between-pulls](bugs/N-restamping-differs-between-pulls.md). All three are fixed, and those windows were pulled again to show it.
- **NO HEALING** was [N-damaged-peers-file-prevents-joining](bugs/N-damaged-peers-file-prevents-joining.md), whose form that showed is fixed.
- 921b2a9 is 2af7c2f before it was rebased. The checker of storm 863567439 was killed before its audits, by an unknown sender, so it shows nothing.
- **The known faults**, at 4554043 with seed 477957772: those of S1, S5, A1, A2 and A4 passed. That of S4 failed as before, with a host that nobody had declared.
- **Behind a firewall** (S2), 7 windows of 8 had an effect before its cause at 0f9ad99. Once untagged connections were paired, that scenario passed, as did S4 with a declared host, and a cut between machines: 19 windows, seed 271701237.
- **A site far ahead** (S3, A3) gave no false seal. With a lead of 100 s, sealing took 108 s to resume, which is now fixed. With 120 s, `why` once said `unknown` of a pair that messages connect, before connections were paired.
  Afterwards `TestKnownFaultSiteCorrected` passed with leads of 30, 100 and 120 s, and an epoch was sealed within 27 s.
- **Outgrowing**, with its first workload and no excuse for a busy machine: at 0f9ad99 the witness stayed on one core 3 times of 3 (K17). After b46eb94 it took more cores 3 times of 3.
- **Retention** in real time, at 0f9ad99, met its bound with no extra load, and the pinned window was exact. The test still failed, by its own mistake: it asked for the latest time over a minute late. That is corrected, and at 0ba6b2c it passed.
- **The planted bugs**: 14 of 16 were caught at 4554043. One had to be planted afresh, and was then caught. The masked number got past, since a second defence now hides it; with both taken away it was caught.

## The last check of 0.3.0

Each run had a fresh seed and was run once, on a machine of 32 cores at a load of 75 to 170. **All 255 windows of mild storms and all 176 of harsh storms were exact**, with no false seal and no inversion.
Of those, 125 mild and 122 harsh were at 0ea9255 or later, after the last change to restamping. Only the two storms at c0c60b2 have the last fix.

| Seed | Storm | Commit | `-long` | Faults | Sealed, s | Not sealed, s | Refusals | Windows | Calls | Causal pairs | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 219695954 | mild | 2af7c2f | 210s | 243 | 230 | 0 | 0 | 30 | 11,112 | 1,441,851 | Passed |
| 710301140 | mild | 2af7c2f | 210s | 246 | 261 | 0 | 0 | 29 | 11,347 | 1,385,303 | Passed |
| 805777523 | mild | 2af7c2f | 210s | 247 | 227 | 0 | 0 | 36 | 11,197 | 1,533,288 | Passed |
| 82176463 | mild | 2af7c2f | 210s | 258 | 229 | 0 | 0 | 35 | 11,579 | 1,760,375 | Passed |
| 833937487 | harsh | 2af7c2f | 210s | 257 | 121 | 110 | 19 | 29 | 4,843 | 771,375 | Passed |
| 857165894 | harsh | 2af7c2f | 210s | 261 | 121 | 123 | 11 | 25 | 4,095 | 859,273 | Passed |
| 1008685783 | mild | 0ea9255 | 210s | 248 | 236 | 0 | 0 | 36 | 11,842 | 1,671,501 | Passed |
| 828264336 | mild | 0ea9255 | 210s | 249 | 234 | 0 | 0 | 33 | 11,032 | 1,440,675 | Passed |
| 894144696 | mild | 0ea9255 | 210s | 252 | 232 | 0 | 0 | 32 | 13,926 | 1,994,848 | Passed |
| 146876375 | harsh | 0ea9255 | 210s | 276 | 114 | 117 | 14 | 24 | 3,029 | 593,503 | Passed |
| 710617632 | harsh | 0ea9255 | 210s | 270 | 115 | 119 | 9 | 25 | 3,696 | 614,540 | Passed |
| 894096477 | harsh | 0ea9255 | 210s | 251 | 314 | 82 | 15 | 58 | 11,067 | 1,344,248 | NO HEALING |
| 922833572 | mild | c0c60b2 | 120s | 133 | 144 | 0 | 0 | 24 | 8,774 | 1,048,908 | Passed |
| 634973423 | harsh | c0c60b2 | 150s | 183 | 76 | 94 | 7 | 15 | 2,114 | 412,288 | Passed |
| All | mild |  |  | 1,876 | 1,793 | 0 | 0 | 255 | 90,809 | 12,276,749 |  |
| All | harsh |  |  | 1,498 | 861 | 645 | 75 | 176 | 28,844 | 4,595,227 |  |

- **NO HEALING** was [N-recorder-hangs-after-a-failed-sync](bugs/N-recorder-hangs-after-a-failed-sync.md), fixed in c0c60b2. Sealing went on without that recorder. After the complaint it was ended by hand for a dump of its goroutines, and restarted before the audits.
- That storm's logs also showed [N-file-size-limit-crashes-a-recorder](bugs/N-file-size-limit-crashes-a-recorder.md), which is open. The checker does not notice it, so the storms that passed may have had it too.
- **Outgrowing** passed at 2af7c2f, with seed 1069978619: the witness took more cores 3 times of 3, and 9 windows were exact.
- **The known faults**, at 0ea9255: a firewall, a declared host without recorders, a host that leaves and a cut between machines passed, with seed 790406010 and 21 windows. So did a site 100 s ahead, with seed 597080942 and 25 windows.
- **Other scenarios**, at c0c60b2 with seed 77609835: 14 of 14 passed. They cover lost hosts and agents, the last copy, wrong host clocks, injected faults, divergence, damaged windows, reruns and questions.
- **Not run again:** the remaining scenarios and known faults, retention, the planted bugs and the cases.

## The checks since 0.3.0

Each run had a fresh seed and was run once, on a machine of 32 cores at a load of 100 to 570. **All 235 windows of mild storms and all 171 of harsh storms were exact**, with no false seal and no inversion.
3b9e8b1 is 0.3.0 with a checker that reports any node that exits with code 2, and 32ad853 is d1eb189 with that checker. Restamping was changed after those, and again before 8b67e1f.

| Seed | Storm | Commit | `-long` | Faults | Sealed, s | Not sealed, s | Refusals | Windows | Calls | Causal pairs | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 307540283 | mild | 3b9e8b1 | 210s | 245 | 231 | 0 | 0 | 32 | 12,074 | 1,730,324 | CRASH |
| 485240515 | mild | 3b9e8b1 | 210s | 243 | 233 | 0 | 0 | 31 | 11,962 | 1,986,187 | CRASH |
| 714907991 | mild | 3b9e8b1 | 210s | 239 | 227 | 0 | 0 | 29 | 8,875 | 1,261,346 | CRASH |
| 192313245 | harsh | 3b9e8b1 | 210s | 263 | 122 | 109 | 11 | 26 | 2,944 | 522,344 | CRASH |
| 277449362 | harsh | 3b9e8b1 | 210s | 263 | 111 | 119 | 21 | 27 | 3,048 | 734,530 | CRASH |
| 818686794 | harsh | 3b9e8b1 | 210s | 264 | 116 | 113 | 14 | 26 | 3,914 | 755,062 | CRASH |
| 1006199954 | mild | 32ad853 | 210s | 219 | 227 | 0 | 0 | 29 | 9,877 | 1,512,748 | Passed |
| 602150199 | mild | 32ad853 | 210s | 222 | 251 | 0 | 0 | 30 | 11,008 | 1,665,139 | Passed |
| 915429029 | mild | 32ad853 | 210s | 222 | 230 | 0 | 0 | 30 | 9,030 | 1,807,596 | Passed |
| 662746220 | harsh | 32ad853 | 210s | 230 | 76 | 185 | 13 | 21 | 2,702 | 489,285 | Passed |
| 708720985 | harsh | 32ad853 | 210s | 229 | 110 | 129 | 14 | 23 | 3,272 | 588,243 | Passed |
| 132934300 | mild | 01c4efd | 90s | 94 | 109 | 0 | 0 | 18 | 2,393 | 427,192 | Passed |
| 712717073 | mild | 01c4efd | 90s | 98 | 112 | 0 | 0 | 16 | 4,413 | 639,933 | Passed |
| 733679673 | harsh | 01c4efd | 90s | 100 | 63 | 50 | 5 | 13 | 1,712 | 373,367 | Passed |
| 780676382 | harsh | 01c4efd | 90s | 103 | 39 | 87 | 6 | 13 | 2,198 | 404,932 | Passed |
| 603294308 | mild | 2ee4732 | 40s | 48 | 60 | 0 | 0 | 8 | 1,561 | 168,541 | Passed |
| 409250716 | harsh | 2ee4732 | 40s | 50 | 56 | 16 | 2 | 13 | 1,833 | 246,418 | Passed |
| 526785089 | mild | 8b67e1f | 45s | 54 | 78 | 0 | 0 | 12 | 2,023 | 245,907 | Passed |
| 443837364 | harsh | 8b67e1f | 45s | 69 | 42 | 24 | 3 | 9 | 2,213 | 391,964 | Passed |
| All | mild |  |  | 1,684 | 1,758 | 0 | 0 | 235 | 73,216 | 11,444,913 |  |
| All | harsh |  |  | 1,571 | 735 | 832 | 89 | 171 | 23,836 | 4,506,145 |  |

- **CRASH** was [N-file-size-limit-crashes-a-recorder](bugs/N-file-size-limit-crashes-a-recorder.md), three or four times in each storm. It is fixed in 5b4b453.
- **The known faults**, at 3b9e8b1 with seed 494814633: all passed but that of S4 with an undeclared host, which failed as before. At 8b67e1f, after more of S4 was fixed, it passed (seed 14464).
- **The other scenarios**, at 3b9e8b1 with seed 1006229041: 32 passed, and `TestServicesOutliveTheRecording` showed the same CRASH. Outgrowing, retention and the cases were not run.
- **The planted bugs**, at 1396f9e: 15 of 16 were caught. The other, the last 50 ms left out, had to be planted afresh, and was then caught.

**Other services** were written for this check, and are not in the repository. They were judged by their own lines and their clients' answers, mostly at 6d8862b (0.3.0).

- Four nodes called each other in 58 ways: HTTP/1 and 2 with and without TLS, streams, proxies, WebSocket, gRPC, QUIC, net/rpc, fasthttp, UDP, Unix sockets and shared ports. They also gossiped, kept a log with `fsync` and started children.
  Under kills, pauses, cuts and injected faults, every window that was asked for sealed, passed `check` and replayed the live lines, and no live line of a receipt was stored before that of its send.
- They showed five bugs. Four are fixed: [N-first-exchange-on-a-unix-stream](bugs/N-first-exchange-on-a-unix-stream.md), [N-unix-packet-read-before-its-write](bugs/N-unix-packet-read-before-its-write.md), [N-rerun-serves-untagged-requests-twice](bugs/N-rerun-serves-untagged-requests-twice.md) and [N-rerun-lacks-a-new-files-folder](bugs/N-rerun-lacks-a-new-files-folder.md).
  [N-fault-misses-a-sender-with-no-tags](bugs/N-fault-misses-a-sender-with-no-tags.md) is open.
  Two more were fixed afterwards, and those nodes then passed again, with kills and injected faults too: [N-unix-packets-taken-for-outside](bugs/N-unix-packets-taken-for-outside.md) and [N-body-listed-before-its-text-was-sent](bugs/N-body-listed-before-its-text-was-sent.md).
- Of 22 programs that use files, children, sockets and embedded databases, 20 replayed exactly at 01c4efd. SQLite in WAL mode and a shared mapping of an unlocked file were holes, as [documented](../docs/exactness.md).

**The three promises that need other machines** were tried as far as one allows, at 6d8862b.

- **P40:** Larkspur with 48 processes ran for 20 minutes at about 3,500 deliveries a second. One process took all cores for 9.5 s at a load of 570, which made a hole, so the whole was refused.
  The 13 min 39 s before it had 2,906,398 deliveries, passed `check`, and replayed the 111,676 live lines exactly. Its pull took 1.7 GB of memory, for a window of 438 MB.
- **P90:** a program that hashes, encrypts, does arithmetic and ranges over maps was recorded under QEMU's user-mode emulation of Sandy Bridge, Haswell, Skylake and Ice Lake, and replayed exactly on the AMD processor, with its memory.
  Nehalem was refused for lack of AVX. For the emulator's sake the shim's forks were given an exit signal, its own binary was opened with `AT_FDCWD`, and the emulator's stack was moved.
- **P91:** 100 network namespaces each ran a supervisor, an agent and a service, with nine recorders among them. A window of 30 s sealed, all 100 services replayed their live lines, and 9,460 causal pairs were in order.

## The last check of 0.4.0

Each run had a fresh seed and was run once, on a machine of 32 cores at a load of 70 to 330. **All 163 windows of mild storms and all 110 of harsh storms were exact**, with no false seal and no inversion.
b781453 is the release's commit, and e70109a has the later fixes to sealing and to the removal of hosts. Commits after e70109a were not checked.

| Seed | Storm | Commit | `-long` | Faults | Sealed, s | Not sealed, s | Refusals | Windows | Calls | Causal pairs | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 183079421 | mild | b781453 | 210s | 243 | 252 | 0 | 0 | 34 | 11,565 | 1,699,087 | Passed |
| 471339805 | mild | b781453 | 210s | 245 | 237 | 0 | 0 | 32 | 10,539 | 1,518,398 | Passed |
| 76630206 | mild | b781453 | 210s | 242 | 226 | 0 | 0 | 32 | 12,900 | 1,589,310 | Passed |
| 281661316 | harsh | b781453 | 210s | 262 | 165 | 93 | 8 | 31 | 5,202 | 750,060 | Passed |
| 604109608 | harsh | b781453 | 210s | 263 | 128 | 102 | 13 | 28 | 3,178 | 639,692 | Passed |
| 768857605 | harsh | b781453 | 210s | 259 | 135 | 99 | 15 | 31 | 7,218 | 1,339,838 | Passed |
| 291551178 | mild | e70109a | 240s | 303 | 270 | 0 | 0 | 35 | 11,720 | 1,388,308 | Passed |
| 309368578 | mild | e70109a | 240s | 275 | 272 | 0 | 0 | 30 | 14,263 | 1,747,362 | Passed |
| 952607936 | harsh | e70109a | 150s | 192 | 105 | 66 | 12 | 20 | 3,366 | 647,376 | Passed |
| All | mild |  |  | 1,308 | 1,257 | 0 | 0 | 163 | 60,987 | 7,942,465 |  |
| All | harsh |  |  | 976 | 533 | 360 | 48 | 110 | 18,964 | 3,376,966 |  |

- **The known faults** that concern hosts passed at e70109a, with 24 windows: `TestKnownFaultRebootWhileCutOff`, `TestKnownFaultAcrossMachines` (seed 342328231); `TestKnownFaultNewHostWithoutRecorders`, `TestKnownFaultHostLeaves` (seed 660651856); `TestKnownFaultDeclaredHostWithoutRecorders` (seed 95449966).
- **Other scenarios** passed at e70109a: `TestLostHost`, `TestLastCopy` (seed 14923144); `TestQuestions` (seed 527838294).
- `TestKilledAsItPrints` (seed 358787712) was stopped during its audits, with no complaint so far, and is not counted.
- **The four nodes** of [the earlier check](#the-checks-since-030) ran at e70109a with no faults (seed 74712), with kills and pauses (70485), and with injected faults (21101). All 9 windows sealed, passed `check` and replayed the live lines. 999 questions to `why` got no false answer, and 14 reruns passed `check` and replayed.
  In three reruns of the window with injected faults, one of them with a delay of 1 µs, 18 calls failed that had not failed live. The faults were not the cause: a restarted node ended at [a `net.FileListener`](bugs/N-rerun-fails-new-copies-and-pairs.md), and [a datagram was not refused](bugs/N-rerun-refuses-no-datagram.md). Both are now fixed.
- **Not run again:** the remaining scenarios and known faults (a firewall and a site far ahead among them), outgrowing, retention, the planted bugs, the cases, and all that was tried by hand. The 2 ms was not measured.

## The checks since 0.4.0

Each run had a fresh seed and was run once, on a machine of 32 cores at a load of 250 to 1,400, so every node was starved. **210 windows of mild storms and 107 of harsh storms replayed exactly, with no false seal. Two had an inversion, and one storm took back a seal.**
Commits after d360828 were in no storm.

| Seed | Storm | Commit | `-long` | Faults | Sealed, s | Not sealed, s | Refusals | Windows | Calls | Causal pairs | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 623158242 | mild | 4577447 | 210s | 229 | 238 | 0 | 0 | 32 | 9,625 | 1,855,173 | Passed |
| 679488089 | mild | 4577447 | 210s | 246 | 227 | 0 | 0 | 28 | 9,657 | 2,004,506 | Passed |
| 960218419 | mild | 4577447 | 210s | 236 | 287 | 12 | 2 | 39 | 10,717 | 2,424,215 | LOST, NO HEALING, NOT SEALED, UNSEALED |
| 1036903872 | mild | 4577447 | 210s | 183 | 234 | 23 | 2 | 30 | 6,150 | 2,118,975 | NOT SEALED |
| 151639271 | mild | 4577447 | 210s | 174 | 249 | 0 | 0 | 26 | 6,557 | 1,604,789 | Passed |
| 374279872 | mild | 4577447 | 210s | 189 | 230 | 0 | 0 | 26 | 5,936 | 1,385,329 | Passed |
| 540271148 | mild, with injected faults | 4577447 | 90s | 86 | 118 | 0 | 0 | 12 | 492 | 380,688 | Passed |
| 120867878 | harsh | 4577447 | 210s | 260 | 82 | 152 | 20 | 19 | 4,712 | 538,566 | Passed |
| 587744010 | harsh | 4577447 | 210s | 255 | 109 | 151 | 12 | 22 | 3,794 | 540,559 | Passed |
| 675812859 | harsh | 4577447 | 210s | 182 | 57 | 200 | 15 | 14 | 1,137 | 377,353 | Passed |
| 720734787 | harsh | 4577447 | 210s | 171 | 72 | 215 | 13 | 15 | 1,599 | 323,058 | Passed |
| 534315276 | harsh | 4577447 | 210s | 167 | 24 | 275 | 12 | 6 | 311 | 209,450 | Passed |
| 518933172 | mild | d360828 | 120s | 123 | 131 | 67 | 1 | 17 | 2,026 | 878,344 | INVERSION, NOT SEALED |
| 375377015 | harsh | d360828 | 150s | 172 | 84 | 96 | 18 | 17 | 2,816 | 384,858 | Passed |
| 916129706 | harsh | d360828 | 120s | 125 | 40 | 121 | 13 | 7 | 854 | 219,830 | Passed |
| 989514166 | harsh | d360828 | 210s | 211 | 52 | 218 | 13 | 7 | 534 | 183,822 | Passed |
| All | mild |  |  | 1,466 | 1,714 | 102 | 5 | 210 | 51,160 | 12,652,019 |  |
| All | harsh |  |  | 1,543 | 520 | 1,428 | 116 | 107 | 15,757 | 2,777,496 |  |

- **LOST, UNSEALED and NO HEALING** were [N-backlog-dated-before-the-horizon](bugs/N-backlog-dated-before-the-horizon.md). A script showed it again, with 0.4.0 too, and passes at d360828.
- **INVERSION** was one pair of lines in the run-up of two windows, 52 ms apart and marked as uncertain: [N-raise-dropped-in-a-run-up](bugs/N-raise-dropped-in-a-run-up.md), which has been fixed since.
- **NOT SEALED** in the other two storms was witnesses that got too little of a core, and took them all ([K17](bugs/K17-never-leaves-one-core.md)).
- One more mild storm (622916794) was stopped before its audits: the checker's `strace` hung, and kept an agent down for ten minutes. The checker now kills it. That outage showed [N-sender-on-a-fenced-host-is-called-lost](bugs/N-sender-on-a-fenced-host-is-called-lost.md); a script showed it again, and passes at b02c804.
- **The scenarios**, at 4577447 and d360828: 40 passed, among them `TestKnownFaultExpiredDataIsDeleted`, `TestKnownFaultDeclaredHostWithoutRecorders`, `TestKnownFaultDeletedRing`, `TestKnownFaultHostLeaves`, `TestKnownFaultNewHostWithoutRecorders`, `TestKnownFaultOnlyCopyIsAway`, `TestKnownFaultRebootWhileCutOff`, `TestKnownFaultWrongRecipient`.
  `TestAgentsFrozenWhileAskingTheTime` (seed 310300673) failed. A starved witness made a hole, and the last listing could not read one cluster, and so showed sealed time as open. When that fleet was started again, the same time was sealed.
  Four runs were void, since their fleets were stopped by mistake during the audits; `TestKilledAsItPrints` was one, and was not repeated. `TestKnownFaultFirewall` (seed 933228625) failed with one marked inversion of 440 µs in a run-up, which has the shape of [the open bug](bugs/N-order-through-events-before-the-run-up.md). A second run of it, and `TestKnownFaultAcrossMachines`, were cut off for lack of time.
- **The cases**, at 4577447 and b02c804: 114 of 116 passed. Three of those passed only at b02c804, at a load of 300: at 700 to 1,000, D1 missed its 62 s, and D13 and D15 could not be set up. The machine was too busy for L19, and Y9 was cut off for lack of time.
- **The planted bugs**, at 4577447: three were run, and each was caught. They were the last 50 ms left out, order by wall clock, and a swallowed divergence.
- **Not run again:** a site far ahead, large heaps, outgrowing, retention, and all that was tried by hand. The 2 ms was not measured. Rows that no run touched were only brought into line with the bugs' states.

The three promises that need other machines were tried at 4577447, as far as one allows.

- **P40:** Larkspur with 48 processes ran for 20 minutes, with epochs of 60 s and 128 kills, pauses and cuts. It was so starved that 93% of its requests failed, and gateways that took all cores broke six spans, so the whole was refused. No answer was wrong.
  The longest sealed span, of 4 min 25 s, had 353,190 deliveries, and replayed the 5,209 live lines exactly.
- **P90:** the unchanged programs recorded 22 windows under QEMU's emulation of a whole machine with an Ice Lake processor and Linux 6.1: 20 conformance programs, one that does arithmetic and cryptography, and one that uses `RSQRTSS`.
  On the AMD processor the last diverged ([N-approximate-instructions-diverge](bugs/N-approximate-instructions-diverge.md)), and the other 21 replayed exactly, with their memory. The other way round, the emulator was refused for lack of SHA, as P37 promises.
- **P91:** a topology had 1,000 machines, each with a host and a service, and 24 of them were started, with an address each in one network namespace. A window of 22 s sealed, and replayed the 10,322 live lines and the answers to 504 calls. All 224,555 causal pairs were in order.

## The last check of 0.5.0

Each run had a fresh seed and was run once, at b87385c. Two later changes to the product fixed what this check and CI found in reruns. The machine had 32 cores and a load of 40 to 1,400, partly from this check, so every node was starved and much was cut off.
**127 windows of mild storms and 47 of harsh storms replayed exactly, with no false seal and no inversion.** That is short of the 200 and 100 that were planned.

| Seed | Storm | Commit | `-long` | Faults | Sealed, s | Not sealed, s | Refusals | Windows | Calls | Causal pairs | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1008855884 | mild | b87385c | 210s | 218 | 227 | 9 | 1 | 28 | 8,356 | 1,443,320 | NOT SEALED |
| 190283078 | mild | b87385c | 210s | 219 | 234 | 16 | 1 | 30 | 5,516 | 1,268,689 | NOT SEALED |
| 287282306 | mild | b87385c | 210s | 221 | 213 | 13 | 1 | 29 | 4,541 | 1,295,356 | NOT SEALED |
| 656578259 | mild | b87385c | 210s | 219 | 244 | 0 | 0 | 26 | 8,627 | 2,563,093 | MISSED, NOT EXACT |
| 769063760 | mild, with injected faults | b87385c | 90s | 110 | 118 | 0 | 0 | 14 | 3,454 | 923,626 | Passed |
| 101221694 | harsh | b87385c | 210s | 230 | 67 | 181 | 11 | 13 | 1,386 | 218,506 | Passed |
| 481418322 | harsh | b87385c | 210s | 251 | 66 | 170 | 14 | 16 | 2,329 | 357,069 | Passed |
| 552912113 | harsh | b87385c | 210s | 225 | 81 | 154 | 19 | 18 | 3,390 | 609,754 | Passed |
| All | mild |  |  | 987 | 1,036 | 38 | 3 | 127 | 30,494 | 7,494,084 |  |
| All | harsh |  |  | 706 | 214 | 505 | 44 | 47 | 7,105 | 1,185,329 |  |

- **NOT SEALED** was witnesses that got too little of a core, and took them all ([K17](bugs/K17-never-leaves-one-core.md)).
- **NOT EXACT and MISSED**, in storm 656578259, were one `export --mask` that the checker killed after its five minutes, at 43%. The same export of the same window then took 132 s, passed, and had the request.
- **NO HEALING** was said by four more harsh storms (346223659, 394886800, 629289062, 926928181), which ended at a load of over 900. Their hosts' logs were minutes behind, and rings went on overflowing, which `status` reported as holes.
  Four minutes later they waited for nothing, but had sealed nothing recent. Starvation is the likely cause. They were not seen to heal, but the same seeds did with less load, as the next table shows. They were stopped during their audits, and are not counted.
- Three more mild storms (187477865, 725354260, 96181505) were stopped during their audits, with no complaint so far, and are not counted.
- **The scenarios:** all 28 that finished passed, with 82 windows. Among them were `TestKilledAsItPrints`, `TestAgentsFrozenWhileAskingTheTime`, `TestKnownFaultExpiredDataIsDeleted`, `TestKnownFaultWrongRecipient`, `TestKnownFaultNewHostWithoutRecorders`, `TestKnownFaultDeclaredHostWithoutRecorders`, `TestKnownFaultDeletedRing` and `TestKnownFaultHostLeaves`.
- **Reruns of dials across families** found what was left of [N-rerun-dials-across-families](bugs/N-rerun-dials-across-families.md), which is now fixed.
- **The checker's killing of a hung `strace`** (d1b0833) was reviewed by reading. It acts only 10 s after a fault was due to end, and loosens no check.
- **Cut off, with no result:** the four known faults across machines (a firewall and a site far ahead among them), and a first run of one planted bug.
- **The planted bugs:** three were then run, and each was caught. They were the last 50 ms left out, order by wall clock, and a swallowed divergence.
- **Not run again:** the other scenarios (a reboot while cut off, the only copy away, lost hosts and clusters, and the questions among them), the cases, large heaps, outgrowing, retention, and all that was tried by hand. The 2 ms was not measured. No row but P61 was changed.

A developer then ran the same checker at b0c8eef, at a load of about 40 to 200. The harsh storms have the four seeds that had not healed, and the mild ones have fresh seeds.

| Seed | Storm | Commit | `-long` | Faults | Sealed, s | Not sealed, s | Refusals | Windows | Calls | Causal pairs | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 346223659 | harsh | b0c8eef | 210s | 264 | 80 | 147 | 17 | 25 | 3,501 | 813,796 | Passed |
| 394886800 | harsh | b0c8eef | 210s | 251 | 92 | 133 | 15 | 24 | 5,280 | 911,982 | Passed |
| 629289062 | harsh | b0c8eef | 210s | 265 | 136 | 126 | 14 | 31 | 7,417 | 960,948 | Passed |
| 926928181 | harsh | b0c8eef | 210s | 268 | 90 | 135 | 10 | 21 | 2,999 | 479,477 | Passed |
| 16696398 | mild | b0c8eef | 210s | 243 | 233 | 0 | 0 | 33 | 8,866 | 1,248,346 | Passed |
| 556548872 | mild | b0c8eef | 210s | 236 | 231 | 0 | 0 | 29 | 9,286 | 1,225,703 | Passed |
| 815631045 | mild | b0c8eef | 210s | 235 | 246 | 0 | 0 | 33 | 10,679 | 2,539,847 | Passed |
| All | mild |  |  | 714 | 710 | 0 | 0 | 95 | 28,831 | 5,013,896 |  |
| All | harsh |  |  | 1,048 | 398 | 541 | 56 | 101 | 19,197 | 3,166,203 |  |

All 34 scenarios that finished passed. Four were cut off by the time limit, and ten did not start, the known faults across machines among them.
The cases at b87385c: 115 of 116 passed, and L19 could not be timed on the busy machine.

## The storms now

These are [the checker's](../docs/promises.md) `TestStorm` and `TestHarshStorm` with `-long 210s`, and `TestStormWithOtherSettings`. That one, and the storms at 464dfc0, had `-long 60s`. Each had a fresh seed, and was run once.
Each had three clusters, four hosts, nine recorders and six services, on one crowded machine of 32 cores with its disks in memory. They are not the storms of 0.1, so the counts cannot be compared.

| Seed | Storm | Commit | Faults | Sealed, s | Not sealed, s | Refusals | Windows | Exact | Calls | Causal pairs |
|---|---|---|---|---|---|---|---|---|---|---|
| 214212487 | mild | d9ff807 | 246 | 224 | 0 | 0 | 29 | 29 | 14,001 | 2,020,191 |
| 511762379 | mild | d9ff807 | 258 | 240 | 0 | 0 | 32 | 32 | 10,209 | 1,591,733 |
| 317506429 | mild | 5dc006e | 246 | 221 | 0 | 0 | 29 | 29 | 10,023 | 1,265,900 |
| 795549678 | mild | 5dc006e | 259 | 259 | 0 | 0 | 35 | 35 | 12,513 | 1,575,482 |
| 362130624 | mild | a356c39 | 249 | 229 | 0 | 0 | 26 | 26 | 12,050 | 1,532,581 |
| 966561122 | mild | a356c39 | 238 | 228 | 0 | 0 | 29 | 29 | 10,021 | 1,478,031 |
| 682838221 | mild | fda8277 | 246 | 232 | 0 | 0 | 29 | 29 | 10,265 | 1,553,067 |
| 757157189 | mild | 464dfc0 | 70 | 80 | 0 | 0 | 10 | 10 | 1,911 | 301,697 |
| 639558071 | mild, with injected faults | a356c39 | 73 | 81 | 0 | 0 | 13 | 13 | 3,406 | 726,053 |
| 422105611 | harsh | d9ff807 | 262 | 104 | 125 | 18 | 25 | 25 | 3,186 | 782,558 |
| 635738394 | harsh | d9ff807 | 259 | 124 | 110 | 14 | 23 | 23 | 5,150 | 776,453 |
| 463463735 | harsh | 5dc006e | 267 | 135 | 107 | 7 | 23 | 23 | 5,305 | 757,784 |
| 571329664 | harsh | b4de2d3 | 263 | 133 | 102 | 18 | 27 | 27 | 4,313 | 755,467 |
| 579033491 | harsh | b4de2d3 | 262 | 113 | 118 | 15 | 26 | 26 | 3,439 | 547,020 |
| 760435582 | harsh | 464dfc0 | 76 | 42 | 41 | 4 | 10 | 10 | 1,516 | 233,473 |
| All | mild |  | 1,885 | 1,794 | 0 | 0 | 232 | 232 | 84,399 | 12,044,735 |
| All | harsh |  | 1,389 | 650 | 604 | 76 | 134 | 134 | 22,909 | 3,852,755 |

*Windows* are the sealed ones that were pulled and audited. In a harsh storm, events are lost on purpose, and their time must be refused. A *causal pair* is a line and one that its vector clock names.

- **The known faults**, at d9ff807 with seed 43572528: those of S1, S5, A1, A2 and A4 passed. That of S4 failed: two sealed windows lacked the new host's lines, and a seal was taken back.
  `why` also said `unknown` of that host's messages after it had joined. We take that to come from the scenario, whose host is on loopback and does not share the stand-in's folder of listeners.
- **The other scenarios**, at 5dc006e with seed 312384734: 27 of 27 passed. Large heaps, outgrowing, retention and real machines were not run.
- **The cases**, at 721d532: 114 of 116 passed, and none showed its bug. L7 needs a real disk, and passed on one at a356c39. L19 times a checkpoint, and the machine was too busy for it, twice.
- **The planted bugs**: 4 of the 14 were run, at fda8277, and the checker caught each: the last 50 ms left out, order by wall clock, and two swallowed divergences.

## The storms at 0.1

Each storm had three clusters, nine hosts and nine recorders, with clocks 200 ms apart, and dealt faults for about three and a half minutes on a crowded machine.
A mild storm kills, pauses and restarts any node, loses packets, cuts links, injects faults, fills disks, and destroys one recorder's disk in a cluster at a time. A harsh one also destroys hosts and agents' disks.
Two of the harsh ones dealt faults twice as often. The known faults are those behind A1, A2, A4, S1, S2, S4 and S5.

| Seed | Storm | Faults | Asked | Sealed | Partial | Refused | Failed | Exact | Wrong | Causal pairs |
|---|---|---|---|---|---|---|---|---|---|---|
| 979008 | mild | 94 | 85 | 63 | 0 | 22 | 0 | 63 | 0 | 217,627 |
| 856770 | mild | 95 | 70 | 57 | 0 | 13 | 0 | 57 | 0 | 153,518 |
| 369659 | mild | 91 | 61 | 39 | 0 | 22 | 0 | 39 | 0 | 150,413 |
| 427978 | mild | 99 | 75 | 70 | 0 | 5 | 0 | 70 | 0 | 177,970 |
| 109546 | harsh | 92 | 80 | 55 | 6 | 19 | 0 | 61 | 0 | 159,994 |
| 858886 | harsh | 104 | 85 | 39 | 3 | 43 | 0 | 42 | 0 | 101,382 |
| 335351 | harsh | 165 | 78 | 54 | 1 | 23 | 0 | 54 | 1 | 159,939 |
| 37473 | harsh | 193 | 72 | 31 | 5 | 36 | 0 | 36 | 0 | 98,141 |
| 267817 | harsh, with the known faults | 104 | 80 | 51 | 0 | 26 | 3 | 38 | 13 | 123,984 |
| 757210 | harsh, with the known faults | 97 | 117 | 54 | 1 | 49 | 13 | 54 | 1 | 103,352 |
| All |  | 1,134 | 803 | 513 | 16 | 258 | 16 | 514 | 15 | 1,446,320 |

*Asked* counts pulls, which include time that was known to be unsealed and had to be refused. *Failed* counts pulls that ended in an error.
A window is *exact* if it passed `check`, replayed the live lines and the clients' answers with none missing, kept every send before its receipt, and got the true answers from `why`; otherwise it is *wrong*.
A *causal pair* is a send and its receipt, as the services themselves printed them.

## The last runs

These runs were made before 0.1 was released. They passed with the bugs in [the list](../docs/promises.md) present, so they show only what the checker covered then.

At **c974cfd**, with storms of five minutes on virtual machines of 8 cores, the long version checked
272 windows, 1.1 million lines, 85,444 calls, 12.3 million causes, 110 reruns and 2,252 interrupted pulls, under about 1,500 faults.
Two changes to the code came after it: 6a540d8, to when `up` returns, and **f714155**, for bug 22. The long version was run again on each.
Every long run since 738f9ab is here, with the tests that it passed; [the journal](checking.md) has earlier ones. The bugs are [listed below](#what-it-found).

| Commit | Seeds | Passed | What failed |
|---|---|---|---|
| 738f9ab | 421 to 452 | 54 of 64 | bugs 14, 15 and 16; and three [mistakes of the checker's](checking.md#the-second-checker) |
| the same, with the new scenarios | 501 | | bugs 14 and 15, and four wrong answers that were known, and have since been fixed |
| seven commits on the way to 3167ad9 | 511 to 575 | 56 of 64 | outgrowing beside a storm, twice; a wild host, twice, and bug 15, twice, before their fixes; bugs 17 and 19. A short run, with seed 1, showed bug 20 |
| 3167ad9 | 601 to 611, and 107 | 31 of 32 | bug 18 |
| 0a29f90 with the fix for bug 18 | 701 to 706, and 107 | 30 of 31 | bug 19 |
| 5461dfb | 801 to 806 | 29 of 31 | bug 20; and a fourth mistake of the checker's |
| **c974cfd** | 902 to 906 | **30 of 31** | **outgrowing, beside three other fleets**: with 44 to 72% of a core, the witness never took more (K17). On an idle machine it passed, with seed 901 |
| c974cfd, [on real machines](real-machines.md#the-outside-checker) | 908 | passed | |
| 6a540d8 | 1001 to 1010 | 31 of 31 | Nothing. It was spread over ten machines, and outgrowing had one to itself |
| **f714155** | 1101 to 1110 | **31 of 32** | `TestStormWithOtherSettings` was stopped after 11 minutes for want of time, with no complaint so far |

Retention passed with seed 107 at 3167ad9, just after 0a29f90, and at c974cfd. A short run on two cores, at 5461dfb, showed bug 22.

## What it found

The checker found these 22 bugs before 0.1. Each was fixed as it had shown, but some had other forms that were not: K3 is one of bug 1, K4 of bug 14, K12 of bug 8 and Q5 of bug 19. [The journal](checking.md) tells how each showed, and of the checker's own mistakes.

| | Bug | Kept as |
|---|---|---|
| 1 | A service that gave up waiting for its agent ran unrecorded, and windows were sealed without it. | `TestHostReturnsBeforeItsRecorders` |
| 2 | After a lost image, `replay --logs` wrote a process's lines out of order. | `TestLostImageKeepsOutputInOrder` |
| 3 | The hole for a tag from the future ended too soon, and a sealed window held an effect without its cause. | `TestTagFromTheFuture` |
| 4 | With its agent away, each service left up to eight copies of its memory on tmpfs. It is now three. | `TestServicesOutliveTheRecording` |
| 5 | One flipped bit in an agent's saved time put it 13 minutes ahead, and made holes in the whole fleet. | `TestDamagedClockFiles` |
| 6 | An agent that was frozen while it asked the time leapt 5 s ahead, and would have stayed so for over an hour. | `TestAgentsFrozenWhileAskingTheTime` |
| 7 | A hole whose end was not yet known made `status`, `windows` and `pull` fail under `--json`. | `internal/seal/testdata/unended_loss.txt` |
| 8 | `export --mask` let out the middle of a hidden value, if one read of a stream held only digits. | `TestASecretNeverGetsOut`, `TestQuestions` |
| 9 | A pull that was interrupted twice damaged the window that it was widening. | `TestWideningFetchesOnlyWhatIsNew` |
| 10 | A rerun took a process that had died with its host for an idle one. It then failed, or could wake it. | `TestAProcessThatDiedWithItsHostStaysDead` |
| 11 | A rerun failed if its epoch held a hole. That is now refused. | `TestNoRerunCrossesAHole` |
| 12 | A connection that was being dialled when a real cut healed had no tags for life, so `why` said `unknown`. | `TestADialKeepsItsTagsThroughTrouble` |
| 13 | Where a lost image had joined epochs, `history` could stop widening, find nothing, and say that the recording had no more. The stretch that it named was true. | `TestATraceGoesOnPastJoinedEpochs` |
| 14 | A service whose host folder was deleted as it started ran on unknown, and **4 s were sealed without it**. | `TestHostFolderIsDeleted` |
| 15 | Killing the writer of a process's first checkpoint made a hole, and then killing both still did. | `TestFirstCheckpointIsKilled` |
| 16 | `history` missed a request in sealed time, if a hole ended in the same epoch. It said why. | `TestAWideningGoesRightUpToAHole` |
| 17 | A pull that was killed as it removed the window that it had replaced could not carry on. | `TestAPullCarriesOnPastWhatWasHalfRemoved` |
| 18 | `history` gave up if nothing ran in its first epoch. | `TestAWideningLooksBackFromAnEmptyEpoch` |
| 19 | **A rerun woke a process that stayed paused** past the window's end, and said nothing of it. | `TestPausedProcessStaysPaused` |
| 20 | An injected delay of 300 ms fell up to 71 µs short. | `TestInjectedFaultsReproduce`, which meets it only now and then |
| 21 | Expired data waited for its pack to fill, and so a quiet cluster missed the test's deadline. | `TestWhatIsOverdueGoesWhateverElseItsPackHolds` |
| 22 | Sealed time in which no process ran could not be pulled. It is now an empty window. | `TestSealedTimeInWhichNothingRan` |
