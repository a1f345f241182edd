# A term is a set of fresh processes

**Problem.** After a crash, the survivors must forget everything since the last saved iteration, and must never again act
for the old term. A surviving worker may be anywhere: half-way through a C kernel, with twenty greenlets parked inside
user code, a parcel half sent and an upload running in a thread.

**Options.**

1. *Reuse the survivors.* Unwind the greenlets, drain the links, cancel the upload, and tag every message with its term.
   It saves a fork. But a worker that holds the GIL cannot be told, user code can catch the unwinding, and each piece of
   leftover state is a way to mix two terms. Not built.
2. *Kill them all and fork again.* A process belongs to one term for life. The term is part of what a link's handshake
   proves, so no message needs checking for it, and "a worker never serves an older term" is true by construction.
   The cost is start-up: 180 ms for a spawned Python, and often over 300 ms more for a solver that imports SciPy.

**Choice.** The second, with the cost taken out elsewhere: the agent keeps a template process for each job, with the
job's code already loaded, and forks seats from it. The recovery times that this gives are in `docs/performance.md`.

**What followed from it.**

- A broken link between two members simply ends the term. There is no resend layer, and so no sequence numbers or
  replay buffers on the hot path.
- Any exception in our own runtime ends its process. That is always safe, so nothing catches and carries on.
- A damaged checkpoint needs no special state. The next term begins from the one before, or from setup, and since jobs
  are deterministic it recomputes the same bits. Output is published through a chain that hangs off the manifest, so
  each manifest is a whole history by itself, and going back cannot double anything.

**When a live coordinator is not enough.** At first a machine stayed on, with no controller, for as long as its job had a
live coordinator. The seeded simulation showed finished jobs losing their unsaved work that way, so we made a finishing
coordinator keep its workers' machines on too (`7e7dfc0`). The live leak measurements then showed the other side: a job
that had ended, or that waited for a frozen machine, was still billed after 200 s, and would have been for ever. The two
minutes are a promise and unsaved work can be recomputed, so a machine now stays on only while its job's iterations end.
