# Rooms of the gateway

## The problem

`core/gateway` was one package. Its `Gateway` struct had the state of every feature, so any file could change any of it, and its shared paths tested for the types of features' operations in eight places. Two features that were built on one day, saves and second copies, both had to edit `operation.go` and `settle.go`.

## The design

A kernel has the clients, requests and admission. Each feature is a package with a `Room`, which has its state and makes its operations. Package `gateway` makes the rooms and ticks them in one order. [The architecture page](../../docs/internals/architecture.md#the-gateways-rooms) lists them.

| Handwritten lines, without tests | Before | After |
|---|--:|--:|
| `gateway` | 13,216 | 176 |
| `kernel` | | 3,089 |
| `take` | | 2,070 |
| `finish` | | 1,020 |
| `reads`, `inspect`, `stock`, `manage`, `leases` | | 857, 822, 799, 701, 695 |
| `routing`, `campaign`, `put`, `query` | | 596, 552, 531, 520 |
| `probes`, `watch`, `bulk` | | 462, 426, 405 |
| `memory`, `values`, `carry` | | 209, 190, 120 |
| Methods of `Request` | 104 | 94 |
| Methods of the `Gateway` that has the clients | 78 | 41 |

No limit was missed: the aims were 5,000 lines for a package and 150 methods for a struct. The price is about 1,000 more lines of imports, constructors, accessors and comments.

## Choices

- **Three rooms are shared.** The review's six rooms would have imported each other: takes and finishes both choose shards (`stock`), takes, reads and waits share probes, and finishes read. Putting those in the kernel would have brought it to 5,200 lines, and back to being everyone's file. So they are a layer of their own, which features may import.
- **Leases are below the kernel.** Every reply with claims holds them, and each connection has an ID and a count for that. A room above the kernel would need a map from clients to that state, on the job's path. Instead a client contains a `leases.Holder`, and the package sees a connection through four methods.
- **`Prepare` is a method now.** An operation must find its room. A registry of typed slots in the kernel would have kept the function, but hides who uses what. A room that makes its own operations costs them one pointer.
- **The wiring is in `gateway`, not in `node`.** The scripted tests need a whole gateway without a node, and so would have needed a second copy of the order.
- **Updates are in `take`.** They wait, cancel and queue as directed takes do, and a package of their own would only have made `blocking` public.
- **Type switches became optional interfaces** (`kernel/rooms.go`). Default methods on `Request` would have leaked through the stand-ins that embed an operation, which the switches did not match.

## What it costs

`BenchmarkCampaign` is the gateway's work for 64 jobs. The machine was shared, and one program's times varied by half, so these are instructions, counted by cachegrind as the difference between 300 and 100 rounds.

| Jobs in a request | Instructions before | After | Allocations before and after |
|---|--:|--:|--:|
| 1 | 2,242,000 | 2,240,000 | 823 |
| 64 | 1,569,000 | 1,569,000 | 134 |

A reply that is passed by pointer through an interface moves to the heap, and so would every other reply. My first answer was to pass it by value, which cost lone finishes 0.8% more instructions. Now the reader returns the place where the kernel puts it.

The benchmark had been failing before the split: its stamp was far ahead of the test's clock, so no request ran.

Seventy runs of ten simulations have the same `Report.Trace` before and after.

## Method, and what is weaker now

The first commit cut the dependencies inside the one package. A throwaway program on `go/types` then listed each reference that crossed a planned border, exported the names that had to, and moved the files and the planted bugs. Since it could be run again, the two features above landed first, and were carried along.

- The scripted tests stay in package `gateway`, since a test inside a room cannot import the wiring. So about 40 time limits and thresholds are exported only for them, as are five accessors. Eight tests that set private fields now reach the same state through requests, and the tests of one room's insides moved there.
- `FuzzRequest` looked into outs and settles. Those checks are now `put.FuzzOut` and `finish.FuzzSettle`, on the same seeds.
- Rooms embed the kernel's `Gateway`, whose links, clock and spans are public fields. A room cannot touch another's state, but its interface to the kernel is wide: about 60 methods of `Request`. Admission is still spread over `account.go`, `shares.go` and `standby.go`, and its redesign should narrow that.
