"""What a job's ranks need in threads and memory, in terms of workers and slots. See journal/what-a-job-needs.md."""

import math

from msgspec import structs

from ebbtide.autoscale.policy import PEAK_MEMORY
from ebbtide.base.text import size_text
from ebbtide.job.spec import JobSpec, Limits


def width_of(spec: JobSpec, slot_bytes: int) -> int:
    """The slots that each worker takes. `slot_bytes` is the memory of one, or 0 until a machine has told it."""
    if not (spec.rank_bytes and slot_bytes):
        return spec.threads
    return max(spec.threads, math.ceil(_worker_bytes(spec) / slot_bytes))


def within_memory(limits: Limits, spec: JobSpec, worker_bytes: int) -> Limits:
    """The limits, less the sizes at which workers with this much memory would not hold their ranks."""
    if not (spec.rank_bytes and worker_bytes):
        return limits
    ranks_each = max(int(worker_bytes / (PEAK_MEMORY * spec.rank_bytes)), 1)
    least = min(math.ceil(spec.blocks / ranks_each), limits.workers)
    return structs.replace(limits, min_workers=max(limits.min_workers, least))


def explain_width(spec: JobSpec, width: int) -> str:
    if width == spec.threads:
        return f"each worker takes {width} slots, for the threads that --threads or OMP_NUM_THREADS asks for"
    memory = size_text(_worker_bytes(spec))
    return f"each worker takes {width} slots, for {memory}: its ranks' memory, and their copies in a checkpoint"


def explain_least(workers: int) -> str:
    return f"the memory that the job has reserved for its ranks takes {workers} workers"


def _worker_bytes(spec: JobSpec) -> int:
    return math.ceil(PEAK_MEMORY * spec.rank_bytes * math.ceil(spec.blocks / spec.limits.workers))
