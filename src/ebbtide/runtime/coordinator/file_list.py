"""The list of the job's files in each checkpoint, and who gets which of them back at a restore."""

import stat
from collections import defaultdict
from collections.abc import Mapping, Sequence

from msgspec import structs

from ebbtide.protocol.files import LeftBehind, choose_carried, newest_unowned
from ebbtide.protocol.peer import FilesLeft, FilesToRestore
from ebbtide.store.files import StoredFile


class FileList:
    """Each worker's files, as of the last checkpoint. Those of workers that are gone stay listed for good."""

    def __init__(self, files: Sequence[StoredFile] = (), left: Sequence[FilesLeft] = ()) -> None:
        self.files = list(files)
        self.left = list(left)  # by departed workers, and in no checkpoint yet

    def at_boundary(self, iteration: int, members: Mapping[int, list[StoredFile]]) -> list[StoredFile]:
        """The files of a checkpoint, given its members'. Blocks leave a worker only after that boundary's copy."""
        due = sorted((one for one in self.left if one.iteration < iteration), key=lambda one: one.iteration)
        self.left = [one for one in self.left if one.iteration >= iteration]
        newer = {one.task: one.files for one in due} | dict(members)
        self.files = [file for file in self.files if file.seat not in newer]
        self.files += (file for files in newer.values() for file in files)
        return self.files[:]

    def share_out(self, owners: Sequence[int]) -> dict[int, FilesToRestore]:
        """Gives each file to the worker that now has the first of its blocks, which lists it from then on.

        A worker gets only one version of a path. A folder goes to the workers of all its blocks.
        """
        by_block: defaultdict[int, list[StoredFile]] = defaultdict(list)
        for file in self.files:
            for block in file.blocks if stat.S_ISDIR(file.mode) else file.blocks[:1]:
                by_block[block].append(file)
        chosen = [(file, owners[block]) for block, files in by_block.items() for file in choose_carried(files)[0]]
        carried: defaultdict[int, dict[bytes, StoredFile]] = defaultdict(dict)
        given = set()
        for file, task in sorted(chosen, key=lambda pair: (pair[0].term, pair[0].modified_ns), reverse=True):
            if stat.S_ISDIR(file.mode) or file.path not in carried[task]:
                known = carried[task].get(file.path, file).blocks
                blocks = sorted(block for block in {*known, *file.blocks} if owners[block] == task)
                carried[task][file.path] = structs.replace(file, seat=task, blocks=blocks)
                given.add(id(file))
        behind: defaultdict[int, dict[int, LeftBehind]] = defaultdict(dict)
        for file in sorted(self.files, key=lambda file: (file.term, file.modified_ns)):
            for block in file.blocks:
                its = behind[owners[block]].setdefault(block, LeftBehind([], [], {}))
                if len(file.blocks) == 1 and (file.is_rest or file.path not in carried[owners[block]]):
                    its.own.append(file.path)
                if file.is_vital:
                    its.vital[file.path] = "" if file.is_torn else file.checksum
        others = (file for file in self.files if len(file.blocks) != 1 and stat.S_ISREG(file.mode) and not file.stray)
        unowned = [file.path for file in newest_unowned(others)]
        self.files = [file for file in self.files if id(file) not in given]
        self.files += (file for files in carried.values() for file in files.values())
        return {
            task: FilesToRestore([*carried[task].values()], behind[task], unowned)
            for task in set(owners)
            if carried[task] or behind[task] or unowned
        }
