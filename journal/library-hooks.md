# Hooks in libraries of many versions

## The problem

A service keeps its `go.mod`, so the hooks must fit the version that it has. They fitted five releases of grpc-go, and any other was refused.

## What differs

Applying each edit to 22 releases from v1.56 to v1.85 showed that 15 anchors moved, and that the code has three shapes.

| Releases | A message is | A stream is |
|---|---|---|
| v1.56 to v1.65 | `[]byte` | one type |
| v1.66 to v1.68 | `mem.BufferSlice` | one type |
| v1.69 on | `mem.BufferSlice` | a type for each side |

net/http's HTTP/2 is generated from x/net's, so the same edits fit that from v0.17 to v0.64, once three anchors had moved.

| Option | Why not |
|---|---|
| A set of hooks for each shape | Three copies of the logic of holds |
| Choose by the version in the module's path | Vendored and replaced modules have none |
| Hook only the public interfaces, as a stats handler does | It cannot fail or repeat a message, nor hide the header |
| **One set, written against two small adapters, and chosen by reading the source** | |

The go command compiles a library's packages separately, and their hooks call each other. So each package tries the edits of the whole library, and all fall back together.

## Traps

- A guest is compiled at its library's language version, which is go1.17 for the oldest. Its build constraint raises that; an edit cannot, and must not say `any`.
- A later version may have every anchor, and lack a field that a guest uses. Only the compiler can tell, so [the build is tried again](library-only.md#choosing-the-build) without those hooks.
- h2c's `Upgrade` hands one request to two servers. It is delivered once, in HTTP/1, and its reply is sent on that same stream.
- A gRPC client and a Connect server have different messages, so their calls are unlinked. Linking them needs the HTTP side to cut its bodies into gRPC messages.
