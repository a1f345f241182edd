"""Links between machines, with a relay in the middle that the test controls."""

import hmac
import os
import select
import socket
import struct
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from ebbtide.fabric.events import Broken, LinkFault
from tests.fabric.puppets import Puppets

GREETING, RECORD_HEAD, TAG = 56, 8, 16


class Relay:
    """Passes calls on to a rank, one at a time. It notes what passes, and may change the caller's records."""

    def __init__(self, target: tuple[str, int]) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.calls: list[tuple[list[bytes], list[bytes]]] = []  # the caller's greetings and records, and the callee's
        self.change: Callable[[bytes], bytes | None] = lambda record: record  # None ends the connection
        self._target = target

    def serve(self) -> None:
        with suppress(OSError):
            while True:
                caller, _ = self.listener.accept()
                with caller, socket.create_connection(self._target) as callee, suppress(ConnectionError):
                    self.calls.append(([], []))
                    self._pass_on(caller, callee, *self.calls[-1])

    def _pass_on(self, caller: socket.socket, callee: socket.socket, sent: list[bytes], answers: list[bytes]) -> None:
        ends = select.poll()  # `select.select` refuses a descriptor above 1023
        for end in caller, callee:
            ends.register(end, select.POLLIN)
        while True:
            if callee.fileno() in dict(ends.poll()):
                answers.append(data := callee.recv(1 << 16))
                caller.sendall(data)
            else:
                data = caller.recv(GREETING if len(sent) < 2 else RECORD_HEAD, socket.MSG_WAITALL)
                if len(data) == RECORD_HEAD:
                    data += caller.recv(int.from_bytes(data[:4], "little") + TAG, socket.MSG_WAITALL)
                sent.append(data)
                callee.sendall(data := data and (self.change(data) or b""))
            if not data:
                return

    def keys(self, placement_key: bytes) -> list[bytes]:
        """Those of the latest call, for each direction."""
        (hello, *_), (answer, *_) = self.calls[-1]
        said = hello[4:24] + answer[8:24]
        return [hmac.digest(placement_key, struct.pack("=4I", purpose, 1, 0, 1) + said, "sha256") for purpose in (3, 4)]


@contextmanager
def relayed() -> Iterator[tuple[Puppets, Relay]]:
    """Rank 0 has called rank 1 through the relay, and has sent one message."""
    with Puppets(2) as ranks:
        relay = Relay(ranks.addresses[1])
        threading.Thread(target=relay.serve, daemon=True).start()
        with relay.listener:
            ranks.addresses[1] = relay.listener.getsockname()
            ranks.place([0, 1])
            assert ranks.deliver(0, 1, "pay 100") == "pay 100"
            yield ranks, relay
            relay.listener.shutdown(socket.SHUT_RDWR)


def flip(record: bytes, index: int) -> bytes:
    changed = bytearray(record)
    changed[index] ^= 1
    return bytes(changed)


def memory(pid: int) -> bytes:
    parts = []
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as file:
        for span, rights, *_ in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
            start, end = (int(address, 16) for address in span.split("-"))
            if rights.startswith("rw"):
                parts.append(os.pread(file.fileno(), end - start, start))
    return b"".join(parts)


@pytest.mark.parametrize(
    ("change", "fault"),
    [
        pytest.param(lambda record, earlier: flip(record, 1), LinkFault.FORGED, id="size"),
        pytest.param(lambda record, earlier: flip(record, -TAG - 3), LinkFault.FORGED, id="text"),
        pytest.param(lambda record, earlier: flip(record, -1), LinkFault.FORGED, id="tag"),
        pytest.param(lambda record, earlier: earlier[-1][0][2], LinkFault.FORGED, id="replayed"),
        pytest.param(lambda record, earlier: earlier[0][0][3], LinkFault.FORGED, id="of the last placement"),
        pytest.param(lambda record, earlier: earlier[-1][1][2], LinkFault.FORGED, id="reflected"),
        pytest.param(lambda record, earlier: None, LinkFault.CUT, id="closed between two records"),
    ],
)
def test_a_record_that_is_not_the_senders_next_is_reported_and_never_delivered(change, fault):
    with relayed() as (ranks, relay):
        # The record that is changed is the second of its link, as are those of the other link and direction.
        ranks.deliver(0, 1, "pay 200")
        ranks.drain()
        ranks.place([0, 1])
        for source in 0, 1, 1:
            ranks.deliver(source, 1 - source, "pay 300")
        relay.change, ranks.expects_trouble = lambda record: change(record, relay.calls), True
        ranks.ask(0, "world.send('pay 400', 1)")
        ranks.tell(1, "world.recv()")
        ranks.wait_until(lambda: 1 in ranks.seen(Broken))
        assert ranks.seen(Broken)[1].fault == fault
        for port in ranks.ports:
            port.drain()
        ranks.wait_until(lambda: 0 in ranks.seen(Broken))
        assert not ranks.has_answer(1) and not any(port.is_detached for port in ranks.ports)


def test_each_placement_and_direction_has_its_own_key_and_a_detached_rank_has_none():
    with relayed() as (ranks, relay):
        keys = []
        for _ in range(2):
            keys += [ranks.segments[0].key, *relay.keys(ranks.segments[0].key)]
            record = relay.calls[-1][0][2]
            assert b"pay 100" not in record
            assert b"pay 100" in AESGCM(keys[-2]).decrypt(bytes(12), record[RECORD_HEAD:], None)
            ranks.tell_all("len(world.sendrecv(bytes(300_000), 1 - world.rank))")
            assert ranks.answers() == [300_000] * 2
            assert keys[-3] in memory(ranks.pids[0])
            ranks.drain()
            for held in map(memory, ranks.pids):
                assert not [key for key in (*keys, ranks.secret) if key[:16] in held or key[16:] in held]
            ranks.place([0, 1])
            ranks.deliver(0, 1, "pay 100")
        assert len(set(keys)) == 6


def test_a_replayed_hello_gets_no_answer():
    with relayed() as (ranks, relay):
        ranks.drain()
        ranks.attach()
        with socket.create_connection(ranks.listeners[1].getsockname()) as stranger:
            stranger.sendall(relay.calls[0][0][0])
            assert stranger.recv(1) == b""
        assert ranks.deliver(0, 1, "on") == "on"


def test_strangers_on_the_port_hold_up_neither_links_nor_drains():
    with Puppets(2) as ranks, ExitStack() as stack:
        ranks.place([0, 1])
        for said in [b"", b"GET / HTTP/1.0\r\n\r\n", bytes(GREETING), b"\xff" * 1000] * 60:
            stack.enter_context(socket.create_connection(ranks.addresses[1])).sendall(said)
        assert ranks.deliver(0, 1, "through") == "through"
        assert len(os.listdir(f"/proc/{ranks.pids[1]}/fd")) < 100
        ranks.drain()


def test_a_rank_of_another_attempt_is_not_let_in():
    with Puppets(2) as ranks, Puppets(2) as zombies:
        zombies.addresses[1], zombies.expects_trouble = ranks.addresses[1], True
        ranks.place([0, 1])
        zombies.place([0, 1], patience_s=0.05)
        zombies.ask(0, "world.send('stale', 1)")
        zombies.wait_until(lambda: zombies.seen(Broken))
        assert ranks.deliver(0, 1, "fresh") == "fresh"


@pytest.mark.parametrize("is_silent", [False, True])
def test_an_unreachable_rank_is_reported_and_holds_up_nothing_else(is_silent):
    with Puppets(3) as ranks, socket.socket() as dead, socket.socket() as filler:
        dead.bind(("127.0.0.1", 0))
        if is_silent:  # the kernel ignores calls to a listener whose queue is full
            dead.listen(0)
            filler.connect(dead.getsockname())
        real, ranks.addresses[2], ranks.expects_trouble = ranks.addresses[2], dead.getsockname(), True
        ranks.place([0, 1, 2], patience_s=0.2)
        ranks.ask(0, "world.send('kept', 2)")
        assert ranks.deliver(0, 1, "meanwhile") == "meanwhile"
        ranks.wait_until(lambda: any(broken.peer == 2 for broken in ranks.seen(Broken).values()))
        assert ranks.seen(Broken)[0].fault == LinkFault.UNREACHABLE
        assert ("timed out" if is_silent else "refused") in ranks.seen(Broken)[0].cause
        ranks.drain()
        ranks.addresses[2] = real
        ranks.place([0, 1, 2])
        assert ranks.ask(2, "world.recv()") == "kept"
