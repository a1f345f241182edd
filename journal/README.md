# The journal

Each entry is one design decision: the problem, the options with their numbers, what failed, and the choice. An entry describes its own day, and the later ones may have
replaced it. [The architecture](../docs/architecture.md) describes the present. [`bugs`](bugs) has a file for each bug, and [the known issues](../docs/known-issues.md) list the open ones.

## The bill, and how it is measured

- [A benchmark of the bill that can tell](bill-benchmark.md)
- [The bill on separate machines](bill-on-separate-machines.md)
- [Lending costs 2%, and the first job of 120 ranks was late](first-wide-job.md)
- [Where the bill goes](where-the-bill-goes.md)
- [A fleet of real solvers](real-fleet.md)
- [The fleet's bill, once every rank is a process](fleet-of-processes.md)
- [A fleet in which every job is memory-bound](memory-bound-fleet.md)
- [Forecasting the bill from an ordinary run](forecasting-the-bill.md)
- [What `cost` compares a job with](saving-against-fixed-size.md)
- [A demo that saves](demo-that-saves.md)
- [A demo that measures itself](demo.md) (superseded)

## Choosing sizes, and placing jobs

- [Steering by measured load](steering-by-load.md)
- [Steering at scale](steering-at-scale.md)
- [Restoring the promises that steering by load had eased](restoring-the-steerings-promises.md)
- [Admitting by load](admitting-by-load.md)
- [A queue for a team, without guessing run times](queue.md)
- [Who waits when slots are short](shortage-and-starts.md)
- [Turning fewer workers into fewer machines](packing-and-draining.md)
- [Sharing cores only with the slack to leave them](slack-to-leave.md)
- [Sharing cores on machines that differ in speed](uneven-machines.md)
- [Choosing a job's size](sizing-policy.md)
- [Claims and shapes: the policy for shared cores](claims-and-shapes.md)
- [Allocating by claims](allocator-by-claims.md)
- [Lodging in idle time](lodging-in-idle-time.md)
- [Which jobs can share a machine, and who goes first](guests.md)
- [Why a stencil was late among neighbours](newcomers-and-the-allocator.md)
- [When to stop making up for communication](making-up-for-communication.md)
- [Late jobs on rough hosts](rough-hosts.md) (superseded)
- [Dealing blocks to workers](partitioning.md)
- [Maps that fray](frayed-maps.md)
- [Who evens out a job's load](who-evens-the-load.md)
- [What a job needs: threads, memory and its own Python](what-a-job-needs.md)

## The fixed-size time, and slack

- [The baseline](baseline.md)
- [The baseline on shared cores](baseline-on-shared-cores.md)
- [The baseline of a job that is spread, and has neighbours](baseline-with-neighbours.md)
- [Changing work must not pass for a slow core](baseline-and-changing-work.md)
- [Why the baseline of a job with spare ranks was too low](baseline-and-the-slowest-core.md)
- [Why baselines were too low on rented machines](baseline-on-rented-machines.md)
- [One clock for the fixed-size time](fixed-size-clock.md)
- [Telling a rank's waits from its work](ranks-waits-and-clock.md)
- [A baseline without our own overhead](honest-clock.md)
- [The shadow clock, and what must not look like slack](shadow-clock.md)
- [The shadow clock on real cores](shadow-clock-on-real-cores.md)

## Sharing cores

- [Sharing a machine by control groups](cores-by-control-groups.md)
- [Sharing cores through the kernel](cores-through-the-kernel.md)
- [The core scheduler](core-scheduler.md)
- [A job's whole cores are pooled](pooled-cores.md)
- [Waiting on shared cores](waiting-on-shared-cores.md)
- [A worker that computes must not sleep in its waits](polling-and-sleeping.md)
- [The turn of a sleep](turn-of-a-sleep.md)
- [Sharing cores on hosts that are short of CPU](one-core-hosts.md)
- [Talkative blocks move themselves to idle cores](roaming-blocks.md)
- [What a talkative job loses on a machine of its own](slowest-cores.md)
- [Why blocks that share a core were slow, and what cured most of it](cold-caches.md)
- [A worker for each core](worker-for-each-core.md)

## Overheads

- [The fixed costs of a rank](fixed-costs.md)
- [Starts and ends](starts-and-ends.md)
- [What workers cost](what-workers-cost.md)
- [What the fixes to messages and files cost](what-right-answers-cost.md)
- [A worker's CPU for each block](worker-cpu.md)
- [Forking ranks from a template](rank-templates.md)
- [Traced file calls](traced-file-calls.md)
- [Appends without a stop](appends-without-a-stop.md)

## Resizing a running job

- [Naming each iteration one ahead](naming-ahead.md)
- [Holding ranks before anything is announced](holding-ranks.md)
- [Draining ranks](draining-ranks.md)
- [Rounds of a program that has no steps](rounds-of-a-program.md)
- [Which speed-ups of a resize are worth their code](what-a-resize-needs.md)
- [A resize of small state](small-resizes.md)
- [Hiding the move of large state](moving-large-state.md)
- [Large state behind slow links](slow-links.md)
- [Leaving a slow link](leaving-slow-links.md)
- [A term is a set of fresh processes](terms-are-fresh-processes.md)

## Saving and restoring a rank

- [Saving a rank: our own snapshotter, and not CRIU or DMTCP](own-snapshots.md)
- [A closed table of system calls, descriptors and mappings](closed-table.md)
- [Moving ranks where there are no namespaces](plain-mode.md)
- [What a mapping or a deleted file holds](what-a-mapping-holds.md)
- [Copying only the pages that a rank has written](changed-pages.md)
- [Reading the CPU time after a move](cpu-time-after-a-move.md)
- [Restoring ranks from a mould](moulds.md)
- [The keeper, and the seam between a rank and its worker](keeper-and-seam.md)
- [What it takes for a job to give the same bits anywhere](same-bits.md)
- [Machines that compute differently](unlike-machines.md)

## Messages

- [A stock MPI over our own libfabric](mpi-over-our-libfabric.md)
- [Building the message library](building-the-message-library.md)
- [Short collectives, and long messages](short-collectives.md)
- [Drawn datatypes and calls](drawn-calls.md)
- [Small messages between ranks that share a core](small-messages.md)
- [Large messages between hosts](bulk-messages-between-hosts.md)
- [Encrypting the links between ranks](encrypting-ranks-links.md)
- [Links: who gets in, and what TLS costs](links.md)
- [The data plane](data-plane.md)
- [How a collective travels](collectives.md) (superseded)

## A job's files

- [A job changes only what it owns](a-job-changes-only-what-it-owns.md)
- [Races with an open](races-with-an-open.md)
- [Destroying bytes only through a descriptor](destroying-through-a-descriptor.md)
- [A job's files on a network file system](files-on-a-network-file-system.md)
- [Outside files in images](outside-files-in-images.md)
- [Folders that a job owns beside its directory](own-folders.md)
- [`run` syncs at every save, and keeps what it overwrites](syncing.md)
- [Steering a running job by edits](steering-by-edits.md)
- [What a job hands on, and what counts as a rank's work](what-a-job-hands-on.md)
- [Runs that append to one file](runs-that-append-to-one-file.md)
- [A program's copy mirrors the user's real paths](mirrored-paths.md)
- [A job's files are part of its checkpoints](files-in-checkpoints.md)
- [A rollback builds a new directory, and the journal is only ever read](job-directories.md)
- [Writing and uploading a user's files](users-files.md)
- [Sweeps, chains and cases of many files](sweeps-and-large-cases.md)
- [Shipping software that the hosts lack](shipping-environments.md)
- [A rank that expects another's file on its node stops the job](node-local-names.md)
- [Ranks keep their own directories until one needs another's file](private-directories.md) (superseded)
- [Private mode learns the ordinary habits, and buffers are flushed after every hook](files-like-mpiexec.md) (superseded)
- [Writes outside a job's directory are undone only where the job alone has written](writes-elsewhere.md) (superseded)
- [A question about a common log's length is heard where the program asks it](a-common-logs-length.md) (superseded)

## Python jobs

- [A block as a process on MPI](blocks-on-mpi.md)
- [Deleting the greenlet worker](one-runtime.md)
- [Who starts and ends MPI in a block](mpi-lifetime-in-a-block.md)
- [`ebbtide.run` takes a class, and carries nothing](run-takes-a-class.md)
- [A Python job ships its whole folder, and is first built as a confined rank](whole-folder-and-confined-build.md)
- [Starting new processes from something other than an image](starting-from-a-state.md)
- [Looking at a rank without acting on it](looking-without-acting.md)
- [Catching hidden state with `ebbtide check`](check.md)
- [Layouts and dtypes in the capitalised calls](array-layouts.md)
- [Workers that behave like `python job.py`](workers-like-scripts.md)
- [Each block as its own rank](blocks-as-ranks.md)
- [Running blocks on greenlets](block-engine.md)
- [What saving a block's variables costs](saving-variables.md)
- [Following C memory without a compiled part](following-c-memory.md)
- [A lost variable starts the job again](replays.md)
- [Catching hidden state on the cluster, and warming newcomers up](hidden-state.md) (superseded)
- [Giving the object of `ebbtide.run` to new processes](running-a-job-object.md) (superseded)
- [The first build runs in a copy](first-build-in-a-copy.md) (superseded)

## Checkpoints and fast copies

- [Fast copies: a second level of checkpoints](fast-copies.md)
- [Coded copies, and the memory that copies take](coded-copies.md)
- [Fast copies in a shortage of memory](copies-in-a-shortage.md)
- [How often a fleet may save](save-interval.md)
- [Turns at the checkpoint store](turns-at-the-store.md)
- [Saves that outlive their workers](saves-outlive-workers.md)
- [Only a save that has stopped advancing is given up](saves-that-advance.md)
- [Keeping the work of jobs that stop](saved-work.md)
- [Storing ranks' images](storing-images.md)
- [Storing fewer bytes](fewer-stored-bytes.md)
- [What a large checkpoint costs](checkpoint-copies.md)
- [The stages of a copy, a first checkpoint, a start and an end](costs-of-copies.md)
- [Bulk data, and damage](bulk-data.md)
- [Scrubbing the checkpoint store](scrubbing.md)
- [One list says what a job needs in the store](what-a-job-needs.md)
- [Keeping all that a job prints](whole-log.md)
- [Four ways in which 0.3.0 lost data](lost-data.md)
- [A full disk](full-disk.md)

## The stores

- [Who leads, in SQLite and in etcd](store-leadership.md)
- [Telling a store from whatever takes its place](store-marks.md)
- [More than three store hosts](store-growth.md)
- [Choosing a store node](choosing-a-store-node.md)
- [Telling a slow store from a bad machine](slow-store-or-bad-machine.md)
- [An etcd member that returns with an empty or old disk](etcd-returning-member.md)
- [etcd's versions, and defragmenting](etcd-versions-and-defragmenting.md)
- [Garage: absences, repair, and what "synced" means](garage-returning-node.md)
- [Why Garage was slow under the fault campaign](garage-under-load.md)
- [S3 and the environment](s3-and-the-environment.md)
- [Where the code and its services' documents disagreed](outside-services.md)

## The controller

- [The controller records before it acts](controller-record-before-acting.md)
- [A job's lifecycle, errors in the core, and the interface to a runtime](job-lifecycle.md)
- [Deciding that a machine is dead](failure-detection.md)
- [A job that no machine can start](failed-starts.md)
- [Agents that wait for a processor](starved-agents.md)
- [Deciding by a cause's kind](typed-causes.md)
- [One clock from leader to leader](cluster-clock.md)
- [Keeping every ended job](archive-of-ended-jobs.md)
- [One controller for 1,000 machines](controller-scale.md)
- [A controller that works in slices](controller-in-slices.md)
- [The controller under widened jobs](controller-with-shared-cores.md)
- [Bounded passes, and a leader for three times the fleet](bounded-passes.md)
- [A takeover at full size, and a leader with a backlog](takeover-and-backlog.md)
- [A takeover in fewer rounds, and a status that does not wait](takeover-in-fewer-rounds.md)
- [Chores at one moment](chores-at-one-moment.md)
- [Late requests, taken ports and slow readers](late-requests-ports-and-readers.md)

## Machines

- [The agent's processes](agent-processes.md)
- [Who may keep a machine on](leaks.md)
- [Own hosts: the host is the record, and rosters only repeat it](own-hosts.md)
- [Slurm as a provider](slurm.md)
- [EC2, and knowing that a machine never came up](ec2-and-the-reaper.md)
- [Falling back on other zones, types and markets](ec2-fallback.md)
- [The EC2 provider, held against what AWS documents](ec2-against-its-documents.md)
- [What a job does about a notice of preemption](spot-notices.md)
- [Choosing among spot offers](spot-pools.md)
- [The simulated cloud: hosts that say what they run](simulated-cloud-hosts.md)

## Commands, users and operating

- [`ebbtide run` in place of `mpiexec`](in-place-of-mpiexec.md)
- [A job outlives its terminal](attaching.md)
- [Running users' own scripts](batch.md)
- [How a batch starts and stops](how-a-batch-starts-and-stops.md)
- [Commands that start quickly, and a page with no dependencies](commands-and-pages.md)
- [Starting and stopping a cluster without a supervisor](up-and-down.md)
- [Operating: slow ranks, alerts and proxies](operating.md)
- [Tokens, rights and quotas for a team](people.md)
- [A job's environment and owner](submitters.md)
- [A wall between a rank and its worker](isolating-jobs.md)
- [A job's rights follow all who have had a hand in it](whose-work-a-job-holds.md)
- [A first use, from the docs alone](first-use.md)
- [The new user's trial, repeated](a-second-new-user.md)
- [`ebbtide run` beside `mpiexec`, in a user's habits](programs-tried-as-a-user.md)

## Simulating and replaying

- [Simulating measured load](simulating-measured-load.md)
- [What a replay measures, and from whom](replay-measures.md)
- [The replayed job: keeping to stated costs](replayed-job.md)
- [Simulating shared cores](simulating-shared-cores.md) (superseded)
- [Making the simulator fast enough to be honest](simulator.md) (superseded)

## Testing

- [The seeded simulation, and whether its judge can fail](seeded-simulation.md)
- [Judging the system from outside](audit-and-campaign.md)
- [Fault campaigns on busy cores](campaigns-on-busy-cores.md)
- [Checking clients' records against the manual](checking-clients-records.md)
- [The first check of ranks as processes, under load](first-check-under-load.md)
- [The check under load, with every job as processes](second-check-under-load.md)
- [Checking saved work, bulk data and the new data plane under faults](checking-saved-work.md)
- [Checking shared cores, block variables and stored files](checking-shared-cores.md)
- [A corpus of awkward jobs](corpus.md)
- [Drawn programs test the closed table](drawn-programs.md)
- [Requests that crash a controller](fuzzing-the-api.md)
- [Public programs across hosts](public-programs-across-hosts.md)
- [What the switch to processes broke on real clusters](real-clusters-after-the-switch.md)
- [400 jobs of both kinds on separate hosts](separate-hosts.md)
- [Where a fleet's time goes](where-the-time-goes.md)
- [Running the fleet](fleet-run.md)
- [Quick and slow tests](quick-and-slow-tests.md)
- [Unsteady tests](unsteady-tests.md)
- [A second look at the tests that were eased](eased-tests.md)
- [Why the test of mpi4py's suite is slow under load](mpi4py-test-under-load.md)

## The source and the manual

- [Layers, and what is passed in](layers.md)
- [Splitting the controller's job and its commands](splitting-the-controller.md)
- [Making the source smaller](source-size.md)
- [Releasing 0.6.0](releasing-060.md)
- [A few benchmark commands, and charts from a library](benchmark-commands.md)
- [A manual of half the length](a-short-manual.md)
- [What the README says of other tools](other-tools.md)
- [Upgrade steps that are no longer needed](withdrawn-upgrade-steps.md)

## Tables of figures

- [Breakdowns of the figures for 0.6.0](figures-for-060.md)
- [The figures of releases 0.2.0 to 0.5.0](figures-to-050.md)
- [Release 0.4.0 on a quiet machine](quiet-timings.md)
- [Measurements from 0.2.0 to 0.4.0](measurements.md)
