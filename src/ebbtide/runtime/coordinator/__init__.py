"""A job's coordinator: the process that schedules its iterations, resizes it and takes its checkpoints.

Terms
    task        One process of a job, known by its number: a worker or a coordinator.
    attempt     One run of a job from a checkpoint or from setup. A crash ends it. The field `term` numbers it.
    epoch       A partition map (each block's owner), and the iteration from which it holds. Its owners are the members.
    boundary    The moment between two iterations. Blocks move and are copied only there.
    handoff     One change of members or of the map. Large state takes several boundaries, each called a wave.
    assignment  The tasks that the controller wants the job to have. It arrives in a `Directive`.

How a resize proceeds. The steps are numbered as in docs/architecture.md, where 1 to 3 are the controller's. The
messages are in `protocol/peer.py`, and the worker's side is in `worker/moves.py`.
    3. Record. The controller starts any new workers, and sends an assignment with a higher number.
       `Coordinator.on_directive` (core.py) hands it to `Reconfiguration` (reconfiguration.py).
    4. Prepare. Once the new workers listen, `Reconfiguration.advance` gets a target map from the performance model.
       `Handoff.orders` (handoff.py) turns that into a `Prepare` for each worker that is involved.
       While the job iterates, workers get ready for the ranks that they will take.
       Each answers `Ready`. If one is late or lost, the assignment is declined and the job goes on at its old size.
    5. Switch. `Boundaries` (boundaries.py) keeps an iteration's `Go` back, and has the ranks held. That `Go` then
       carries a new epoch from `Reconfiguration.next_epoch`, so all workers change maps at the same boundary.
       waves.py decides how many blocks move at each boundary. From here on, losing a participant ends the attempt.
    6. Migrate. At the boundary each old owner sends a rank's image to the new owner, who acknowledges it. The old
       owner reports `Cleared` once all its blocks are acknowledged.
    7. Release. `Attempt.needed` keeps a departing worker until it is cleared and its output is stored. Ranks that
       it has yet to store go to a worker that stays. Then the next report (reporting.py) omits it from `holding`,
       which alone lets the controller end it.
If the assignment names another coordinator, that one takes over at a later boundary (succession.py).

The other modules
    attempt.py       the state that all parts share
    failures.py      when the attempt cannot go on, and who is to blame
    rounds.py        the iterations in progress, and which workers have finished them
    checkpointer.py  when to take a checkpoint, and the one in progress; unrecorded.py holds it until it is recorded
    saves.py         which workers still owe what to a save or a fast copy
    turns.py         asks for a turn at the checkpoint store, and does without one while no controller runs
    copies.py        whether to make fast copies, how often, and on which machines
    rescue.py        saves the newest copy of a job that has failed, or has crashed while it was being suspended
    holds.py         drains and captures the ranks, before a wave or a checkpoint is announced
    edits.py         at which boundary the job takes each edit that `ebbtide put` has sent
    fences.py        the exchanges in which all ranks wait for each other, such as PMI's
    program.py       whether an MPI program gets anywhere, and its exit status
    last_output.py   has the workers store their last output before the job's failure is reported
    notices.py       saves before a preempted machine ends, or gives up a save that would hold the job on it
    limit.py         the job's limit on time or cost, while no controller enforces it
    meter.py         turns the workers' timings into input for the performance model
    rank_use.py      sums up how each rank spends its time, for a person to read
    watchdog.py      detects deadlocks and stalls
    shell.py         the sockets, store and clock; no other module here does I/O
"""
