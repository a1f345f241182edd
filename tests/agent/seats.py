"""A seat entry point for the agent's tests: it calls the job's `act`, where a real seat would run the job."""

import sys
import time

from ebbtide.runtime.seat import Seat


def run(seat: Seat) -> None:
    if isinstance(seat.ranks, str):
        print(seat.ranks, file=sys.stderr)
        return
    if not seat.ranks.job.act(seat):
        time.sleep(600)
