"""What a job's own code may do under a real agent, and how the agent reports its end."""

import os
import signal

import pytest


async def figure(machine, act, label):
    """The number that a rank prints after `label` when it runs `act`."""
    (worker,) = machine.act("j", act).workers
    await machine.until(lambda: machine.logs.get(worker, "").endswith("\n"))
    return int(machine.logs[worker].removeprefix(label))


async def test_a_fresh_rank_keeps_the_pages_of_its_temporaries(machine):
    act = """
        import numpy, resource
        for _ in range(3):
            before = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
            sum([numpy.ones(400_000) for _ in range(30)])
        print("faults", resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - before, flush=True)
    """
    assert await figure(machine, act, "faults") < 100, "the arrays fill 23,000 pages"


async def test_a_ranks_threads_reuse_the_memory_that_its_other_threads_freed(machine):
    act = """
        import numpy, resource, threading
        filled, over = threading.Semaphore(0), threading.Event()
        def fill(filled=filled, over=over, ones=numpy.ones):
            ones(2_000_000)
            filled.release()
            over.wait()
        before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        for _ in range(8):
            threading.Thread(target=fill).start()
            filled.acquire()
        over.set()
        print("grew", resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before, flush=True)
    """
    assert await figure(machine, act, "grew") < 48_000, "each of the eight arrays takes 16,000 kB"


async def test_a_job_that_will_not_load_fails_with_the_cause(machine):
    job = machine.act("j", on_import="raise ValueError('no mesh')")
    assert "ValueError: no mesh" in await machine.until(lambda: job.report.failed)


@pytest.mark.parametrize(
    ("on_import", "cause"),
    [("os.abort()", "killed by SIGABRT"), ("time.sleep(600)", "stalled for 2 s (the job's stall_s)")],
)
async def test_a_rank_that_dies_or_stalls_as_it_loads_is_reported_with_the_line(machine, on_import, cause):
    stalls = "sleep" in on_import
    job = machine.act("j", on_import=on_import, stall_s=2 if stalls else 600)
    if stalls:
        text, blame = await machine.ended(job.workers[0]), machine.task(job.workers[0]).blame
    else:
        text, blame = (await machine.until(lambda: job.report.broken)).cause, job.report.broken.blame
    first, *_, last = text.splitlines()
    assert first.endswith(f"{cause} in the job's import or constructor")
    assert (last, blame) == ('  File "j.py", line 4, in <module>', "job")


async def test_a_job_that_ignores_a_signal_does_not_make_its_worker_ignore_it(machine):
    (worker,) = machine.act("j", "print('up')", on_import="signal.signal(signal.SIGTERM, signal.SIG_IGN)").workers
    await machine.until(lambda: machine.logs.get(worker))
    os.kill(machine.task(worker).pid, signal.SIGTERM)
    assert await machine.ended(worker) == "killed by SIGTERM"


async def test_a_job_that_signals_its_process_group_ends_only_its_own_rank(machine):
    (neighbour,) = machine.act("neighbour", "while True: print('alive'); time.sleep(0.1)").workers
    await machine.until(lambda: machine.logs.get(neighbour))
    careless = machine.act("careless", "subprocess.run(\"trap 'kill 0' EXIT\", shell=True)")
    assert "killed by SIGTERM" in (await machine.until(lambda: careless.report.broken)).cause
    machine.act("next", "return True")
    await machine.result("next")
    assert not machine.jobs["neighbour"].report.broken and not any(task.ended for task in machine.report.tasks)


async def test_a_job_may_start_a_session(machine):
    machine.act("j", "os.setsid(); return True")
    await machine.result("j")
