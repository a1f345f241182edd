"""Slurm's variables. They describe one allocation, with its tasks spread evenly, to a script and to its steps."""

import getpass
import math
import os
import socket
from collections.abc import Mapping, Sequence
from itertools import groupby, pairwise

from ebbtide.cli.batch import values
from ebbtide.cli.batch.directives import Directives
from ebbtide.job.steps import tasks_per_node

_OLDER_NAMES = {"JOB_ID": "JOBID", "NTASKS": "NPROCS", "JOB_NUM_NODES": "NNODES", "STEP_ID": "STEPID"}
_OF_A_SCRIPT_ALONE = "SLURM_PROCID", "SLURM_LOCALID", "SLURM_NODEID", "SLURM_GTIDS"
# Ranks get no list of nodes, from which an MPI would conclude that Slurm has launched them.
_FOR_RANKS = """JOB_ID JOBID JOB_NAME JOB_UID JOB_GID JOB_USER JOB_PARTITION JOB_ACCOUNT JOB_QOS SUBMIT_HOST
    CLUSTER_NAME NTASKS NPROCS JOB_NUM_NODES NNODES NTASKS_PER_NODE TASKS_PER_NODE CPUS_PER_TASK CPUS_ON_NODE
    JOB_CPUS_PER_NODE MEM_PER_NODE MEM_PER_CPU EXPORT_ENV"""


def host_name() -> str:
    return socket.gethostname().partition(".")[0]


def of_a_script(directives: Directives, batch: str, inherited: Mapping[str, str]) -> dict[str, str]:
    """The script's whole environment, with nothing of an allocation around this command."""
    asked, unused = directives, directives.unused_values
    ntasks = asked.ntasks or (asked.ntasks_per_node and asked.ntasks_per_node * (asked.nodes or 1))
    nodes = asked.nodes or (math.ceil(ntasks / asked.ntasks_per_node) if ntasks and asked.ntasks_per_node else 1)
    tasks = tasks_per_node(ntasks or nodes, nodes)
    cpus = [(asked.ntasks_per_node or count) * (asked.cpus_per_task or 1) for count in tasks]
    # Only a real node could tell these counts, and a script must not take a guess for its number of ranks.
    are_tasks_known = ntasks or unused.keys().isdisjoint(["ntasks-per-socket", "ntasks-per-core", "ntasks-per-gpu"])
    are_cpus_known = are_tasks_known and "exclusive" not in unused
    slurm = {
        "JOB_ID": batch,
        "JOB_NAME": asked.job_name,
        "JOB_UID": os.getuid(),
        "JOB_GID": os.getgid(),
        "JOB_USER": getpass.getuser(),
        "JOB_PARTITION": unused.get("partition"),
        "JOB_ACCOUNT": unused.get("account"),
        "JOB_QOS": unused.get("qos"),
        "SUBMIT_DIR": os.getcwd(),
        "SUBMIT_HOST": socket.gethostname(),
        "CLUSTER_NAME": "ebbtide",
        "NTASKS": ntasks,
        "JOB_NUM_NODES": len(tasks),
        "NTASKS_PER_NODE": asked.ntasks_per_node,
        "NTASKS_PER_SOCKET": unused.get("ntasks-per-socket"),
        "NTASKS_PER_CORE": unused.get("ntasks-per-core"),
        "NTASKS_PER_GPU": unused.get("ntasks-per-gpu"),
        "TASKS_PER_NODE": _compressed(tasks) if are_tasks_known else None,
        "CPUS_PER_TASK": asked.cpus_per_task,
        "CPUS_ON_NODE": cpus[0] if are_cpus_known else None,
        "JOB_CPUS_PER_NODE": _compressed(cpus) if are_cpus_known else None,
        "MEM_PER_NODE": values.megabytes(unused.get("mem", "")),
        "MEM_PER_CPU": values.megabytes(unused.get("mem-per-cpu", "")),
        "EXPORT_ENV": asked.export and asked.export.text,
    }
    own = {name: value for name, value in inherited.items() if not name.startswith("SLURM_")}
    place = dict.fromkeys(_OF_A_SCRIPT_ALONE, "0") | {"SLURMD_NODENAME": host_name()}
    return (asked.export or values.Export()).for_a_script(own) | place | _named(slurm)


def of_an_array_task(array: values.Array, batch: str, index: int, job: str) -> dict[str, str]:
    steps = {later - earlier for earlier, later in pairwise(array.indices)}
    slurm = {
        "JOB_ID": job,
        "ARRAY_JOB_ID": batch,
        "ARRAY_TASK_ID": index,
        "ARRAY_TASK_COUNT": len(array.indices),
        "ARRAY_TASK_MIN": array.indices[0],
        "ARRAY_TASK_MAX": array.indices[-1],
        "ARRAY_TASK_STEP": steps.pop() if len(steps) == 1 else 1,
    }
    return _named(slurm)


def of_ranks(script: Mapping[str, str]) -> dict[str, str]:
    """What the ranks of any launcher get, of those variables that a job would otherwise leave behind."""
    return {name: script[name] for short in _FOR_RANKS.split() if (name := f"SLURM_{short}") in script}


def of_a_step(number: int, tasks: Sequence[int], name: str | None, threads: int | None) -> dict[str, str]:
    """What `srun` sets over those. `tasks` has a count for each node. Each rank adds its own: see `job/steps.py`."""
    slurm = {
        "STEP_ID": number,
        "JOB_NAME": name,
        "NTASKS": sum(tasks),
        "NNODES": len(tasks),
        "TASKS_PER_NODE": _compressed(tasks),
        "STEP_NUM_TASKS": sum(tasks),
        "STEP_NUM_NODES": len(tasks),
        "STEP_TASKS_PER_NODE": _compressed(tasks),
        "CPUS_PER_TASK": threads,
    }
    return _named(slurm)


def _named(slurm: Mapping[str, object]) -> dict[str, str]:
    given = {name: str(value) for name, value in slurm.items() if value is not None}
    return {f"SLURM_{one}": value for name, value in given.items() for one in (name, _OLDER_NAMES.get(name, name))}


def _compressed(counts: Sequence[int]) -> str:
    """Slurm writes 3, 3, 2 as `3(x2),2`."""
    runs = [(count, len(list(same))) for count, same in groupby(counts)]
    return ",".join(f"{count}(x{length})" if length > 1 else str(count) for count, length in runs)
