# A job's rights follow all who have had a hand in it

## The problem

Two guards went by who had submitted a job. The wall stood unless that had been an operator, and a sync wrote anywhere on the computer of the job's owner.
But a job runs whatever it is given. An independent tester (a model) [wrote a setuid file into another user's home](bugs/anothers-work-leaves-the-folder.md) through `--files-from`, did the like through `put`,
and [ran new code outside the wall](bugs/rights-outlast-their-end.md) as a former operator. The manual had admitted a part of this as a limit.

## The options

| option | against |
| --- | --- |
| Check the names in an edit, and localise the entries of another's listing as they are copied | A guest can replace the job's script, which then writes `../.profile` as the job's own work. |
| Mark each entry with its author | The same: code launders a mark. |
| Refuse `put` and `--from` between people | It ends what sharing is for. |
| Record the names of all who gave something, and ask about today's roles | A list in each record, and a user who is promoted would free old code from the wall. |
| **Two flags on the job, which never clear, and pass down each chain** | Coarse: one harmless edit of a colleague's keeps a job's `../results` from coming back in place. Chosen. |

`has_users_work` raises the wall, and `has_others_work` keeps a sync within the job's folders (`control/core/trust.py`). Edits, standard input, new `--unsaved` paths at a resume, `--from` and `--files-from` set them.
The tester had named only edits and files. We found the other two by listing every route that takes the right to steer, and asking which of them puts the caller's bytes or paths into the job.

## What we had not foreseen

- **A machine keeps a job's launch settings between attempts,** so a wall that depends on them would never rise for a job that is resumed soon. It now travels in each task's order, and is fixed as an attempt begins, so a resize cannot mix walled ranks with others.
- **A wall cannot be built round running ranks.** A user's `put` into an operator's running job could have suspended and resumed it unasked. That would hide a pause, and perhaps a stop at the first private file, behind a small edit. It is refused instead, with the step to take.
  A demoted operator's running job keeps its rights until its attempt ends. She could have copied the cluster's keys before, so nothing is lost by that.
- **The client's copy of a job's status can be older than the checkpoint that it reads.** So the flag comes in the same answer as the checkpoint.
- **A job that waits for another's files** takes the flags when the files are copied, and not at its submission, since a guest may edit the other meanwhile.

Records of 0.6.0 do not say who gave what. On a cluster with users, such a job counts as holding others' work if it has an edit or began from another job. Its wall stays as it was, since that code has run already.
