# What a job hands on, and what counts as a rank's work

## The problem

A listing holds whatever differs from the shipped files. That was taken for "what this tree's ranks have done". But a tree also gets files from `--files-from`,
from `--from`, from the one directory that it had before `resume --folders each`, and from `put`. An independent tester (a model) showed [three wrong answers](bugs/given-files-pass-for-a-trees-work.md) that come from this.

## Options

| Option | Outcome |
| --- | --- |
| Add the inherited files to the shipped ones | Listings would be true. But the last job of a chain must return the whole chain's files, so every reader would need a second listing, and a resumption has no bundle to add to. |
| Compare ranks' versions by time | Times come from several hosts' clocks. |
| A flag that the first change clears | A file is also stored again when its stream is mostly unused, or when it was only opened. And a flag cannot tell the third job which versions the user may have fetched. |
| The digests that the name was given | Tried first. It loses one rank's `chmod`, knows no placeholder, and lets an old removal take any later file with the same contents, such as an empty marker. |
| **The versions that the name was given: mode, size, time and digest** | Chosen (`store/given.py`). |

## The rules

- A version that is as it was given, or as it was put, counts only if no rank has changed the name. It is never a part. That is how a shipped file has always behaved.
- Removing a given name leaves an entry.
- A `put` is not handed on, unless the job has changed the file since. It steered one job, and the user's folder says what the next should have.
- The next job accepts any version that the chain has made, **from the newest that the user's folder has had.** Accepting all of them, and the shipped ones too, was simpler.
  But a user who goes back to an older version would then be overruled in silence. At most 64 are kept, and an older one stops the job by name.
- A removal goes down the chain while the user may still fetch the file from the job that made it. After the next job it takes only that very file, known by its time too.
- With `--from`, each rank's own work stays its own, so the one rank that wrote a file still decides.

A rank that moves during a save leaves the entries of its changed names behind, since their streams may be dropped. So `Base.given` carries their versions.

## What remains

A job that an earlier release has saved with `--folders each` has no such notes for the files that it had been given by then. Its unlike versions still all come back, as parts, with the remark that several ranks wrote them.
