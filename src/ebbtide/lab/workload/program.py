"""The replayed job as an ordinary MPI program, which runs the same under `mpiexec`. It really computes for its costs.

    python -m ebbtide.lab.workload.program PARAMETERS.json

Rank 0 prints the answer, and on standard error the seconds that the iterations took.
"""

import json
import sys
import time
from pathlib import Path
from typing import Any

import msgspec
from mpi4py import MPI

from ebbtide.lab.workload import synthetic
from ebbtide.lab.workload.compute import compute
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.format import Job


def main(job: dict[str, Any], seed: int, speed: float) -> None:
    spec, comm = msgspec.convert(job, Job), MPI.COMM_WORLD
    group, costs = synthetic.Group(synthetic.partners_of(spec, seed), comm.rank, comm.size), Costs(spec, seed)
    states = [synthetic.first_state(spec, seed, block) for block in group.blocks]
    comm.Barrier()
    began = time.perf_counter()
    for iteration in range(spec.iterations):
        compute(spec.kind, group.cost_s(costs, iteration) / speed)
        for _ in range(synthetic.EXCHANGES[spec.kind] or 1):
            outgoing = group.outgoing(states)
            sends = [comm.isend(rows, rank) for rank, rows in outgoing.items()]
            group.mix(states, [comm.recv(source=rank) for rank in outgoing])
            MPI.Request.waitall(sends)
        total = synthetic.sum_in_pairs(comm.allgather(synthetic.summand(states)))  # MPI promises no order for a sum
        if spec.serial_s:
            compute(spec.kind, spec.serial_s * (comm.rank == 0) / speed)
            total = comm.bcast(total)
        synthetic.end_iteration(states, total, iteration)
    took_s = time.perf_counter() - began
    if digests := comm.gather(synthetic.digest(states)):
        print(synthetic.answer(digests))
        print(took_s, file=sys.stderr)


if __name__ == "__main__":
    main(**json.loads(Path(sys.argv[1]).read_bytes()))
