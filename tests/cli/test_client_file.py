"""A client file that has been pasted or edited by hand."""

import json

import pytest

from ebbtide.client import ClientError
from ebbtide.client.access import read_access


def text_with(token):
    return json.dumps({"addresses": ["http://127.0.0.1:1"], "token": token}, indent=1)


@pytest.mark.parametrize("token", [" secret ", "secret\n"])
def test_space_round_a_token_is_ignored(tmp_path, token):
    (path := tmp_path / "client.json").write_text(text_with(token))
    assert read_access(path).token == "secret"


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (text_with("a\nsecret"), "line break"),
        (text_with("\u200bsecret"), "odd character"),
        (f"```json\n{text_with('secret')}\n```", "remove the lines of ```"),
        (text_with("secret").replace('"secret"', '"secret",'), "line .* no comma before"),
    ],
    ids=["break", "invisible", "fence", "comma"],
)
def test_a_mistake_is_named_and_the_token_is_not_shown(tmp_path, text, cause):
    (path := tmp_path / "client.json").write_text(text)
    with pytest.raises(ClientError, match=cause) as raised:
        read_access(path)
    assert "secret" not in str(raised.value)
