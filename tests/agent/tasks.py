"""A task entry point for the agent's tests: it calls the job's `act`, where a real task would run the job."""

import os
import runpy
import sys
import time

from ebbtide.runtime.context import TaskContext


def run(context: TaskContext) -> None:
    if context.code_failure:
        print(context.code_failure, file=sys.stderr)
        return
    context.scratch.mkdir(exist_ok=True)
    os.chdir(context.scratch)
    file, _, name = context.launch.spec.entry.partition(":")
    if not runpy.run_path(str(context.code / file))[name]().act(context):
        time.sleep(600)
