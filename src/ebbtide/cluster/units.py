"""Writes systemd units."""

import os
import pwd
from collections.abc import Sequence

STOP_S = 30.0

# With KillMode=mixed only the service gets SIGTERM, and ends its children itself. Without OOMPolicy=continue, one rank
# that ran out of memory would stop its host. Delegate=cpu lets an agent weigh jobs.
_UNIT = """\
[Unit]
Description=Ebbtide {name}
Wants=network-online.target
After=network-online.target remote-fs.target
StartLimitIntervalSec=0

[Service]
{user}ExecStart={command}
Restart=always
RestartSec=1
KillMode=mixed
OOMPolicy=continue
TimeoutStopSec={stop_s:.0f}
LimitNOFILE=1048576
Delegate=cpu
UMask=0077
NoNewPrivileges=yes

[Install]
WantedBy={target}.target
"""


def unit_file(name: str, command: Sequence[str], stop_s: float = STOP_S, for_user: bool = False) -> str:
    """It runs as the user who wrote the files, since nobody else can read them. `for_user` is `systemctl --user`."""
    try:
        user = pwd.getpwuid(os.getuid()).pw_name
    except KeyError:
        user = str(os.getuid())
    return _UNIT.format(
        name=name,
        user="" if for_user else f"User={user}\n",
        command=" ".join(map(_quote, command)),
        stop_s=stop_s,
        target="default" if for_user else "multi-user",
    )


def _quote(word: str) -> str:
    for special, escaped in (("\\", "\\\\"), ('"', '\\"'), ("\n", "\\n"), ("%", "%%"), ("$", "$$")):
        word = word.replace(special, escaped)
    return f'"{word}"' if any(character in word for character in " \t\\'") else word
