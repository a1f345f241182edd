"""A real Slurm on this host: munged, slurmctld and several slurmd, with their own key, sockets and loopback ports.

The daemons run as root, as at any site, and `USER` is an ordinary user of it. They run in mount and UTS namespaces of
their own, where the host is called localhost, and where that user can reach this Python even if it lies under /root.
`python -m tests.cloud.local_slurm` starts one, and opens that user's shell on it.
"""

import contextlib
import os
import pwd
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from ebbtide.base.port_range import PORTS_VARIABLE
from ebbtide.cloud.slurm.spec import SlurmSpec
from ebbtide.cluster.ports import choose_ports
from ebbtide.cluster.processes import identify
from ebbtide.fabric import library
from tests.conftest import eventually, found_under

USER = pwd.getpwnam("nobody")
PATH = f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin"
SOURCE = Path(__file__).parents[2] / "src"
GRACE_S = 200

_CONF = """\
ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
SlurmctldPort={port}
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
AuthInfo=socket={folder}/munge.socket
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/%n.pid
SlurmctldLogFile={folder}/slurmctld.log
SlurmdLogFile={folder}/%n.log
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=2000
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
PreemptType=preempt/partition_prio
PreemptMode=CANCEL
MaxArraySize={most_in_array}
MessageTimeout={timeout_s}
KillWait=5
NodeName=DEFAULT CPUs={cpus} RealMemory=64000
{nodes}
PartitionName=main Nodes=ALL Default=YES GraceTime={grace_s} PriorityTier=1
PartitionName=urgent Nodes=ALL PriorityTier=2 PreemptMode=OFF
PartitionName=hidden Nodes=ALL Hidden=YES MaxTime=10
"""


class LocalSlurm:
    def __init__(self, folder, nodes, cpus, most_in_array, timeout_s):
        self.folder, self.conf, self.home = folder, folder / "slurm.conf", folder / "home"
        self.nodes = [f"n{number}" for number in range(nodes)]
        self.daemons = {}
        port, *ports = choose_ports(None, nodes + 1)
        lines = [
            f"NodeName={node} NodeAddr=127.0.0.1 Port={port}" for node, port in zip(self.nodes, ports, strict=True)
        ]
        terms = {"cpus": cpus, "grace_s": GRACE_S, "most_in_array": most_in_array, "timeout_s": timeout_s}
        self.conf.write_text(_CONF.format(folder=folder, port=port, nodes="\n".join(lines), **terms))
        self.home.mkdir()
        os.chown(self.home, USER.pw_uid, USER.pw_gid)
        self.environment = {"PATH": PATH, "SLURM_CONF": str(self.conf), "HOME": str(self.home), "LANG": "C.UTF-8"}
        (folder / "tmp").mkdir()
        (folder / "tmp").chmod(0o1777)
        self.environment |= {"TMPDIR": str(folder / "tmp"), PORTS_VARIABLE: os.environ.get(PORTS_VARIABLE, "")}
        script = "\n".join(["hostname localhost", *_opening_mounts(folder / "view"), 'exec "$@"'])
        self._inside = ["unshare", "--mount", "--uts", "sh", "-ec", script, "sh"]
        ids = f"--reuid={USER.pw_uid}", f"--regid={USER.pw_gid}"
        self.as_user = [*self._inside, "setpriv", *ids, "--clear-groups"]

    def start(self, name):
        folder = self.folder
        if name == "munged":
            (folder / "munge.key").touch(0o600)
            (folder / "munge.key").write_bytes(os.urandom(128))
            files = (f"--{kind}-file={folder}/munge.{kind}" for kind in ("key", "pid", "log", "seed"))
            command = ["munged", "--foreground", f"--socket={folder}/munge.socket", *files]
        else:
            command = ["slurmctld", "-D"] if name == "slurmctld" else ["slurmd", "-D", "-N", name]
        with open(folder / f"{name}.out", "ab") as log:
            self.daemons[name] = subprocess.Popen(
                [*self._inside, *command], env=self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        if name == "munged":
            eventually((folder / "munge.pid").exists)

    def kill(self, name):
        """As a power cut does. A node's jobs are the processes in the UTS namespace of its slurmd."""
        daemon = self.daemons.pop(name)
        namespace = _namespace(daemon.pid)
        with contextlib.ExitStack() as stack:
            if namespace not in (None, _namespace(os.getpid())):
                stack.enter_context(open(f"/proc/{daemon.pid}/ns/uts"))  # or its number could be given to another
                while inside := [one for one in map(identify, _pids()) if one and _namespace(one.pid) == namespace]:
                    for number in signal.SIGSTOP, signal.SIGKILL:
                        for process in inside:
                            process.send(number)
        daemon.kill()
        daemon.wait()

    def run(self, *command, user=False, check=True):
        """Runs a command as root or as `USER`, and returns what it printed."""
        words = [*(self.as_user if user else ()), *map(str, command)]
        done = subprocess.run(
            words, env=self.environment, cwd=self.home, stdin=subprocess.DEVNULL, capture_output=True, text=True
        )
        assert not (check and done.returncode), f"{command}: exit {done.returncode}\n{done.stdout}{done.stderr}"
        return done.stdout if check else done.stdout + done.stderr

    def queue(self, field="%T", *options):
        """One field of each job that has not ended."""
        lines = self.run("squeue", "--noheader", "--all", "--array", f"--format=%i {field}", *options).splitlines()
        return {id: value for id, _, value in (line.partition(" ") for line in lines)}

    def submit(self, *options, user=False):
        """Submits a job that is not Ebbtide's."""
        command = "sbatch", "--parsable", "--output=/dev/null", *options, "--wrap=exec sleep 600"
        return self.run(*command, user=user).strip()

    def spec(self, **changes):
        settings = {"folder": str(self.folder / "shared"), "conf": str(self.conf), "slots_per_machine": 1}
        return SlurmSpec(**{**settings, "programs": str(self.folder / "bin"), "list_every_s": 1, **changes})

    def stand_in(self, program, script='exec "$REAL" "$@"'):
        """Puts a script in the place of a command, for the providers that `spec` describes. Each call is counted."""
        (self.folder / "bin").mkdir(exist_ok=True)
        draft = self.folder / "bin" / "draft"
        real = shutil.which(program, path=PATH)
        # A machine begins as a login shell, and the profile of whoever runs the tests may wait for a lock of its own.
        lines = "#!/bin/sh", f"echo {program} >> {self.folder}/calls", f"export HOME={self.home}", f"REAL={real}"
        draft.write_text("\n".join([*lines, script, ""]))
        draft.chmod(0o755)
        draft.rename(draft.with_name(program))

    def calls(self):
        return (self.folder / "calls").read_text().split()


def _pids():
    return map(int, filter(str.isdecimal, os.listdir("/proc")))


def _namespace(pid):
    with contextlib.suppress(OSError):
        return os.readlink(f"/proc/{pid}/ns/uts")


def _opening_mounts(view):
    """Commands that cover each closed folder above this Python and this project with one that holds only those."""
    covered = set()
    for needed in sorted({Path(path).resolve() for path in (sys.base_prefix, sys.prefix, SOURCE)}):
        if closed := next((one for one in reversed(needed.parents) if not one.stat().st_mode & 0o001), None):
            (point := Path(f"{view}{needed}")).mkdir(parents=True, exist_ok=True)
            covered.add(closed)
            yield shlex.join(["mount", "--bind", str(needed), str(point)])
    for closed in covered:
        yield shlex.join(["mount", "--rbind", f"{view}{closed}", str(closed)])


@contextlib.contextmanager
def local_slurm(nodes=2, cpus=2, most_in_array=1001, timeout_s=10):
    if os.geteuid() or not all(shutil.which(name, path=PATH) for name in ("munged", "slurmctld", "slurmd", "sbatch")):
        pytest.skip("needs root, and Debian's slurmctld, slurmd, slurm-client and munge")
    library.library_folder()  # `USER` may not build it
    with tempfile.TemporaryDirectory(prefix="slurm-", dir="/tmp") as folder:
        os.chmod(folder, 0o755)
        slurm = LocalSlurm(Path(folder), nodes, cpus, most_in_array, timeout_s)
        try:
            for name in "munged", "slurmctld":
                slurm.start(name)
            eventually(lambda: "is UP" in slurm.run("scontrol", "ping", check=False))
            for node in slurm.nodes:
                slurm.start(node)
            for program in "sbatch", "squeue", "scancel", "scontrol", "srun":
                slurm.stand_in(program)
            eventually(lambda: set(slurm.run("sinfo", "--noheader", "--Node", "--format=%T").split()) == {"idle"})
            yield slurm
        finally:
            for name in reversed(list(slurm.daemons)):
                slurm.kill(name)
            for log in [Path(folder, "slurmctld.out"), *found_under(Path(folder), "logs/*.log")]:  # shown if it fails
                print(f"--- {log.name}\n{log.read_text(errors='replace')[-3000:]}")


if __name__ == "__main__":
    with local_slurm(nodes=4) as started:
        subprocess.run([*started.as_user, "bash", *sys.argv[1:]], env=started.environment, cwd=started.home)
