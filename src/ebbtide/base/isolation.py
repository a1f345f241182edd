"""What a cluster says about the jobs of users who are not operators, and the account that those run as under root."""

import os

from msgspec import Struct, structs

ACCOUNT = 65534  # `nobody`, which has this user and group id on every host


class Isolation(Struct, frozen=True, forbid_unknown_fields=True):
    """The `[isolation]` table. Its paths are absolute, and mean the same on every host."""

    hidden: list[str] = []  # paths that isolated jobs never reach, besides the cluster's own files
    readable: list[str] = []  # private folders or files that isolated jobs may read
    writable: list[str] = []  # the folders in which isolated jobs may have `--unsaved` paths

    def hiding(self, *paths: str | os.PathLike[str] | None) -> "Isolation":
        added = (os.path.abspath(path) for path in paths if path)
        return structs.replace(self, hidden=sorted({*self.hidden, *added}))


def give_to_account(top: str | os.PathLike[str]) -> None:
    """Under root, makes a folder and all in it the account's. No rank may be running in it."""
    if os.geteuid() == 0:
        os.lchown(top, ACCOUNT, ACCOUNT)
        for parent, folders, files in os.walk(top):
            for name in folders + files:
                os.lchown(os.path.join(parent, name), ACCOUNT, ACCOUNT)


def give_as_tree(path: str, tree: str) -> None:
    """For a name that a worker has made in a tree, which may be the account's."""
    if os.geteuid() == 0 and os.stat(tree).st_uid == ACCOUNT:
        os.lchown(path, ACCOUNT, ACCOUNT)
