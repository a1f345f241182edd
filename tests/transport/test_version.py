"""The link version covers every message's shape, and other versions are refused."""

import hashlib
from unittest import mock

import msgspec
import pytest

from ebbtide.protocol import control, peer
from ebbtide.transport import handshake
from tests.transport.ends import End, controller, on_uvloop, until

SHAPES = {
    2: "b7c064bc21536bff",
    3: "e791c98ba179e357",
    4: "b225d3b6210bf5b3",
    5: "ef01870c7e425306",
    6: "c373d90a6e00a2a1",
    7: "99747be0151c5a1a",
    8: "5ff1d7a426457219",
    9: "bb5800a5c0a1e3ce",
    10: "141541b32a64eccf",
    11: "072cb35beff0a5f0",
    12: "a53403a6ad23baf8",
}


def shape(kind, within=()):
    """What decides how a type is encoded, and nothing that varies between runs or releases of msgspec."""
    if fields := getattr(kind, "fields", None):
        if kind.cls in within:
            return within.index(kind.cls)
        parts = [(one.encode_name, one.required, one.default, shape(one.type, (*within, kind.cls))) for one in fields]
        return [getattr(kind, "tag", None), getattr(kind, "array_like", None), parts]
    inner = list(getattr(kind, "item_types", ()))
    inner += [getattr(kind, name) for name in ("item_type", "key_type", "value_type") if hasattr(kind, name)]
    choices = sorted((shape(one, within) for one in getattr(kind, "types", ())), key=repr)
    return [type(kind).__name__, getattr(kind, "values", None), choices, [shape(one, within) for one in inner]]


def test_a_change_to_any_message_comes_with_a_new_version():
    messages = [
        each
        for module in (control, peer, handshake)
        for _, each in sorted(vars(module).items())
        if isinstance(each, type) and issubclass(each, msgspec.Struct) and each.__module__ == module.__name__
    ]
    agreed = [peer.SETUP]
    digest = hashlib.sha256(repr([*agreed, *map(shape, msgspec.inspect.multi_type_info(messages))]).encode())
    assert digest.hexdigest()[:16] == SHAPES[handshake.VERSION], "raise handshake.VERSION, and say so in the changelog"


@pytest.mark.parametrize("step", [-1, 1])
def test_another_version_is_refused_by_name(step, authority):
    identity, theirs = authority.issue("job-1"), handshake.VERSION + step
    with mock.patch.object(handshake, "VERSION", theirs):
        hello = handshake.Dialling(identity, "target", None, "label", False).hello
    with pytest.raises(handshake.RefusedError, match=f"speaks version {theirs} of the protocol"):
        handshake.Answering(hello, handshake.only(identity), "target", None)


@on_uvloop
async def test_a_listener_says_once_that_another_release_is_dialling(authority, caplog):
    server, hello = await controller("127.0.0.1", authority), handshake.Hello
    with mock.patch.object(handshake, "Hello", lambda version, *rest: hello(version - 1, *rest)):
        ends = [End().dial(server.address, authority.issue("job-1")) for _ in range(3)]
        await until(lambda: all(end.closes for end in ends))
    assert server.link is None
    assert caplog.text.count(f"speaks version {handshake.VERSION - 1}") == 1
