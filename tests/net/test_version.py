import hashlib
from unittest import mock

import msgspec
import pytest

from ebbtide.net import handshake
from ebbtide.net.identity import Identity
from ebbtide.protocol import control, peer

SHAPES = {2: "2a1f43e3c740cc9e"}


def shape(kind):
    """What decides how a type is encoded, and nothing that varies between runs or releases of msgspec."""
    if fields := getattr(kind, "fields", None):
        parts = [(field.encode_name, field.required, shape(field.type)) for field in fields]
        return [getattr(kind, "tag", None), getattr(kind, "array_like", None), parts]
    inner = [*getattr(kind, "types", ()), *getattr(kind, "item_types", ())]
    inner += [getattr(kind, name) for name in ("item_type", "key_type", "value_type") if hasattr(kind, name)]
    return [type(kind).__name__, getattr(kind, "values", None), sorted(map(shape, inner), key=repr)]


def test_a_change_to_any_message_comes_with_a_new_version():
    messages = [
        each
        for module in (control, peer)
        for _, each in sorted(vars(module).items())
        if isinstance(each, type) and issubclass(each, msgspec.Struct) and each.__module__ == module.__name__
    ]
    digest = hashlib.sha256(repr([shape(each) for each in msgspec.inspect.multi_type_info(messages)]).encode())
    assert digest.hexdigest()[:16] == SHAPES[handshake.VERSION], "raise handshake.VERSION, and say so in the changelog"


@pytest.mark.parametrize("step", [-1, 1])
def test_another_version_is_refused_by_name(step):
    identity, theirs = Identity("job", "secret", "", "", ""), handshake.VERSION + step
    with mock.patch.object(handshake, "VERSION", theirs):
        hello = handshake.Dialling(identity, "target", None, "label", False).hello
    with pytest.raises(handshake.RefusedError, match=f"speaks version {theirs} of the protocol"):
        handshake.Answering(hello, handshake.only(identity), "target", None)
