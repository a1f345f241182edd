"""What each event does to a job. A function here takes the `Job`, and changes its state through the job's transitions.

    allocation   its demand, and the allocator's grants and refusals
    reports      its runtime's members, progress and checkpoints
    offers       the checkpoints that the leader must see for itself
    loads        its measured load, and the policy that reads it
    recovery     lost tasks, broken attempts and rollbacks
    stops        suspending, cancelling and resuming, and the limits on time and cost
    steering     pins, new limits and sharing
    edits        the files that `ebbtide put` sends, and the boundary at which the job took them

All of a job's state is in the `Job` and its parts, so that `Job.transaction` can undo an event that raises.
"""
