"""The list of the job's files in each checkpoint, and who gets which of them back at a restore."""

import stat
from collections import defaultdict
from collections.abc import Mapping, Sequence

from msgspec import structs

from ebbtide.protocol.files import CarriedFile, Share, folders_by_name
from ebbtide.protocol.peer import FilesLeft
from ebbtide.store.files import StoredFile, by_claim, without_removed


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
        # Any other file that has blocks is an earlier attempt's, and has been given to the workers that now list it.
        others = (file for file in self.files if file.seat not in newer and (file.is_unfinished or not file.blocks))
        self.files = [structs.replace(file, blocks=[]) if file.blocks else file for file in others]
        self.files += (file for files in newer.values() for file in files)
        return self.files[:]

    def share_out(self, owners: Sequence[int]) -> dict[int, list[CarriedFile]]:
        """Gives each file to the workers that now have its blocks, which list it from then on.

        One that the blocks append to goes only to the first of them. A worker may get several versions of one path,
        of which the one that a hook wrote last comes first.
        """
        carried: defaultdict[int, dict[object, CarriedFile]] = defaultdict(dict)
        for file in by_claim(without_removed(self.files)):
            tasks = list(dict.fromkeys(owners[block] for block in file.blocks))
            if len(tasks) > 1 and file.writing != "appended":
                file = structs.replace(file, supersedes=sorted({*file.supersedes, file.checksum}))
            for task in tasks:
                share: Share = "own" if task == tasks[0] else "name" if file.writing == "appended" else "copy"
                one = CarriedFile(file, "name" if file.is_unfinished else share)
                one = one.for_blocks([block for block in file.blocks if owners[block] == task])
                may_merge = file.writing in ("built", "whole") and not (
                    file.positions or one.entry.missed_by or file.is_removal or file.stamps
                )
                key = (file.path, file.checksum, stat.S_IFMT(file.mode)) if may_merge else id(one)
                carried[task][key] = _merged(carried[task][key], one) if key in carried[task] else one
        folders = [file for file in without_removed(self.files) if file.blocks and stat.S_ISDIR(file.mode)]
        for folder in folders_by_name(folders, range(len(owners))):
            by_task = defaultdict[int, list[int]](list)
            for block in folder.entry.missed_by:
                by_task[owners[block]].append(block)
            for task, blocks in by_task.items():
                carried[task][folder.entry.path] = CarriedFile(structs.replace(folder.entry, missed_by=blocks), "name")
        return {task: [*files.values()] for task, files in carried.items()}


def _merged(one: CarriedFile, equal: CarriedFile) -> CarriedFile:
    entry = structs.replace(one.entry, blocks=sorted({*one.entry.blocks, *equal.entry.blocks}))
    return CarriedFile(entry, "own" if "own" in (one.share, equal.share) else "copy")
