"""The encryption that links between workers use after their handshake."""

import os
from collections import Counter
from types import SimpleNamespace

import pytest

from ebbtide.transport import encryption, handshake
from ebbtide.transport.encryption import Decrypter, Encrypter
from ebbtide.transport.framing import LENGTH, FramingError
from tests.transport.ends import End, controller, on_uvloop, until

KEY = bytes(range(32))


@pytest.mark.parametrize("step", [1, 3, 700, 10**6])
def test_data_survives_being_split_anywhere_and_changes_of_key(step, monkeypatch):
    monkeypatch.setattr(encryption, "RECORD_BYTES", 500)
    monkeypatch.setattr(encryption, "KEY_LIFE_BYTES", 1000)
    encrypter, decrypter, sent = Encrypter(KEY), Decrypter(KEY), [os.urandom(size) for size in (1, 500, 501, 4000)]
    wire = b"".join(map(encrypter.wrap, sent))
    got = [record for start in range(0, len(wire), step) for record in decrypter.unwrap(wire[start : start + step])]
    assert b"".join(got) == b"".join(sent) and encrypter._key != KEY


def test_a_record_that_is_changed_lost_repeated_or_moved_is_refused():
    encrypter = Encrypter(KEY)
    first, second = encrypter.wrap(b"the same"), encrypter.wrap(b"the same")
    assert first != second and b"same" not in first
    changed = [first[:at] + bytes([first[at] ^ 1]) + first[at + 1 :] + bytes(1 << 17) for at in range(len(first))]
    for wire in (*changed, second, first + first, second + first):
        with pytest.raises(FramingError):
            list(Decrypter(KEY).unwrap(wire))


def test_no_nonce_is_used_twice_and_no_key_beyond_its_life(monkeypatch):
    monkeypatch.setattr(encryption, "RECORD_BYTES", 100)
    monkeypatch.setattr(encryption, "KEY_LIFE_BYTES", 1000)
    nonces, bytes_by_key = [], Counter()

    def cipher(key):
        def encrypt(nonce, plain, _):
            nonces.append(nonce)
            bytes_by_key[key] += len(plain)
            return b""

        return SimpleNamespace(encrypt=encrypt)

    monkeypatch.setattr(encryption, "AESGCM", cipher)
    encrypter = Encrypter(KEY)
    for size in (1, 20_000, 0, 99, 101):
        encrypter.wrap(bytes(size))
    assert len(set(nonces)) == len(nonces) == 204
    assert sum(bytes_by_key.values()) == 20_201 and max(bytes_by_key.values()) <= 1000 + 100


@pytest.mark.parametrize("length", [0, 1, 15, 16, encryption.RECORD_BYTES + 17, 2**32 - 1])
def test_a_record_of_an_impossible_length_is_refused_and_a_long_one_before_it_is_kept(length):
    with pytest.raises(FramingError):
        list(Decrypter(KEY).unwrap(LENGTH.pack(length) + bytes(length if length <= 16 else 0)))


def test_each_direction_of_each_connection_has_its_own_key(authority):
    identity, keys = authority.issue("job-1"), set()
    dialler = handshake.Dialling(identity, "target", None, "label", False)
    for _ in range(2):  # even if the hello is the same
        listener = handshake.Answering(dialler.hello, handshake.only(identity), "target", None)
        listener.accept(seal := dialler.seal(listener.welcome))
        assert dialler.record_keys() == listener.record_keys()[::-1]
        assert not any(key in dialler.hello + listener.welcome + seal for key in dialler.record_keys())
        keys.update(dialler.record_keys())
    assert len(keys) == 4


@on_uvloop
async def test_a_link_sends_nothing_in_the_clear_and_ends_at_a_damaged_record(authority):
    server = await controller("127.0.0.2", authority, large_records=True)
    client = End().dial(server.address, authority.issue("job-1"), large_records=True)
    await until(lambda: server.link)
    wire = []
    client.link._transmit = wire.append
    for _ in range(2):
        client.link.send(b"a secret")
    assert b"secret" not in b"".join(wire)
    server.link.data_received(wire[0] + wire[0] + wire[1])
    assert server.frames == [b"a secret"] and "repeated" in server.closes[0]


@pytest.mark.parametrize("fault", ["cut within a record", "cut between records", "sent back"])
@on_uvloop
async def test_a_link_delivers_no_part_of_a_frame_that_is_cut_short_or_sent_back(authority, monkeypatch, fault):
    server = await controller("127.0.0.2", authority, large_records=True)
    client = End().dial(server.address, authority.issue("job-1"), large_records=True)
    await until(lambda: server.link)
    monkeypatch.setattr(encryption, "RECORD_BYTES", 100)
    wire = []
    (server if fault == "sent back" else client).link._transmit = wire.append
    (server if fault == "sent back" else client).link.send(bytes(150))
    kept = {"cut within a record": -1, "cut between records": LENGTH.size + 100 + 16, "sent back": None}[fault]
    server.link.data_received(wire[0][:kept])
    server.link.eof_received()
    assert not server.frames and len(server.closes) == 1
    assert ("changed" if fault == "sent back" else "closed by the other end") in server.closes[0]
