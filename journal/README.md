# The journal

Each entry has one decision or one check: the problem, the options with their numbers, and what failed. It was true when it was written, so its names and figures may be out of date. The [manual](../README.md) describes the product as it is.

| State | Meaning |
|---|---|
| Current | The design is in use, and no later entry replaces it. The entry also has the options that lost. |
| Replaced, partly replaced | A link leads to the design that came after. |
| Rejected | The design was tried or modelled, and is not in use. |
| Record | These are measurements or findings, and no design. |

A patch beside an entry has code that was not kept, and applies only to a commit of its time. [open](open/README.md) has the state of every bug and the open work, and [bugs](bugs) has a file for each fixed one. A new entry goes in one of the folders below, with a line here.

## Tuples and requests

The operations, and the path that a request takes.

| Entry | State | Subject |
|---|---|---|
| [admission](requests/admission.md) | Current | In an overload, work waits at the gateway and not in the log. Patches: [deeper-loop](requests/admission-deeper-loop.patch), [newest-first](requests/admission-newest-first.patch). |
| [admitting-once](requests/admitting-once.md) | Rejected | Charging a request for its whole fan-out at its start. Patches: [window](requests/admitting-once-window.patch), [main](requests/admitting-once.patch). |
| [batches-between-spaces](requests/batches-between-spaces.md) | Current | Announcements keep a moving batch from being missed in its new space. |
| [best-n](requests/best-n.md) | [Partly replaced](requests/one-policy.md) | Bags that keep only their best N tuples. |
| [budgets-of-round-trips](requests/budgets-of-round-trips.md) | Current | Every operation has a tested bound on its round trips. |
| [cost-of-an-overload](requests/cost-of-an-overload.md) | Record | The work that only an overload causes. |
| [front-door](requests/front-door.md) | Current | How clients' bytes reach a node's loop. |
| [gateway](requests/gateway.md) | Current | One request for a job, merged finishes, and copies of parameters. |
| [go-client](requests/go-client.md) | Current | Who reads the Go client's socket, and when it leaves a node. |
| [http](requests/http.md) | Current | The HTTP interface runs as an ordinary client. |
| [http-takes](requests/http-takes.md) | Current | HTTP takes whose node or caller has gone. |
| [ints-and-floats](requests/ints-and-floats.md) | Current | Best tuples and sums that mix ints and floats. |
| [late-requests](requests/late-requests.md) | Current | Keeping a late HTTP request out of a later space of the same name. |
| [memory-accounts](requests/memory-accounts.md) | Current | How the memory of waiting requests is bounded. |
| [old-space-ids](requests/old-space-ids.md) | Current | Why a drop or an empty could do nothing, and the cure. |
| [oldest-first](requests/oldest-first.md) | Rejected | Serving the oldest request first on starved processors, with two fixes that stayed. It has [a patch](requests/oldest-first.patch). |
| [one-loop](requests/one-loop.md) | Current | One deterministic loop for a node, with streams to the leaders. |
| [one-policy](requests/one-policy.md) | Current | One logged record of a space's settings, and its three gates. |
| [one-round-finish](requests/one-round-finish.md) | Rejected | A finish in one round of commits, which was modelled and not built. |
| [pausing](requests/pausing.md) | [Partly replaced](requests/one-policy.md) | What a pause holds back, and where it is kept. |
| [priorities](requests/priorities.md) | [Partly replaced](requests/steps-of-moves.md) | Priorities, delays and the first moves. |
| [quotas](requests/quotas.md) | [Partly replaced](requests/one-policy.md) | What a space's size is, and what a quota refuses. |
| [reads-beside-steering](requests/reads-beside-steering.md) | Current | Scans that see each tuple once while others are moved or updated. |
| [refusals](requests/refusals.md) | Current | A refusal is a named request's answer for good. |
| [trails](requests/trails.md) | Current | A move without a cursor is short, and a named take's retry follows its last try. |
| [reads-that-outlive-a-try](requests/reads-that-outlive-a-try.md) | Current | A read's work at a shard is kept for its retry, and its answer is not. |
| [shared-tuples](requests/shared-tuples.md) | Current | Reading the parameter and the best score without a round trip for each job. |
| [shares](requests/shares.md) | Current | One budget for bulk work, so that small requests stay quick. |
| [steps-of-moves](requests/steps-of-moves.md) | Current | Moves, cancels and requeues on all shards at once. |
| [takes](requests/takes.md) | Current | Takes, probes and the records of requests. |
| [undoing-takes](requests/undoing-takes.md) | Current | Putting back a take that nobody received. |
| [values](requests/values.md) | Current | Large values, stored in pieces apart from tuples. |
| [versions-of-settings](requests/versions-of-settings.md) | Current | A late setting cannot undo a later one. |
| [waiting-for-a-shard](requests/waiting-for-a-shard.md) | Current | Where writes wait while their shard is down. |
| [watch](requests/watch.md) | Current | Following a bag with a cursor. |

## Jobs

What the servers do for claims, saves, groups and a campaign's end.

| Entry | State | Subject |
|---|---|---|
| [a-copy-only-helps](jobs/a-copy-only-helps.md) | Current | No save waits for a second copy, and only a newer save deletes a state. |
| [further-copies](jobs/further-copies.md) | Current | A copy that is far behind goes on beside the next. |
| [cut-links](jobs/cut-links.md) | Current | A silent worker keeps its jobs for some minutes. |
| [fan-in](jobs/fan-in.md) | [Partly replaced](jobs/members-are-never-taken.md) | Groups of jobs, with a last job that waits for the others. |
| [held](jobs/held.md) | Current | Listing who holds each job, and taking one back. |
| [keep-alives](jobs/keep-alives.md) | Current | A node keeps a busy worker's connection alive through a balancer. |
| [leases](jobs/leases.md) | Current | Leases whose cost follows their changes, and not their number. |
| [marks-of-stages](jobs/marks-of-stages.md) | Current | Lasting marks say whether a stage has had a job. |
| [members-are-never-taken](jobs/members-are-never-taken.md) | Current | Why a take of a group's member is refused. |
| [rates](jobs/rates.md) | Current | Rates, "later" and timed pauses. |
| [recounting-groups](jobs/recounting-groups.md) | Current | Counting groups again after a recovery. |
| [saves-and-copies](jobs/saves-and-copies.md) | [Partly replaced](jobs/a-copy-only-helps.md) | The rules that keep saved progress and second copies safe. |
| [second-copies](jobs/second-copies.md) | [Partly replaced](jobs/a-copy-only-helps.md) | Which jobs get a second copy, and where it runs. |
| [settle](jobs/settle.md) | Current | One command ends many claims and makes the next ones. |
| [stages](jobs/stages.md) | Current | Judging several stages at one instant. |
| [storing-saves-once](jobs/storing-saves-once.md) | Current | Saves as bulk records that are seldom copied. |
| [tags](jobs/tags.md) | Current | Tags for versions of a worker's code. |
| [the-cost-of-a-small-save](jobs/the-cost-of-a-small-save.md) | Current | What a small save costs the servers. It has [a patch](jobs/the-cost-of-a-small-save-larger-checkpoints.patch). |
| [walking-the-claims](jobs/walking-the-claims.md) | Current | Going through a million claims in short steps. |
| [where-saves-live](jobs/where-saves-live.md) | [Partly replaced](jobs/storing-saves-once.md) | How a shard keeps a saved state. |

## Workers

The worker loop, and the programs that it runs.

| Entry | State | Subject |
|---|---|---|
| [announced-results](workers/announced-results.md) | [Replaced](workers/order-of-results.md) | Scripts told the nodes of results that they were holding. |
| [batches-of-jobs](workers/batches-of-jobs.md) | Current | Many jobs in one call. |
| [fair-shares](workers/fair-shares.md) | Current | A worker divides its slots among several spaces. |
| [history](workers/history.md) | Current | A record of each try of a job. |
| [kept-parameters](workers/kept-parameters.md) | Current | A machine keeps large parameters until they change. |
| [late-stops](workers/late-stops.md) | Current | Holding a script's result while a signal may be on its way. |
| [leaving-early](workers/leaving-early.md) | Current | Half-idle and sick machines leave before a campaign's end. |
| [lost-machines](workers/lost-machines.md) | Current | A lost machine is not charged to its jobs. |
| [many-slots](workers/many-slots.md) | Current | A loop for a machine of many slots. It has [a patch](workers/many-slots-longer-hold.patch). |
| [notices](workers/notices.md) | Current | What a worker does with a notice of preemption. |
| [order-of-results](workers/order-of-results.md) | Current | Which slots wait until their results are stored. |
| [pace-of-saves](workers/pace-of-saves.md) | Current | How often a worker sends a job's state. |
| [persistent-workers](workers/persistent-workers.md) | Current | A protocol that lets any long-lived program use the Go loop. |
| [reading-columns](workers/reading-columns.md) | Current | Typing a script's result cell that may be its job's own field. |
| [renewed-stock](workers/renewed-stock.md) | Current | A machine keeps unstarted jobs until they are recalled. |
| [restart-files](workers/restart-files.md) | Current | Saving a program's own restart file only when it is whole. |
| [shared-connections](workers/shared-connections.md) | Current | A machine's workers share one connection. |
| [sharing-a-machine](workers/sharing-a-machine.md) | Current | How a worker divides its machine among its programs. |
| [sound-processes](workers/sound-processes.md) | Current | A failure counts only in a process that has not just failed. |
| [stopping-lost-runs](workers/stopping-lost-runs.md) | Current | Stopping a run that has lost its claim. |
| [verdicts](workers/verdicts.md) | Replaced | Deriving a worker's exit code from the evidence against its machine. Any parked job is now an error. |
| [doubts-about-workers](workers/doubts-about-workers.md) | Current | One walk of the claims whose workers are alive. |
| [whose-fault](workers/whose-fault.md) | Current | One verdict on a failed run, in which the cluster's trouble costs no try. |
| [worker-loop](workers/worker-loop.md) | [Partly replaced](requests/ints-and-floats.md) | Whether a failure is the job's or the machine's. |
| [working-ahead](workers/working-ahead.md) | Current | Claiming jobs before they are needed. |

## Python

The Python library, and how its functions reach other processes.

| Entry | State | Subject |
|---|---|---|
| [copying-calls](python/copying-calls.md) | [Replaced](python/import-and-compare.md) | One copier for futures and `space.work`. |
| [futures](python/futures.md) | Current | Futures as jobs, with an active-learning screen. |
| [import-and-compare](python/import-and-compare.md) | [Replaced](python/nothing-runs-twice.md) | A child imported the program, and compared its state with the parent's. |
| [nothing-runs-twice](python/nothing-runs-twice.md) | Current | A child runs nothing that the program has already run. It has [a patch](python/nothing-runs-twice.patch). |
| [python-children](python/python-children.md) | [Replaced](python/python-new-interpreters.md) | Children that were forked from the program. |
| [python-client](python/python-client.md) | Current | One thread owns the protocol, so no interrupt loses a tuple. |
| [python-habits](python/python-habits.md) | Current | `load`, `table` and `set` in Python. |
| [python-new-interpreters](python/python-new-interpreters.md) | [Partly replaced](python/nothing-runs-twice.md) | `space.work` on the Go loop, with new interpreters as children. |
| [python-rate](python/python-rate.md) | Record | How many jobs one worker does in a second. |
| [python-work](python/python-work.md) | [Replaced](python/python-new-interpreters.md) | Python's own worker loop, up to release 0.3. |
| [copied-sets](python/copied-sets.md) | Current | Why a copied set is a subclass. |
| [traps](python/traps.md) | Current | A variable that is not copied refuses when it is used. It has [a patch](python/traps-without-guesses.patch). |

## Files

Loading, exporting and backing up.

| Entry | State | Subject |
|---|---|---|
| [backup](files/backup.md) | Current | A backup of all shards at one instant. |
| [buckets](files/buckets.md) | Current | Reading and writing object stores. |
| [continuous-backup](files/continuous-backup.md) | Current | Backups as layers upon the last one. |
| [drain](files/drain.md) | Current | A drain that loses and repeats nothing when it is killed. |
| [fast-files](files/fast-files.md) | Current | Reading and writing files on all cores. |
| [first-rows](files/first-rows.md) | Current | Deciding whether a file's first row is a header. |
| [held-parts](files/held-parts.md) | Current | A drain goes on taking while its parts wait for a backup. |
| [load-exactly-once](files/load-exactly-once.md) | Current | Loading a file again adds no duplicate. |
| [many-files](files/many-files.md) | Current | Loading a folder of thousands of files. |
| [one-rule-for-loads](files/one-rule-for-loads.md) | Current | One rule for the rows of files, pipes and repeated loads. |
| [overlapping-loads](files/overlapping-loads.md) | Current | Refusing a load that overlaps an earlier one. |
| [reading-files](files/reading-files.md) | Current | Reading tables as people save them. |

## Storage

The log, the store, its indexes, and disks that fill or fail.

| Entry | State | Subject |
|---|---|---|
| [a-full-disk](storage/a-full-disk.md) | Current | A full disk refuses growth, and nothing else. |
| [a-full-server](storage/a-full-server.md) | Current | One full server does not stop its shards. It has [a patch](storage/a-full-server-lags.patch). |
| [checkpoints](storage/checkpoints.md) | Current | Checkpoints that hardly hold the loop. |
| [cold-reads](storage/cold-reads.md) | Current | Keeping reads of the disk off the loop. |
| [columns](storage/columns.md) | Current | Results travel and are stored as columns. |
| [damage](storage/damage.md) | Current | A node gives up only what is damaged. |
| [full-disk](storage/full-disk.md) | [Partly replaced](storage/records-and-ballast.md) | Taking tuples out of a full disk. |
| [indexes](storage/indexes.md) | [Replaced](storage/sorted-runs.md) | The first indexes that built themselves. |
| [long-keys](storage/long-keys.md) | Current | Keeping long first fields out of Pebble's keys. |
| [many-shards](storage/many-shards.md) | Current | Making storage cheap on many shards. |
| [ranges](storage/ranges.md) | [Partly replaced](storage/sorted-runs.md) | Ranges and `top`, with their first indexes. |
| [receipts](storage/receipts.md) | Current | Telling a lone node's torn last batch from a damaged one. |
| [records-and-ballast](storage/records-and-ballast.md) | Current | Records count as growth, and a disk's reserve is held as a file. |
| [shared-log](storage/shared-log.md) | Current | One log for all of a node's Raft groups. |
| [sorted-runs](storage/sorted-runs.md) | Current | One kind of index for look-ups, ranges and `top`. |
| [storage](storage/storage.md) | Current | Tuples as packed blocks in ingested tables. |

## The cluster

Members, elections, faults, recovery and upgrades.

| Entry | State | Subject |
|---|---|---|
| [accepted-losses](cluster/accepted-losses.md) | [Replaced](cluster/recover.md) | How release 0.3 accepted a loss in place. |
| [asking-about-a-restored-disk](cluster/asking-about-a-restored-disk.md) | Current | The nodes ask the operator whether a disk was put back or cloned. |
| [branches](cluster/branches.md) | Current | Copies of a whole cluster begin a new branch. |
| [busy-is-not-dead](cluster/busy-is-not-dead.md) | Current | A late answer is not taken for a death. |
| [cluster-version](cluster/cluster-version.md) | Current | The version that lets nodes be upgraded one at a time. |
| [copied-folders](cluster/copied-folders.md) | Current | Two copies of a data folder never both count. |
| [crowds](cluster/crowds.md) | Current | Thousands of TLS clients that connect at once. |
| [elections](cluster/elections.md) | Current | Elections without Raft's timers. |
| [features-before-the-upgrade](cluster/features-before-the-upgrade.md) | Current | Clear refusals of new features on a cluster that is not yet upgraded. |
| [five-voters](cluster/five-voters.md) | Current | Five voters, and changing their number. |
| [founding](cluster/founding.md) | [Replaced](cluster/old-releases.md) | Why a second cluster could be founded beside one of 0.2. |
| [hand-overs](cluster/hand-overs.md) | Current | A change of members hands each shard over once. |
| [health](cluster/health.md) | [Partly replaced](requests/shares.md) | Sick servers, greedy clients and bounded memory. |
| [joins](cluster/joins.md) | Current | Servers that join, measured on 24 real ones. Patches: [one-copy-at-a-time](cluster/joins-one-copy-at-a-time.patch), [patient-windows](cluster/joins-patient-windows.patch). |
| [joint-memberships](cluster/joint-memberships.md) | Current | A move of a replica survives the loss of both its ends. |
| [leaving-nodes](cluster/leaving-nodes.md) | Current | When a drained or removed node may be wiped. |
| [links-under-faults](cluster/links-under-faults.md) | Current | Streams, outboxes and followers across partial partitions. |
| [membership](cluster/membership.md) | Current | Members, heartbeats and the catalog. |
| [old-releases](cluster/old-releases.md) | [Partly replaced](cluster/upgrades-start-from-05.md) | Ending support for running nodes of 0.1 and 0.2. |
| [recover](cluster/recover.md) | Current | Recovery from lost disks as a new branch. |
| [silent-nodes](cluster/silent-nodes.md) | Current | Noticing a frozen server sooner, and a witness that was not adopted. It has [a patch](cluster/silent-nodes-witness.patch). |
| [slow-links](cluster/slow-links.md) | Current | Links that are too slow for heartbeats. |
| [slow-networks](cluster/slow-networks.md) | Current | Moving work away from a node whose network has turned slow. |
| [upgrades-start-from-05](cluster/upgrades-start-from-05.md) | Current | Deleting what only nodes before 0.5 needed. |
| [vouching](cluster/vouching.md) | Current | Disks that may have gone back in time. |
| [zones](cluster/zones.md) | Current | Losing one of three zones at peak. |

## Wide bags

One bag on many shards.

| Entry | State | Subject |
|---|---|---|
| [dealing-jobs](wide/dealing-jobs.md) | Rejected | Moving a home's waiting jobs to the other shards. It has [a patch](wide/dealing-jobs.patch). |
| [crowds-of-waiters](wide/crowds-of-waiters.md) | Current | Thousands of waiters ask their shards in turns. |
| [growth](wide/growth.md) | Current | Keeping a job's cost the same on any size of cluster. |
| [running-messages](wide/running-messages.md) | Current | An update that waits holds up no later message. |
| [wide](wide/wide.md) | Record | Claims, 24 servers and 1,000 processes, before bags widened by themselves. |
| [wide-bags](wide/wide-bags.md) | Current | Spans and parts: the protocol. |
| [wide-recovery](wide/wide-recovery.md) | Current | Mending spans after a recovery. |
| [wide-routing](wide/wide-routing.md) | Current | How requests and workers find a wide bag's shards. It has [a patch](wide/wide-routing-rotas.patch). |
| [wide-updates](wide/wide-updates.md) | Current | Updates and moves of wide bags. |

## Operations

Deployment, access, and what operators see.

| Entry | State | Subject |
|---|---|---|
| [clouds](operations/clouds.md) | Current | Kubernetes, and workers that follow the queue. |
| [dashboard](operations/dashboard.md) | Current | The server parses and prints tuples for the dashboard. |
| [fleet-dashboard](operations/fleet-dashboard.md) | [Partly replaced](operations/showing-the-bill.md) | Showing a fleet's slots and lost time. |
| [local-users](operations/local-users.md) | Current | Keeping a machine's other users out. |
| [rotating-tokens](operations/rotating-tokens.md) | Current | Changing a token under a running client. |
| [showing-the-bill](operations/showing-the-bill.md) | Current | Showing a campaign's lost share, and its causes. |
| [slurm](operations/slurm.md) | Current | A cluster as Slurm jobs. |
| [time-left](operations/time-left.md) | Current | Estimating a campaign's remaining time. |
| [unattended](operations/unattended.md) | Current | Running unattended under real Slurm and Kubernetes. |

## Speed

Where the time went, what was tried against it, and the figures of each release.

| Entry | State | Subject |
|---|---|---|
| [cost-of-the-fixes-of-07](speed/cost-of-the-fixes-of-07.md) | Record | The first fixes of 0.7 beside release 0.6. |
| [back-half](speed/back-half.md) | Record | The timeline of a finish through consensus and the machine. |
| [baseline](speed/baseline.md) | Record | The first figures of the whole main job. |
| [batches](speed/batches.md) | Current | What limited the library's loop. |
| [beat](speed/beat.md) | [Replaced](speed/rounds.md) | Fewer wake-ups on a busy node. |
| [boots-and-restarts](speed/boots-and-restarts.md) | Current | What a fleet's boot and a restart of busy servers cost. |
| [campaign-speed](speed/campaign-speed.md) | Record | The first round of speeding up the campaign. |
| [checking-benchmarks](speed/checking-benchmarks.md) | Current | Benchmarks check every job's result. |
| [cost-of-a-job](speed/cost-of-a-job.md) | Record | The servers' processor time for a job, with nine small gains. |
| [cost-of-release-05](speed/cost-of-release-05.md) | Record | What the fixes of 0.5 cost. |
| [cost-of-the-fixes](speed/cost-of-the-fixes.md) | Record | What the fixes of 0.3 cost. |
| [deep](speed/deep.md) | Record | Very large bags through real nodes. |
| [earlier-figures](speed/earlier-figures.md) | Record | The manual's figures for earlier releases. |
| [falling-behind](speed/falling-behind.md) | Record | Where the time goes when the servers fall behind, and the targets of 0.7. |
| [figures-of-0.4](speed/figures-of-0.4.md) | Record | Every run of the last measurements of 0.4. |
| [fleet-benchmark](speed/fleet-benchmark.md) | [Partly replaced](speed/whole-bill.md) | Measuring a fleet's lost time. |
| [followers-off-the-loop](speed/followers-off-the-loop.md) | Current | Applying followers' entries on another core. |
| [front-half](speed/front-half.md) | Record | Sockets, hand-offs and the gateway, and why separate runs misled. |
| [fuller-requests](speed/fuller-requests.md) | Current | A busy cluster gets fewer and fuller requests. |
| [huge-pages](speed/huge-pages.md) | Rejected | Huge pages for a node's heap. It has [a patch](speed/huge-pages.patch). |
| [interfaces](speed/interfaces.md) | Record | The same work through Go, Python, HTTP and the command line. |
| [large-servers](speed/large-servers.md) | Record | Using a server with many cores. |
| [main-number](speed/main-number.md) | Record | Measuring jobs a second at a bounded p99. |
| [many-slots-in-one-process](speed/many-slots-in-one-process.md) | Current | Starting a million slots from one load generator. It has [a patch](speed/many-slots-in-one-process-servers.patch). |
| [million-rehearsal](speed/million-rehearsal.md) | Record | A million slots on real machines. |
| [not-adopted](speed/not-adopted.md) | Rejected | A finish in one round, a voter that is marked away, and other ways to a faster node. Its models are in [models](models). |
| [one-job-at-a-time](speed/one-job-at-a-time.md) | Record | Workers that wait for each finish, in wide bags. It has [a patch](speed/one-job-at-a-time-idle-goroutines.patch). |
| [plain-operations](speed/plain-operations.md) | Record | The cost of a plain write and take. |
| [real-machines](speed/real-machines.md) | Record | Runs on separate machines. |
| [rehearsal](speed/rehearsal.md) | Record | Three rehearsals of a full campaign with faults. |
| [rounds](speed/rounds.md) | Current | Work that is in no hurry runs in rounds of the clock. It has [a patch](speed/rounds-monitor.patch). |
| [scattered-moves](speed/scattered-moves.md) | Record | Why moving scattered matches is slow. |
| [small-servers](speed/small-servers.md) | Current | Servers that are too small for a fleet's boot. |
| [tails](speed/tails.md) | Record | Stalls and waits, as a worker feels them. |
| [targets-of-07](speed/targets-of-07.md) | Record | The targets of 0.7, measured against 0.6. |
| [targets-of-speed](speed/targets-of-speed.md) | Record | The targets of 0.6, measured against 0.5. |
| [thousand-nodes](speed/thousand-nodes.md) | Current | Why a thousand nodes were slow to form. |
| [two-ends](speed/two-ends.md) | Current | The time that a fleet loses at its start and its end. It has [a patch](speed/two-ends-early-parts.patch). |
| [unpacking-ahead](speed/unpacking-ahead.md) | Current | Unpacking a large entry while it waits for its commit. |
| [wake-ups](speed/wake-ups.md) | Current | Where a lone request's time went. |
| [waves-of-saves](speed/waves-of-saves.md) | Current | Large states take turns. It has patches for [windows](speed/waves-of-saves-windows.patch) and for [writing once](speed/waves-of-saves-writing-once.patch). |
| [where-the-time-goes](speed/where-the-time-goes.md) | Record | The parts of a million slots' lost time. |
| [whole-bill](speed/whole-bill.md) | Current | Measuring a campaign from first boot to last result. |

## Checks

The fault tests, and each independent check or review with what it found.

| Entry | State | Subject |
|---|---|---|
| [ageing](checks/ageing.md) | Record | Ninety minutes of a campaign with saves, backups and restarts, and what grew. |
| [python-misses-an-early-sign](checks/python-misses-an-early-sign.md) | Record | A lead from a test that failed by chance. |
| [audit-of-silent-faults](checks/audit-of-silent-faults.md) | Record | A second check of the fixes for lost data and silent campaigns. |
| [breaking-backups-and-rates](checks/breaking-backups-and-rates.md) | Record | A try at breaking continuous backups, rates and timed pauses. |
| [breaking-saves](checks/breaking-saves.md) | Record | A try at breaking saves, notices and second copies. |
| [breaking-the-speed-work](checks/breaking-the-speed-work.md) | Record | A try at breaking the speed work of 0.6. |
| [check-of-0.4](checks/check-of-0.4.md) | Record | An independent check during the work on 0.4. |
| [check-of-features](checks/check-of-features.md) | Record | The features of 0.4, checked together. It has [a patch](checks/check-of-features.patch). |
| [check-of-the-release](checks/check-of-the-release.md) | Record | The independent check of release 0.4. It has [a patch](checks/check-of-the-release.patch). |
| [check-of-wide-bags](checks/check-of-wide-bags.md) | Record | An independent check of wide bags and the batching loop. Patches: [old-library](checks/check-of-wide-bags-old-library.patch), [main](checks/check-of-wide-bags.patch). |
| [checking-the-fast-paths](checks/checking-the-fast-paths.md) | Record | Each shortcut on a job's path, read against the promises. |
| [checking-wide-bags](checks/checking-wide-bags.md) | Current | Making spans change under every workload. |
| [checks-of-changed-simulations](checks/checks-of-changed-simulations.md) | Record | The simulation and upgrade tests that changed for 0.6. |
| [checks-of-changed-tests](checks/checks-of-changed-tests.md) | Record | The tests that changed for 0.5. |
| [fault-check](checks/fault-check.md) | Current | The design of the check on real processes. |
| [final-check](checks/final-check.md) | Record | The last checks of releases 0.1 and 0.2. |
| [five-replicas](checks/five-replicas.md) | Record | The bound of 5 s with five replicas. |
| [fourth-reading-of-0.6](checks/fourth-reading-of-0.6.md) | Record | The last tests that changed in 0.6. |
| [long-fault-checks-of-0.6](checks/long-fault-checks-of-0.6.md) | Record | Thirteen long checks that broke the bound of 5 s, and why HTTP requests started over. Patch: [wider-windows](checks/long-fault-checks-of-0.6-wider-windows.patch). |
| [long-stalls](checks/long-stalls.md) | Record | The causes of three stalls of over five seconds. |
| [machine-scripts](checks/machine-scripts.md) | Current | Scripts for each pair of the state machine's features. |
| [reading-raft-and-pebble](checks/reading-raft-and-pebble.md) | Record | The code, read against the source of Raft and Pebble. |
| [planted-bugs-of-0.6](checks/planted-bugs-of-0.6.md) | Record | Which planted bugs were run for 0.6, and which were missed. |
| [record-of-release-05](checks/record-of-release-05.md) | Record | The last independent check of 0.5. |
| [record-of-saves-and-copies](checks/record-of-saves-and-copies.md) | Record | Saves and second copies under faults. |
| [record-of-the-release-0.6](checks/record-of-the-release-0.6.md) | Record | The last independent check of 0.6. |
| [record-of-the-rules](checks/record-of-the-rules.md) | Record | The rules of 0.6 under faults. |
| [record-of-the-speed-work](checks/record-of-the-speed-work.md) | Record | The speed work of 0.6 under faults. |
| [review](checks/review.md) | Record | The first review of the request path, the store and the libraries. |
| [review-consensus](checks/review-consensus.md) | Record | A review of consensus and membership. |
| [review-log](checks/review-log.md) | Record | A review of the log and of the use of Raft. |
| [review-of-changed-tests](checks/review-of-changed-tests.md) | Record | The tests that changed for 0.4. |
| [review-requests](checks/review-requests.md) | Record | A review of the request path. |
| [review-steering](checks/review-steering.md) | Record | A review of priorities, delays, moves and ranges. |
| [review-working-ahead](checks/review-working-ahead.md) | Record | A review of working ahead and of leases. |
| [second-reading-of-0.6](checks/second-reading-of-0.6.md) | Record | The features of 0.6 together, and its changed tests. |
| [shortcuts](checks/shortcuts.md) | Record | Six shortcuts of release 0.1 that broke promises. |
| [simulation](checks/simulation.md) | Current | The seeded simulation, and what it found. |
| [stricter-checks](checks/stricter-checks.md) | Record | Making loosened fault tests strict again. |
| [suspicions](checks/suspicions.md) | Record | What became of the suspicions about 0.2. |
| [suspicions-of-0.4](checks/suspicions-of-0.4.md) | Record | What became of the suspicions about 0.4. |
| [third-reading-of-0.6](checks/third-reading-of-0.6.md) | Record | The tests that changed later in 0.6. |
| [try-at-breaking-features](checks/try-at-breaking-features.md) | Record | A try at breaking the features of 0.4. |
| [two-leads-of-0.7](checks/two-leads-of-0.7.md) | Record | A `wait` that never ended and a silent exit, neither of which was reproduced. |

## The code and the manual

How both are laid out, and how newcomers fared with them.

| Entry | State | Subject |
|---|---|---|
| [adding-a-setting](project/adding-a-setting.md) | Record | An outsider adds a setting by the architecture page. It has [a patch](project/adding-a-setting.patch). |
| [contradictions-of-0.6](project/contradictions-of-0.6.md) | Record | Where the manual disagreed with itself, and how each place was settled. |
| [manual](project/manual.md) | Current | Why and how the manual was rewritten. |
| [new-user](project/new-user.md) | Record | A first try from the README alone. |
| [rooms-of-the-gateway](project/rooms-of-the-gateway.md) | Current | Splitting the gateway by who owns the state. |
| [rooms-of-the-leader](project/rooms-of-the-leader.md) | Current | Splitting the leader in the same way. |
| [rooms-of-the-machine](project/rooms-of-the-machine.md) | Current | Splitting the state machine in the same way. |
| [the-manual-and-its-promises](project/the-manual-and-its-promises.md) | Record | The manual of 0.3, read against a list of its promises. |
| [thresholds](project/thresholds.md) | Record | The thresholds and rare cases that the manual of 0.4 left out. |
