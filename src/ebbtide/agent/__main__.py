"""`python -m ebbtide.agent SETTINGS.json`. When the agent exits, whatever started it powers the machine off."""

import json
import os
import sys
from pathlib import Path

from ebbtide.arithmetic.kernels import with_kernels
from ebbtide.job.process.environment import ENVIRONMENT

# Marks the restart. Without it, a `sitecustomize` that sets one of the variables would cause endless restarts.
_RESTARTED = "EBBTIDE_AGENT_RESTARTED"


def _wanted_environment() -> dict[str, str]:
    try:
        kernels = json.loads(Path(sys.argv[1]).read_bytes())["enlistment"].get("kernels")
    except (OSError, ValueError, LookupError, TypeError, AttributeError):  # `run_service` will say what is wrong
        kernels = None
    return (dict(os.environ) if kernels is None else with_kernels(os.environ, kernels)) | ENVIRONMENT


def main() -> None:
    if not os.environ.pop(_RESTARTED, None) and (wanted := _wanted_environment()) != dict(os.environ):
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], wanted | {_RESTARTED: "1"})

    # These are imported only now, so that NumPy loads once, and under that environment.
    from ebbtide.agent.children import fork_first_base
    from ebbtide.agent.service import serve
    from ebbtide.base.linux import raise_file_limit
    from ebbtide.base.service import run_service
    from ebbtide.protocol.agent_settings import Settings

    raise_file_limit()
    first_base, lifeline = fork_first_base()

    async def serve_on_own_cpus(settings: Settings) -> None:
        if settings.cpus:
            for pid in (0, first_base[0]):  # threads and processes that start later inherit it
                os.sched_setaffinity(pid, settings.cpus)
        await serve(settings, first_base, lifeline)

    run_service(Settings, serve_on_own_cpus)


if __name__ == "__main__":
    main()
