"""Only a connection that is itself silent is closed, since a node's launcher can be paused by itself."""

import os
import select
import socket
import time

import pytest

from ebbtide.store.servers.garage.disconnect import disconnect


@pytest.mark.parametrize("answers", [False, True])
def test_a_connection_is_closed_only_if_its_last_request_has_no_answer(answers):
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as near:
        far, _ = listener.accept()
        with far:
            time.sleep(0.05)  # the kernel's clock is coarse
            near.sendall(b"?")
            if answers:
                far.sendall(far.recv(1))
                near.recv(1)
            time.sleep(0.2)
            assert disconnect(os.getpid(), listener.getsockname()[1], 0.1) != answers
            (poller := select.poll()).register(near, select.POLLIN)
            assert bool(poller.poll(0)) != answers
