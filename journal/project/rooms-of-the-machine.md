# The rooms of the machine

## The problem

`shard/machine` had 12,118 handwritten lines, and 593 methods on `Machine`. Any file could change any feature's state. One `ledger` struct held the fields of most features, and one function saved and loaded them all. The aim was no package over about 5,000 lines, and no struct over about 150 methods, with no change of behaviour.

## The result

Lines include comments and blank lines, but not tests or generated code. Methods are those declared on the package's main struct. Every room but `returned` also embeds `base.Common`, as does the kernel.

| Package | Lines | Methods |
|---|--:|--:|
| The kernel, before | 12,118 | 593 |
| The kernel, after | 5,227 | 234 |
| `updates` | 1,643 | 89 |
| `requests` | 1,151 | 77 |
| `caps` | 956 | 32 |
| `groups` | 890 | 54 |
| `base` | 708 | 18 |
| `moves` | 605 | 34 |
| `outbox` | 521 | 35 |
| `spans` | 385 | 33 |
| `delays` | 287 | 21 |
| `replacements` | 251 | 8 |
| `probes` | 245 | 13 |
| `tallies` | 221 | 19 |
| `previews` | 220 | 7 |
| `returned` | 142 | 8 |
| `tenures` | 55 | 6 |

The whole grew by about 1,400 lines: imports, interfaces, each room's `Save` and `Load`, and comments on what is now exported.

**The kernel misses the limit on methods, and is just over that on lines.** Saves and second copies were being added to the job's path at the same time, so claims, notes, settle, take and puts stayed where they were. The next cuts are large values (`puts.go`, `pieces.go` and `mending.go`: 41 methods), notes (17), and the claim table with its walks and index. Pauses and bookings (7) are left for the one policy that will replace them.

## The design

- **The kernel holds each room by value and calls it directly.** The calls that every insert, removal and finish makes can still be inlined.
- **A room calls the kernel and other rooms through interfaces that it declares.** These calls form cycles: a cap renews a span's orders, and an order sets a cap. So imports could not have expressed them. `depguard` lets a room import only `base`.
- **The kernel's side is a private adapter.** Exporting `insert` and `remove` from `Machine` would have offered them to the leader.
- **`base` is a struct, not an interface.** Through an interface, the iterator over a bag's priorities would allocate on the job's path.
- **The ledger is still one stored record.** Each room returns its share, and the kernel puts that in the old fields.
- **A command's cost, growth and need of settings are columns of `command/kinds.go`.** They were switches in `link` and `leader`. What a command reads from disk is still a switch, in `machine/fetch.go`, since it depends on the machine's state.

Some state changed owner, since the old cut would only have made fields public. The counts that keep a message running were in the pending updates, though groups use them too; they are now the outbox's. The bits of updated bags went from spans to updates. Groups no longer see claims, but only a count of finished members and their jobs.

Embedding the rooms in `Machine` would have kept the leader's calls as they were, and was rejected: every room's methods would still be the machine's. The price of the chosen form is that the leader can reach a room's changing methods, and only a comment forbids that.

## How it was checked

The crossings were first turned into methods within the one package. A throwaway tool on `go/types` then moved the declarations, exported what crossed, wrote the interfaces from the calls, and listed any access to another room's fields.

Each of the three steps was compared with its parent commit on 40 runs: two seeds of ten simulations, with usual and with small thresholds. All traces were equal. The runs also summed a hash of each record that was put in the store, by the first letter of its key. Those sums were equal too, except for the keys `w` and `c` (packs, and the claims of version 1) in about a third of the runs. That looked like a bug of the move, but two runs of the old code differ in the same keys. For packs, a likely cause is that ended slots and claims are listed in the order of hash tables, though `batch.sort` means to prevent such differences. Neither was traced.

A pointer that passes through an interface escapes to the heap. So `Move` takes its haul by value, or every take would have allocated one. The compiler's list of escapes after the first step had new entries only for a batch of a move or of due tuples, a parked sum, a recount, and the losers of a cap, which now reuse a field.

`BenchmarkJob` of `shard/leader` gave these medians of seven alternating runs, in ns for each job, on four cores of a busy machine. Single runs vary by 20% or more, so this shows only that there is no large loss. Allocations for each job did not rise.

| Load | Before the first step | After | Before `requests` | After |
|---|--:|--:|--:|--:|
| 1 request of 1 job | 13,242 | 13,875 | 14,147 | 14,850 |
| 32 requests of 1 job | 1,842 | 1,563 | 1,689 | 1,678 |
| 1 request of 64 jobs | 926 | 865 | 945 | 844 |

One fault check ran on real processes afterwards, for 30 s at 200 jobs a second, and **failed** (seed 3804927961). During the fault `greedy-clients`, one wait for keyed jobs had no answer for over 8 s. No other promise was broken. Its four cores were also compiling and simulating, and the cluster did 86 to 143 jobs a second, so overload is the likely cause. That was not shown, and the run was not repeated.
