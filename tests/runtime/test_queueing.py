import os
import subprocess
import sys
import time

from ebbtide.runtime.worker.queueing import Queueing


def test_a_wait_for_a_shared_core_is_counted_once():
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(allowed)})
    rival = subprocess.Popen([sys.executable, "-c", "print(flush=True)\nwhile True: pass"], stdout=subprocess.PIPE)
    try:
        rival.stdout.readline()
        queueing, began = Queueing(), time.monotonic()
        until = time.thread_time() + 0.2
        while time.thread_time() < until:
            pass
        first_s, second_s = queueing.take_s(), queueing.take_s()
        assert first_s > 0.05
        assert first_s + second_s <= time.monotonic() - began + 0.05
    finally:
        rival.kill()
        rival.communicate()
        os.sched_setaffinity(0, allowed)
