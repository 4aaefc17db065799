# N: a service that restarts through a child leaves the record silently

State: fixed

**How it showed.** By reading, as a sibling of [L17](L17-reexec.md): a service starts its own program as a child and exits, and later windows are sealed without it. 0.2 caught only a child that was started directly, and under the same name.
**Cause.** Children do not inherit the host folder, and are outside peers. A variable in the environment does not pass through `env -i`, and every child would see it.
**Fix.** Under an agent, a recorded process stores its claim's key and tag in its soft `RLIMIT_LOCKS`, which Linux does not enforce and every descendant inherits. A descendant that was built for recording and has no host folder takes a claim from that. Once the ancestor has ended, the host's time is a hole until the descendant has too. An unrecorded service does the same, and each such descendant of it is a hole from its start. Where the operator has set that limit, every child is given `REPRISE_PARENT` instead. The descendant is not recorded, since helpers in a new mount namespace cannot see the folder; while its ancestor lives it is an outside peer, like any child.
A program that another supervisor starts on the service's request is no descendant, and needs `REPRISE_HOST`. One that resets the limits, as `pam_limits` can, has the same effect. A successor whose whole life falls while the agent is down is under [N-unrecorded-while-the-agent-is-down](N-unrecorded-while-the-agent-is-down.md).
**Test.** `TestASuccessorIsAHoleHoweverItIsStarted`, `TestTheSuccessorOfAnUnrecordedServiceIsAHoleWithNoEnvironment` and `TestAChildThatTakesOverFromItsParentIsAHole` in `test/conformance`
**Cost.** Reasoned: after such a restart nothing is sealed until the supervisor starts the service afresh. The same now holds for any helper that was built for recording and outlives its service. `ulimit -x` shows a number above 2^62 in place of "unlimited".
**Checked.** Time was sealed and replayed beside a supervisor that kept restarting its own program and another, a stock child that outlived its service, and `reprise record` and `replay` run by a recorded service. Root's helpers were [slow to exit](N-helper-of-root-exits-slowly.md), which is fixed.
