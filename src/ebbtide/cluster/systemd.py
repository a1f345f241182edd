"""The systemd unit of one service."""

import os
import pwd
from collections.abc import Sequence

_UNIT = """\
[Unit]
Description=Ebbtide {name}
Wants=network-online.target
After=network-online.target
StartLimitIntervalSec=0

[Service]
User={user}
ExecStart={command}
Restart=always
RestartSec=1
KillMode=mixed
TimeoutStopSec=30
LimitNOFILE=1048576
UMask=0077
NoNewPrivileges=yes

[Install]
WantedBy=multi-user.target
"""


def unit_file(name: str, command: Sequence[str]) -> str:
    """It runs as the user who wrote the files, since nobody else can read them."""
    users = {user.pw_uid: user.pw_name for user in pwd.getpwall()}
    return _UNIT.format(name=name, user=users.get(os.getuid(), os.getuid()), command=" ".join(map(_quote, command)))


def _quote(word: str) -> str:
    for special, escaped in (("\\", "\\\\"), ('"', '\\"'), ("\n", "\\n"), ("%", "%%"), ("$", "$$")):
        word = word.replace(special, escaped)
    return f'"{word}"' if any(character in word for character in " \t\\'") else word
