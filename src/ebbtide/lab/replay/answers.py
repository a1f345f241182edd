"""The right answers of a workload's jobs, each from a run in one process, and kept on disk for the next replay.

`python -m ebbtide.lab.replay.answers WORKLOAD.json` fills the cache beforehand, on every core.
"""

import asyncio
import contextlib
import hashlib
import os
import re
import sys
from pathlib import Path

import msgspec

from ebbtide.lab.replay import reference
from ebbtide.lab.replay.context import JobForms, ReplayError
from ebbtide.lab.workload import synthetic
from ebbtide.lab.workload.format import Job, Workload, WorkloadError, load

STATE_COPIES = 2.5  # the most that a run in one process holds


def parameters(job: Job, seed: int, **more: object) -> dict[str, object]:
    return {"job": msgspec.to_builtins(job), "seed": seed, **more}


class Answers:
    """Computes each job's reference answer in a subprocess, or reads it from the cache, into `found`."""

    def __init__(self, workload: Workload, forms: JobForms, processes: int | None = None) -> None:
        """By default it uses half of the cores, or fewer if their states would take over half of the memory."""
        self.found: dict[str, str] = {}
        self._workload, self._forms = workload, forms
        self._cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "ebbtide", "answers-1")
        # All the code that can rightly change an answer.
        self._code = b"".join(Path(str(module.__file__)).read_bytes() for module in (synthetic, reference))
        memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        largest_bytes = max(1, *(job.blocks * job.block_bytes for job in workload.jobs))
        fitting = int(memory_bytes / 2 / (STATE_COPIES * largest_bytes))
        self._concurrency = asyncio.Semaphore(max(1, min(processes or len(os.sched_getaffinity(0)) // 2, fitting)))

    async def find_all(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            # The longest first, so that none of them is left to run alone at the end.
            for job in sorted(self._workload.jobs, key=lambda job: -job.blocks * job.iterations):
                if job.name not in self.found:
                    tasks.create_task(self._find(job))

    async def _find(self, job: Job) -> None:
        if self._forms.sleeper and job.name in self._forms.programs:
            self.found[job.name] = await asyncio.to_thread(self._forms.sleeper.answer, job)
            return
        params = msgspec.json.encode(parameters(job, self._workload.seed, ranks=self._forms.ranks(job)))
        path = self._cache / hashlib.sha256(self._code + params).hexdigest()
        with contextlib.suppress(OSError):
            if re.fullmatch(rb"[0-9a-f]{32}", kept := path.read_bytes()):
                self.found[job.name] = kept.decode()
                return
        async with self._concurrency:
            self.found[job.name] = await _run_alone(job.name, params)
        with contextlib.suppress(OSError):  # a cache that cannot be written costs only time
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(self.found[job.name])  # a half-written file fails the pattern above, and is ignored


async def _run_alone(name: str, params: bytes) -> str:
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", reference.__name__),
        stdin=pipe,
        stdout=pipe,
        stderr=pipe,
        env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
        process_group=0,  # Ctrl-C is for the replay, which then ends this process itself
    )
    try:
        answer, error_text = await process.communicate(params)
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    if process.returncode:
        raise ReplayError(
            f"job {name}, run in one process, ended with status {process.returncode}:\n{error_text.decode()}"
        )
    return answer.decode().strip()


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit("expected one argument: WORKLOAD.json")
    try:
        asyncio.run(Answers(load(sys.argv[1]), JobForms(), len(os.sched_getaffinity(0))).find_all())
    except* (WorkloadError, ReplayError) as errors:
        sys.exit(str(errors.exceptions[0]))
