"""A real cluster on simulated-cloud hosts that differ from each other, running the shipped conjugate gradients."""

import contextlib
import json
import os
import subprocess
import sys

import ebbtide
from ebbtide.examples import cg
from tests.conftest import eventually

PARAMS = {"size": 96, "blocks": 8, "inner": 1}
JOB = f"""
import os, signal, time
from {cg.__name__} import ConjugateGradients

class Braked(ConjugateGradients):
    def __init__(self, brake, **params):
        super().__init__(**params)
        self.brake = brake

    def step(self, block, state):
        if block.index == 0 and os.path.exists(self.brake):
            time.sleep(0.2)
        if os.environ.get("EBBTIDE_FAULTY_HOST") and block.iteration % 3 == 2:
            with open("/proc/self/mountinfo") as mounts:  # a saved rank takes its environment to other hosts
                is_still_there = "/faulty/machines/" in os.getcwd() + mounts.read()
            if is_still_there:
                os.kill(os.getpid(), signal.SIGSEGV)
        return super().step(block, state)
"""


class Site:
    """A cluster whose machines run only on hosts that the test adds."""

    def __init__(self, cluster, folder, stack):
        self.cluster, self.client, self._folder, self._stack = cluster, cluster.client(), folder, stack
        self.brake = folder / "brake"
        (folder / "job").mkdir()
        (folder / "job" / "braked.py").write_text(JOB)

    def host(self, name, environment=()):
        settings = json.loads((self.cluster.service("cloud-host").folder / "settings.json").read_bytes())
        path = self._folder / f"{name}.json"
        path.write_text(json.dumps(settings | {"name": name, "directory": str(self._folder / name)}))
        command = [sys.executable, "-m", "ebbtide.cloud.simulated.host", path]
        process = subprocess.Popen(command, env=os.environ | dict(environment))
        self._stack.callback(process.wait)
        self._stack.callback(process.terminate)
        return process

    def unlike_host(self, name):
        """Its OpenBLAS chooses older kernels whatever the agent's environment says, as on an older processor."""
        folder = self._folder / f"{name}-processor"
        folder.mkdir()
        (folder / "sitecustomize.py").write_text("import os; os.environ['OPENBLAS_CORETYPE'] = 'Nehalem'")
        return self.host(name, {"PYTHONPATH": os.pathsep.join([str(folder), os.environ.get("PYTHONPATH", "")])})

    def submit(self, workers, **options):
        params = {"brake": str(self.brake), **PARAMS}
        entry = f"{self._folder / 'job' / 'braked.py'}:Braked"
        return self.client.submit(entry, params, workers=workers, **{"min_workers": 1, "policy": "fixed", **options}).id

    def right_digest(self):
        return ebbtide.run(cg.ConjugateGradients, **PARAMS).digest

    def digest(self, job):
        self.brake.unlink(missing_ok=True)
        status = self.client.wait(job, 90)
        assert status.state == "completed", status.error
        return self.client.answer(job).digest

    def waits_for_a_match(self, job):
        def reason():
            given = self.client.job(job).reason or ""
            return given if "compute alike" in given else None

        return eventually(reason, 90)


@contextlib.contextmanager
def open_site(start_cluster, folder, slots=2):
    cluster = start_cluster(speed=20, cloud={"local_machines": False, "slots_per_machine": slots})
    with contextlib.ExitStack() as stack:
        yield Site(cluster, folder, stack)
        cluster.down()
