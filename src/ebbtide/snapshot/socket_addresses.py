"""Names a Unix socket to the kernel. Its address has little room, and a path that the tracer has rewritten is long.

The kernel tells the rank that address, and the rank may use it again after a move. So it becomes one of `View.aliases`.
"""

import os
import secrets

import xxhash

from ebbtide.snapshot.setup import HOME
from ebbtide.snapshot.tree import Tree

LONGEST_ADDRESS = 107  # bytes, without the zero at the end


def socket_address(tree: Tree, host: str) -> bytes:
    """For the socket at this path of the host's. The home is always near, as the directory of process 1."""
    view, path = tree.view, tree.path_for_stub(tree.view.inside(host))
    if view.at_home(host) and not tree.plain:
        return path
    home = f"/proc/./{tree.init.tid}/cwd" if tree.plain else HOME  # the dot sets it apart from the rank's own ids
    if view.at_home(host):
        view.aliases[home] = HOME
        return os.fsencode(home + host[len(view.home) :])
    if len(path) <= LONGEST_ADDRESS and not (tree.plain and view.mount_of(host)):
        return path
    folder, name = os.path.split(view.inside(host))
    link = f".{xxhash.xxh3_64_hexdigest(os.fsencode(folder))}"
    os.symlink(tree.path_for_stub(folder), draft := f"{view.home}/{secrets.token_hex(8)}")
    os.replace(draft, f"{view.home}/{link}")  # the one in an image leads to the last host's folder
    view.aliases = {f"{home}/{link}": folder} | view.aliases  # the longer alias comes first
    return os.fsencode(f"{home}/{link}/{name}")
