# The live page disagrees with the commands

Status: fixed

**Found by** an independent tester (a model), in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The queue was in order of submission, and could hide the next job. | `views.fleet` cut the list without sorting it. | It sorts by place, which the page shows with the priority. |
| A log lacked lines with no mark, lines were torn, and "completed" came before the last output. | The page took each entry for whole lines, and ignored its rank, offset and time. | `log.js` follows each stream by its offsets, marks gaps, and sets Ebbtide's remarks apart. The card names `ebbtide logs` for the rest. |
| A user took the pool's bill for their own. | The tiles did not say whose it was. | They do. |
| A log stayed after `unshare`, a reader was offered a resume, and a viewer got no reason for `--after`. | Each view was cut by a right other than the one that it needs. | The log goes with the right to read, the offer needs the right to steer, and that reason is part of the outline. |

**Test.** `tests/web/test_true_pages.py`.
