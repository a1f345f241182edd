# `allreduce` and `--save` round integers, and `Sweep.product` misorders a set

Status: fixed

**Found by** independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A sum of an `int` over 2^53 and another block's `np.sum([])` was rounded. | The paths for Python's numbers skipped the check. | They are taken only if no integer meets a float. The job otherwise fails where one would be rounded. |
| In a group of one block, `"any"` gave integers, which as a mask select other elements. | Only combining made booleans. | The operand is converted first. |
| `Sweep.product` with a set as an axis gave results in another order than the caller's cases. | It made a list before the check for a set. | Each axis is checked. |
| `--save` wrote a `range` that crosses 2^63 as floats. | Only lists and tuples were checked by element. | So is a `range`. |

**Cost.** Its effect on speed was not measured.

**Tests.** `tests/job/test_collectives.py`, `tests/job/test_helpers.py` and `tests/data/test_saving.py`.
