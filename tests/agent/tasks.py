"""A task entry point for the agent's tests: it calls the job's `act`, where a real task would run the job."""

import sys
import time

from ebbtide.runtime.context import TaskContext


def run(context: TaskContext) -> None:
    if isinstance(context.ranks, str):
        print(context.ranks, file=sys.stderr)
        return
    if not context.ranks.job.act(context):
        time.sleep(600)
