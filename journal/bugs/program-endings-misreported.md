# Three reports of a program's end were false or unmarked

Status: fixed

**Found by** an independent tester (a model).

| what happened | cause | fix |
| --- | --- | --- |
| A deadlock named a rank from which there was only a standing receive. | The oldest open receive was named. | The waiting call's own receive is named. Failing that, all open ones must agree, or nobody is named. |
| A crash in `./a; ./b` was reported as a second program that started too early. | The rank still counted as joined. | The first program's death comes first. |
| Remarks on a submission, and a deadlock's further lines, lacked `ebbtide: `. | They were logged, or followed a line break. | Each line is marked. |

**Cost.** It was not measured.

**Test.** `tests/programs/test_ending_reports.py`, and `tests/programs/test_deadlocks.py`.
