"""One job that is many small jobs, each in a folder of its own, so that all share the cost of being disturbed.

Under `mpiexec`, `python together.py STEPS PARAMS` runs the same hooks with no runtime, and prints the result.
"""

import json
import os
import sys
import time
from functools import partial

import ebbtide
from tests.data import common_files, file_habits, one_changes, shared_maps, travelling

MODULES = common_files, file_habits, one_changes, shared_maps, travelling


def world():
    from mpi4py import MPI  # which starts MPI

    return MPI.COMM_WORLD


def kind_of(case):
    """A case is the name of a job's class, perhaps with a colon and its parameter `how`."""
    return next(vars(module)[name] for module in MODULES if (name := case.partition(":")[0]) in vars(module))


class Member:
    """One of the small jobs, and the block that its hooks get."""

    cache = state = None

    def __init__(self, number, case, far):
        self.index, name = world().rank, f"{number}-{kind_of(case).__name__}"
        self.folder = os.path.abspath(name)
        self._make = partial(kind_of(case), f"{far}/{name}/until", *case.split(":", 1)[1:])
        for folder in self.folder, f"{far}/{name}":
            os.makedirs(folder, exist_ok=True)
        self.Barrier, self.gather = world().Barrier, world().gather

    def allreduce(self, value, operation="sum"):
        """With "max" a job only asks whether to stop, which is not for it to decide."""
        return value if operation == "max" else world().allreduce(value)

    def build(self):
        self.job = self._make()

    def fill_cache(self):
        self.cache = self.job.cache(self)

    def set_up(self):
        self.state = self.job.setup(self)

    def step(self, iteration):
        self.iteration = iteration
        self.job.step(self, self.state)


class Together(ebbtide.Job):
    """Steps until the file `until` exists. In the hooks that `turns` names, one rank runs at a time."""

    def __init__(self, until, cases, turns):
        self.until, self.turns, self.blocks = until, turns, kind_of(cases[0]).blocks
        far = os.path.abspath("far")
        is_trial = world().size == 1  # submitting runs the constructor too
        self.members = [Member(number, case, far) for number, case in enumerate(cases) if not is_trial]
        self._each("build", Member.build)

    def _each(self, hook, call):
        for member in self.members:
            os.chdir(member.folder)
            for rank in range(self.blocks):
                if rank == member.index:
                    call(member)
                if hook in self.turns:
                    member.Barrier()

    def setup(self, block):
        self._each("build", Member.fill_cache)
        self._each("build", Member.set_up)
        return {}

    def take_step(self, iteration):
        self._each("step", lambda member: member.step(iteration))

    def step(self, block, state):
        self.take_step(block.iteration)
        return block.allreduce(os.path.exists(self.until), "max")

    def result(self, block, state):
        results = []
        self._each("result", lambda member: results.append(member.job.result(member, member.state)))
        return json.dumps(results)


if __name__ == "__main__":
    time.sleep = lambda _: None  # the jobs sleep only to leave time for disturbances
    job = Together(**json.loads(sys.argv[2]))
    job.setup(None)
    for number in range(int(sys.argv[1])):
        world().Barrier()
        job.take_step(number)
    world().Barrier()
    result = job.result(None, None)
    if world().rank == 0:
        print(result, file=sys.__stdout__)
