"""`python -m ebbtide.agent SETTINGS.json`. Exiting is powering off: whatever started the agent does the rest."""

import os
import sys

from ebbtide.job.environment import ENVIRONMENT

__all__ = ["ENVIRONMENT", "main"]


def main() -> None:
    if not ENVIRONMENT.items() <= os.environ.items():
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], os.environ | ENVIRONMENT)

    # Only now, so that NumPy loads once, and under that environment.
    from ebbtide.agent.children import found_family
    from ebbtide.agent.service import serve
    from ebbtide.agent.settings import Settings
    from ebbtide.net.sockets import raise_file_limit
    from ebbtide.service import run_service

    raise_file_limit()
    first_base = found_family()
    run_service(Settings, lambda settings: serve(settings, first_base))


if __name__ == "__main__":
    main()
