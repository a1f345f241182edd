"""Applies the fixed-size time that a job's owner has measured, in place of the estimate."""

from msgspec import structs

from ebbtide.job.spec import Limits
from ebbtide.model.load import Load


def with_reference(load: Load, limits: Limits, speed: float, is_complete: bool = False) -> Load:
    """The owner's time is in real seconds, and `speed` turns those into policy seconds.

    With the number of iterations that it covers, each iteration earns an equal part of it. Without, nothing says how
    much of the whole job is done. The estimate then stands until the job completes, but counts only up to that time.
    """
    if limits.reference_s is None:
        return load
    reference_s = limits.reference_s * speed
    if limits.reference_iterations:
        each_s = reference_s / limits.reference_iterations
        credit_s = each_s - load.serial_s - load.work_s * load.fixed_share
        return structs.replace(load, baseline_s=each_s * load.iterations, doubt_s=0.0, credit_s=credit_s)
    if is_complete:
        return structs.replace(load, baseline_s=reference_s, doubt_s=0.0)
    return structs.replace(load, reference_s=reference_s)
