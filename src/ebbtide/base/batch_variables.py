"""The variables by which the commands of a batch script find their batch."""

BATCH_VARIABLE = "EBBTIDE_BATCH"  # its supervisor's process id, a colon, and a random word: see `cli/batch/gate.py`
ARRAY_VARIABLE = "EBBTIDE_BATCH_ARRAY"  # the process that leads all the tasks of its array
# The Python that runs its launchers. If this is empty, the library of `fabric/c/launchers.c` does nothing.
PYTHON_VARIABLE = "EBBTIDE_BATCH_PYTHON"
