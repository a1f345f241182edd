# `ebbtide.run` drops a main block's seeds and settings without a word

Status: partly fixed

**Found by** an independent tester (a model). In [the trial of 30 scripts](../run-takes-a-class.md), 14 lost their value. We reproduced it with NumPy's seed.

**Cause.** Blocks import the job's file and call its class, as on a cluster, and so run no main block. Only the manual said so.

**Fix.** `run` reads the script that defines the class (`job/main_block.py`), and stops by name in two cases:

- The main block has seeded `random` or `numpy.random`, nothing has been drawn since, and the job's code draws from that generator and mentions no seed.
- The main block has assigned to a global, an item of one or a class's attribute that the job's code only reads, and the first build has another plain value there.

| option | why it lost |
| --- | --- |
| Carry the changes | It [could not be finished](../run-takes-a-class.md#the-options). |
| Compare the generators with a fresh import's | An unseeded one differs too, so every right script would stop. |
| Compare all globals with a fresh import's | A process id, a start time or a memo differs in a right script. |

**Cost.** The caller parses its script once more. A harmless setting that the job reads, such as a flag for logging, now stops it too.

**Left.** A seed that the caller has [drawn from itself](main-block-check-stops-right-scripts.md), or that is no integer in its code or variables. A library's settings, other generators, values that are not plain, and anything in a job whose class or code lies in another file. These have no closed list. `submit` runs no main block, and says nothing.

**Test.** `tests/rank/test_run.py` has scripts that stop, and right ones that must not. The expected failure, with the precision of `decimal`, is in `tests/known_issues/test_other_answers.py`.
