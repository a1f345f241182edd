"""A user's folder, from which tests submit batch scripts."""

import secrets
import signal
import textwrap

from ebbtide.cluster.processes import identify
from tests.cli.test_batch import has_ended
from tests.conftest import eventually, run_command
from tests.launcher.rig import BIN

PATIENCE_S = 200


class Desk:
    def __init__(self, cluster, top):
        self.cluster, self.top, self.case = cluster, top, top / "case"
        self.name = f"desk-{secrets.token_hex(4)}"  # of its jobs
        self.case.mkdir()
        self._started = []

    def put(self, name, text):
        (path := self.case / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(textwrap.dedent(text).lstrip("\n"))
        path.chmod(0o755)
        return path

    def text(self, pattern):
        return "".join(path.read_text() for path in sorted(self.case.glob(pattern)))

    def gate(self, name="go"):
        """A command that waits until the test opens the gate, or has ended. Ranks see it too."""
        return f"until [ -e {self.top}/{name} ] || [ ! -e {self.top} ]; do sleep 0.1; done"

    def open(self, name="go"):
        (self.top / name).touch()

    def submit(self, *words):
        """Returns the batch's process id."""
        pid = int(run_command("batch", "--parsable", "-J", self.name, *words, cwd=self.case).stdout)
        self._started.append(identify(pid))
        return pid

    def through(self, *words, status=0):
        return run_command("batch", "--wait", "-J", self.name, *words, cwd=self.case, status=status)

    def wait(self, pid):
        eventually(lambda: has_ended(pid), PATIENCE_S)

    def wait_for(self, pattern, text=""):
        eventually(lambda: any(text in path.read_text() for path in self.case.glob(pattern)), PATIENCE_S)

    def jobs(self):
        with self.cluster.client() as client:
            return [client.job(job.id) for job in client.jobs() if job.name.startswith(self.name)]

    def wait_until_printed(self, text):
        """Returns the id of the job that has printed it, saved or not."""
        with self.cluster.client() as client:

            def printer():
                for job in self.jobs():
                    if any(line.rank is not None and text in line.text for line in client.logs(job.id)):
                        return job.id
                return None

            return eventually(printer, PATIENCE_S)

    def close(self):
        for process in filter(None, self._started):
            process.send(signal.SIGTERM)


def desk_on(cluster, tmp_path, monkeypatch):
    """The body of a fixture."""
    monkeypatch.setenv("EBBTIDE_CLUSTER", str(cluster.directory))
    monkeypatch.setenv("PATH", str(BIN), prepend=":")
    yield (desk := Desk(cluster, tmp_path))
    desk.close()
