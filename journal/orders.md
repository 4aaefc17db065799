# Orders live in the hosts that obey them

## The problem

Five known issues had one cause: an order was a notice with a pattern and a time, and whoever held a copy took it for the truth.

| What happened | Page |
|---|---|
| Restored recorders gave a new host a fault that had been cleared, and a mode that had been undone | [QO3](bugs/QO3-restore-revives-a-cleared-fault.md) |
| After the fleet's time was set back, an old order outranked a new one, whose command exited 0 | [QR1](bugs/QR1-stored-order-outranks-a-later-one.md) |
| A fault with `nth` fired again after a move or a reboot | [O39](bugs/O39-nth-fires-again-after-a-move.md) |
| A datagram that was tagged before a fault passed it, unreported | [the page](bugs/N-early-tag-passes-a-fault.md) |
| A process that started while its agent was down ignored `mode set off` | [the page](bugs/N-no-mode-while-the-agent-is-down.md) |

**Invariant.** An order acts only on targets that it can be shown to name, and it is said to be in force only on the hosts' own word. What it cannot reach is reported.

## What was built, and what each part gains by itself

| Change | Gain |
|---|---|
| Each agent posts what its host obeys, and repeats that to every new board | `fault list` and `mode` are true after any restart or restore, and name the hosts that they have not heard from |
| Recorders store the ends of faults, and no fault | No backup can revive one. Agents no longer store those ends. |
| A stored mode is dormant until some host obeys that very order, and none obeys a later one that the recorder lacks | No backup can revive a mode |
| A command ranks its order above all that hosts obey, and a receipt must show that very order | QR1, for hosts that are connected |
| An order that a host hears for the first time outranks those that the same recorder lacks | QR1, for a host that was away. The rule that deleted orders dated in the future is gone. |
| A fault's rank is apart from its time | A clearing that is dated ahead neither ends a new fault nor postpones it |
| `nth` binds a process that ran when the fault began, and later lives that find its count | It fires once at most, and otherwise says that it failed |
| The hosts list their processes, and `apply` spreads those ids with the fault | A datagram's sender is named as a header's was. The list used to hold only processes with recent tags in headers. |
| The host folder holds the modes, and the shim reads them before its ring is published | A mode needs no agent |

## Options

| Option | Why not |
|---|---|
| Have recorders sign orders, so that hosts can hand them back | A new host would then get the orders that a backup lacks. But dormancy is needed all the same, for the time before any old host speaks, and one host could replay an old `off` to emptied recorders. |
| Name the fleet's founding in each order | A restore keeps the founding, and can set the time back too |
| Repeat ordinary receipts for ever | They carry flows, which go stale in seconds. A dead host's would refuse faults for a day. |
| Bind `nth` to the host folders that confirmed it | This was the plan. A process that moves between two such hosts would still count twice. |
| Spread the counts between agents | A machine that dies as the fault fires loses its own |
| Put the modes in the host's page | Their number has no bound. A file is read once, as a process starts. |

## Costs

- A fault with `nth` spares a process that first starts on a host after the fault began, even if it never ran elsewhere. Nothing local can tell those apart.
- After every recorder has restarted, a host that joins gets no fault that was applied before. It gets the modes about 6 s after the first old host has spoken, and none if no old host is left. The lists name it.
- After a restore, one order that the backup lacks keeps all earlier ones from new hosts, related or not, until they are given again.
- Each agent posts two more notices, when they change and every 9 hours. With faults allowed, it lists its rings every second.
- The shim has its own `path.Match`, since it cannot import one. A test compares the two on 200,000 random patterns.

## Wrong guesses

- **That the fleet's time can rank orders.** The first fix of QO3 made agents store orders, which caused QR1; its fix compared them with the present, which failed once the time had caught up.
- **That `list` can rest on the hosts alone.** A host whose agent is dead goes on suffering its faults, and says nothing. So the list names the hosts that have not spoken.
- **That a clearing ends a fault in the list.** An independent test killed an agent before `fault clear`; its service went on failing, and the list was empty. A fault now stays listed for each host whose last word still has it.

## Tests

`TestHostsObeyTheLatestOrderThroughRestores` in `internal/mode` has 500 seeds of orders, restarts, restores, emptied recorders and joins, on the functions that agents and recorders use. `TestAnNthFiresOnceOrSaysThatItFailed` in `internal/fault` has 300 of moves and reboots.
`internal/host/agent/orders_test.go` does the restores with real nodes. Nothing here was measured on a large fleet.
