"""How a worker accounts for time spent waiting for a processor."""

import os
import subprocess
import sys
import time

from ebbtide.runtime.worker.usage import Queueing


def compute(seconds):
    until = time.thread_time() + seconds
    while time.thread_time() < until:
        pass


def test_a_wait_for_a_shared_core_is_told_from_sleep_and_counted_only_while_blocks_run():
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(allowed)})
    rival = subprocess.Popen([sys.executable, "-c", "print(flush=True)\nwhile True: pass"], stdout=subprocess.PIPE)
    try:
        rival.stdout.readline()
        queueing, began = Queueing(time.monotonic), time.monotonic()
        queueing.start()
        compute(0.2)
        time.sleep(0.1)
        queued_s, slept_s = queueing.take()
        assert queued_s > 0.05 and slept_s > 0.09
        assert queued_s + slept_s <= time.monotonic() - began - 0.19
        compute(0.1)
        assert queueing.take() == (0, 0)
    finally:
        rival.kill()
        rival.communicate()
        os.sched_setaffinity(0, allowed)
