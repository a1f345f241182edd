"""What the agent's child processes run: the base forks a template for each job, and a template forks the job's tasks.

A process that forks has one thread and no event loop. It holds no socket but its own channel, and no credentials but
those of its own job. None of these processes loads any of the job's code, which only ranks run.
"""

import contextlib
import gc
import importlib
import os
import pkgutil
import signal
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from os import _exit as exit_at_once  # a task wraps `os._exit`, to record where the job calls it
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec import structs

from ebbtide.agent import code, environments, lifeline
from ebbtide.agent.channel import (
    MAX_MESSAGE_BYTES,
    Announce,
    Coordinated,
    Crashed,
    Fork,
    JobSettings,
    Listening,
    Preload,
    Ready,
    Serving,
    StoreCalled,
    tell,
)
from ebbtide.agent.job_folder import JobFolder
from ebbtide.agent.metadata_service import why_keys_are_open
from ebbtide.agent.outbox import Outbox
from ebbtide.base import history, linux
from ebbtide.base.isolation import Isolation
from ebbtide.base.linked_data import linked_from
from ebbtide.base.memory import kept_for_good
from ebbtide.base.trouble import Trouble
from ebbtide.cloud.simulated import slowdown
from ebbtide.job.api import JobError
from ebbtide.job.process import crashes, supervisor
from ebbtide.protocol.control import HEARTBEAT_S
from ebbtide.runtime import store_settings
from ebbtide.runtime.context import TaskContext
from ebbtide.runtime.store_calls import report_calls_to
from ebbtide.runtime.store_io import store_probe
from ebbtide.snapshot import fence
from ebbtide.snapshot.host import this_host
from ebbtide.snapshot.setup import Mode
from ebbtide.store.blobs import DirectorySpec
from ebbtide.store.redundancy import DamagedError
from ebbtide.transport import identity, sockets
from ebbtide.transport.network import Network

OOM_SCORE = 500  # when memory runs out, the kernel should take a job's process before the agent
_TROUBLE_CHARS = 300
BASE_NAME, TEMPLATE_NAME = "ebb-base", "ebb-template"

Entry = Callable[[TaskContext], None]


def run_base(channel: socket.socket) -> NoReturn:
    with _process(channel, BASE_NAME):
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        tell(channel, Announce(os.getpid()))
        preload = msgspec.msgpack.decode(channel.recv(MAX_MESSAGE_BYTES), type=Preload)
        with kept_for_good():
            entry = pkgutil.resolve_name(preload.task_entry)
        if _try_host() is not Mode.NAMESPACES:  # the cause may pass, so each worker tries again
            this_host.cache_clear()
        _, channel, settings = _fork_on_request(channel)
        if os.fork():  # the agent adopts the orphaned template, and so hears of its end from the kernel itself
            exit_at_once(0)
        _run_template(channel, settings, entry)


def _run_template(channel: socket.socket, settings_file: int, entry: Entry) -> NoReturn:
    with _process(channel, TEMPLATE_NAME):
        tell(channel, Announce(os.getpid()))
        with open(settings_file, "rb") as file:
            settings = msgspec.msgpack.decode(file.read(), type=JobSettings)
        if settings.history:
            os.environ[history.DIRECTORY_VARIABLE] = settings.history
        if settings.store_file:
            store_settings.follow(Path(settings.store_file))
        _preload(settings)
        network = pkgutil.resolve_name(settings.network)()
        folder = JobFolder(Path(settings.folder))

        def fetch(channel: socket.socket) -> Trouble | None:
            failure = _fetch_in_child(channel, settings, network)
            folder.fetched(*([environments.mark_in(software)] if software else []))
            return failure

        if software := Path(settings.software) if settings.software else None:
            environments.hold(software)
        failure = fetch(channel) if software or not Path(settings.folder).is_dir() else None
        request, channel, record = _fork_on_request(channel)
        with _process(channel, supervisor.NAME):
            is_isolated = bool(request.order and request.order.is_isolated)
            isolation = _isolation_here(channel, settings) if is_isolated else None
            settings = structs.replace(settings, launch=structs.replace(settings.launch, isolation=isolation))
            supervisor_pid = supervisor.fork_supervised(channel, request.folder)
            lifeline.start_group(settings.lifeline)
            crashes.record_in(record)
            if failure and Path(settings.folder).is_dir():  # only its environment was lost, and may be back by now
                failure = fetch(channel)
            _run_task(channel, supervisor_pid, request, settings, folder, network, failure, entry)


def _isolation_here(channel: socket.socket, settings: JobSettings) -> Isolation:
    """The cluster's, with the places to which this host has linked its data. It exits if the host cannot isolate."""
    launch = settings.launch
    if why := settings.isolation_obstacle or fence.why_no_wall(_try_host()) or why_keys_are_open(launch.blobs):
        tell(channel, Crashed(f"it takes only operators' jobs, since it cannot isolate a job: {why}"))
        _exit(1)
    assert launch.isolation
    return launch.isolation.hiding(*(folder for path in launch.reserved for folder in linked_from(Path(path))))


def _run_task(
    channel: socket.socket,
    supervisor_pid: int,
    request: Fork,
    settings: JobSettings,
    folder: JobFolder,
    network: Network,
    failure: Trouble | None,
    entry: Entry,
) -> NoReturn:
    order, told_at, had_trouble = request.order, -HEARTBEAT_S, False
    assert order is not None
    outbox = Outbox(channel)

    def serving() -> None:
        nonlocal told_at
        if (now := time.monotonic()) - told_at >= HEARTBEAT_S:
            told_at = now
            outbox.tell(Serving())

    def store_called(trouble: str | None) -> None:
        nonlocal had_trouble
        if trouble or had_trouble:
            had_trouble = bool(trouble)
            outbox.tell(_store_called(trouble))

    def coordinated_by(address: str, task: int) -> None:
        outbox.tell(Coordinated(address, task))

    def check_folders(has_failed: bool) -> None:
        if order.role == "worker":  # a job that goes on well may have removed its temporary folder itself
            folder.check(scratch, *([Path(temporary)] if has_failed else []))

    report_calls_to(store_called, store_probe(settings.launch, network))
    linux.name_process(f"ebb-{order.role}")
    with contextlib.suppress(OSError):  # a container may forbid it
        Path("/proc/self/oom_score_adj").write_text(str(OOM_SCORE))
    scratch, temporary = Path(request.folder), os.environ["TMPDIR"]
    if not failure:
        folder.check()  # a task that ends before its announcement has the agent make a new template
    tell(channel, Announce(os.getpid(), supervisor_pid, [request.folder, temporary]))
    listener = sockets.listen(settings.host)
    tell(channel, Listening(listener.getsockname()[1]))
    factor = slowdown.watch()
    entry(
        TaskContext(
            order=order,
            launch=settings.launch,
            machine=settings.machine,
            network=network,
            listener=listener,
            controllers=settings.controllers,
            cores=settings.cores,
            serving=serving,
            code=Path(settings.folder),
            software=os.path.realpath(f"{settings.software}/{environments.TREE}") if settings.software else None,
            code_failure=failure,
            scratch=scratch,
            coordinated_by=coordinated_by,
            slowdown=lambda: factor[0],
            show=outbox.show,
            check_folders=check_folders,
        )
    )
    _exit(0)


def _store_called(trouble: str | None) -> StoreCalled:
    return StoreCalled(trouble and trouble[:_TROUBLE_CHARS])


def _try_host() -> Mode:
    """Forks inherit the answer, which would take each worker a third of its start."""
    mode = this_host().mode
    for tracer in set(threading.enumerate()) - {threading.current_thread()}:  # this process is yet to fork
        tracer.join()
    return mode


def _preload(settings: JobSettings) -> None:
    """Does once, in shared pages, what each task would otherwise do for itself. None of it starts a thread."""
    launch = settings.launch
    importlib.import_module(
        "ebbtide.store.directory" if isinstance(launch.blobs, DirectorySpec) else "ebbtide.store.s3"
    )
    identity.server_context(launch.identity)
    identity.client_context(launch.identity.ca_pem)


def _fetch_in_child(channel: socket.socket, settings: JobSettings, network: Network) -> Trouble | None:
    """Fetches in a process of its own, since an S3 client starts threads. Returns what is wrong with the bundle."""
    ours, theirs = os.pipe()
    pid = os.fork()
    if pid == 0:
        with _process(None, "ebb-fetch"):
            probe = store_probe(settings.launch, network)
            report_calls_to(lambda trouble: tell(channel, _store_called(trouble)), probe)
            try:
                code.fetch(settings.launch, network, Path(settings.folder), settings.software)
            except DamagedError as error:
                os.write(theirs, msgspec.msgpack.encode(error.trouble))
            except JobError as error:
                os.write(theirs, msgspec.msgpack.encode(Trouble(str(error))))
            except OSError as error:
                os.write(theirs, os.fsencode(str(error)))
                _exit(1)
            _exit(0)
    os.close(theirs)
    with open(ours, "rb") as pipe:
        failure = pipe.read()
    if os.waitpid(pid, 0)[1]:  # not the job's fault, so it is retried
        cause = failure.decode(errors="replace") or "that process died"
        raise ChildProcessError(f"the job's files could not be fetched: {cause}")
    return msgspec.msgpack.decode(failure, type=Trouble) if failure else None


def _fork_on_request(channel: socket.socket) -> tuple[Fork, socket.socket, int]:
    """Returns only in each new process, with its request, its own channel and the file that came with them."""
    gc.freeze()  # or each collection in a child writes to, and so copies, the pages that it shares
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    _flush()
    tell(channel, Ready())
    while True:
        message, files, _, _ = socket.recv_fds(channel, MAX_MESSAGE_BYTES, 3)
        if not message:
            _exit(0)
        if os.fork() == 0:
            break
        for file in files:
            os.close(file)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    channel.close()
    own_channel, output, file = files
    for private in (own_channel, file):
        os.set_inheritable(private, False)
    os.dup2(output, 1)
    os.dup2(output, 2)
    os.close(output)
    crashes.print_by_line()
    return msgspec.msgpack.decode(message, type=Fork), socket.socket(fileno=own_channel), file


@contextlib.contextmanager
def _process(channel: socket.socket | None, name: str) -> Iterator[None]:
    """Wraps a forked process's work, so that no exception unwinds into the stack that the process has inherited."""
    try:
        linux.name_process(name)
        yield
    except BaseException as error:
        try:
            traceback.print_exc()
            if channel is not None:
                tell(channel, Crashed(linux.name_file_limit(ascii(error)[:1000])), socket.MSG_DONTWAIT)
        finally:
            _exit(1)


def _flush() -> None:
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(OSError, ValueError):
            stream.flush()


def _exit(status: int) -> NoReturn:
    try:
        _flush()
    finally:
        exit_at_once(status)


if __name__ == "__main__":
    run_base(socket.socket(fileno=int(sys.argv[1])))
