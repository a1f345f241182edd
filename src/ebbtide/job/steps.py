"""How Slurm spreads tasks over nodes. Scripts and tasks compute with these numbers, though no rank stays on a node."""

from ebbtide.job.spec import Step


def tasks_per_node(tasks: int, nodes: int) -> list[int]:
    """As evenly as can be, with the fuller nodes first, and no node empty."""
    nodes = min(nodes, tasks)
    each, fuller = divmod(tasks, nodes)
    return [each + 1] * fuller + [each] * (nodes - fuller)


def task_variables(step: Step, tasks: int, rank: int) -> dict[str, str]:
    """Those of Slurm's variables that differ between the tasks of a step."""
    first = 0
    for node, count in enumerate(tasks_per_node(tasks, step.nodes)):
        if rank < first + count:
            neighbours = ",".join(map(str, range(first, first + count)))
            places = {"PROCID": rank, "NODEID": node, "LOCALID": rank - first, "GTIDS": neighbours}
            return {f"SLURM_{name}": str(value) for name, value in places.items()}
        first += count
    raise ValueError(f"a step of {tasks} tasks has no task {rank}")
