"""A job's id, and its full id.

The id comes from the submission's key, so a later job, or a job of another cluster, can have the same one. The **full
id** adds the job's incarnation, which is drawn at random when it is submitted. Tasks, credentials and the checkpoint
store know a job by its full id alone, so nothing that one job leaves behind can pass for another's.

Jobs that were submitted before 0.5.0 have no incarnation, and their full id is their id.
"""


def full_id(id: str, incarnation: str) -> str:
    return f"{id}.{incarnation}" if incarnation else id


def plain_id(full: str) -> str:
    return full.partition(".")[0]


def incarnation_of(full: str) -> str:
    return full.partition(".")[2]
