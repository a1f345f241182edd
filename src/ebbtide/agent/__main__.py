"""`python -m ebbtide.agent SETTINGS.json`. Exiting is powering off: whatever started the agent does the rest."""

import json
import os
import sys
from pathlib import Path

from ebbtide.arithmetic.kernels import with_kernels
from ebbtide.job.environment import ENVIRONMENT

__all__ = ["ENVIRONMENT", "main"]


_RESTARTED = (
    "EBBTIDE_AGENT_RESTARTED"  # or a `sitecustomize` that sets one of the variables would cause endless restarts
)


def _wanted_environment() -> dict[str, str]:
    try:
        kernels = json.loads(Path(sys.argv[1]).read_bytes())["enlistment"].get("kernels")
    except (OSError, ValueError, LookupError, TypeError, AttributeError):  # `run_service` will say what is wrong
        kernels = None
    return (dict(os.environ) if kernels is None else with_kernels(os.environ, kernels)) | ENVIRONMENT


def main() -> None:
    if not os.environ.pop(_RESTARTED, None) and (wanted := _wanted_environment()) != dict(os.environ):
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], wanted | {_RESTARTED: "1"})

    # Only now, so that NumPy loads once, and under that environment.
    from ebbtide.agent.children import found_family
    from ebbtide.agent.service import serve
    from ebbtide.agent.settings import Settings
    from ebbtide.net.sockets import raise_file_limit
    from ebbtide.service import run_service

    raise_file_limit()
    first_base = found_family()

    async def serve_on_own_cpus(settings: Settings) -> None:
        if settings.cpus:
            for pid in (0, first_base[0]):  # threads and processes that start later inherit it
                os.sched_setaffinity(pid, settings.cpus)
        await serve(settings, first_base)

    run_service(Settings, serve_on_own_cpus)


if __name__ == "__main__":
    main()
