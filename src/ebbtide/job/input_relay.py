"""Lets the processes that a job starts, such as a pool's, read its inputs. They ask the process that runs the job."""

import os
import secrets
import threading
from collections.abc import Callable
from contextlib import suppress
from multiprocessing import AuthenticationError
from multiprocessing.connection import Client, Connection, Listener
from typing import Any

from ebbtide.job.api import JobError

_VARIABLE = "EBBTIDE_INPUTS"  # the socket's name, and the secret that admits a caller


def serve(answer: Callable[..., Any]) -> None:
    """From now on, `ask` in any process that this one starts calls `answer` here, on a thread of its own."""
    name, secret = f"ebbtide-inputs-{secrets.token_hex(8)}", secrets.token_hex(16)
    listener = Listener(f"\0{name}", "AF_UNIX", backlog=128, authkey=secret.encode())
    os.environ[_VARIABLE] = f"{name} {secret}"

    def reply(connection: "Connection[Any, Any]") -> None:
        with connection, suppress(EOFError, OSError):
            request = connection.recv()
            try:
                connection.send(answer(*request))
            except Exception as error:
                connection.send(JobError(str(error)))

    def accept() -> None:
        while True:
            with suppress(EOFError, ConnectionError, AuthenticationError):
                threading.Thread(target=reply, args=(listener.accept(),), name="inputs", daemon=True).start()

    threading.Thread(target=accept, name="inputs", daemon=True).start()


def is_served() -> bool:
    return _VARIABLE in os.environ


def ask(*request: Any) -> Any:
    name, secret = os.environ[_VARIABLE].split()
    with Client(f"\0{name}", "AF_UNIX", authkey=secret.encode()) as connection:
        connection.send(request)
        if isinstance(reply := connection.recv(), JobError):
            raise reply
    return reply
