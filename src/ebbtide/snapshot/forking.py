"""The template's side of forking ranks. Whatever this file imports is in every rank."""

import json
import os
import signal
import socket
import sys


def serve_forks() -> None:
    """Forks for each request on the standard input. It returns only in a new rank, and exits when the input ends."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # so the kernel disposes of children that have ended
    requests = socket.socket(fileno=0)
    while True:
        request, descriptors, _, _ = socket.recv_fds(requests, 1, 2)
        if not request:
            os._exit(0)
        if not descriptors:  # see `Template.retire`
            os.execve(sys.executable, [sys.executable, "-ISc", "open(0).read()"], os.environ)
        if not os.fork():
            break
        for descriptor in descriptors:
            os.close(descriptor)

    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    channel, command = descriptors
    with os.fdopen(command) as file:
        sys.argv, environment = json.load(file)
    os.environ.clear()
    os.environ.update(environment)
    os.dup2(channel, requests.detach())
    os.write(0, b"%d" % os.getpid())
    # At the end of this read the tracer makes the process into the rank's process 1, and at the fork it takes that
    # over for good. Only the child goes on, and by then it has the rank's descriptors and directory.
    if not os.read(0, 1) or os.fork():
        os._exit(1)
