"""Whether this host can restore an image. It takes only the head, so it can be asked before any page is sent."""

import os

from ebbtide.snapshot import known_files, limits, outside_files, restorable
from ebbtide.snapshot.errors import Unfit
from ebbtide.snapshot.head import Head, KnownFile, Stored, decode
from ebbtide.snapshot.host import this_host
from ebbtide.snapshot.image import MappedFile
from ebbtide.snapshot.setup import Mode


def check_fit(head: bytes) -> None:
    """Raises `Unfit` unless the processor, the mode, the limits and the files outside the job's directory will do."""
    check_decoded(decode(head))


def lacking_files(head: bytes) -> list[MappedFile]:
    """The mapped files that are missing or different on this host. Hashing them blocks the first time."""
    return list(lacking(decode(head).stored).values())


def check_decoded(head: Head) -> None:
    host = this_host()
    if host.mode not in (head.mode, Mode.NAMESPACES):
        raise Unfit(host.why)
    if differences := set(head.processor.split()) ^ set(host.processor.split()):
        raise Unfit(f"this host's processor differs in {', '.join(sorted(differences))}")
    ids = [each.id for process in head.processes for each in process.threads]
    ids += [each.id for process in head.processes for each in process.ended_children]
    if head.mode is Mode.NAMESPACES and (highest := max([head.id_share[1] - 1, *ids])) >= limits.pid_max():
        raise Unfit(f"the rank has process ids up to {highest}, which is beyond this host's kernel.pid_max")
    restorable.check_descriptors(head)
    for process in head.processes:
        limits.check(process.limits, head.inherited_limits)
    for file in head.inputs:
        if not known_files.is_here(file):
            raise Unfit(f"the rank is reading {os.fsdecode(file.path)}, which is missing or different on this host")
    outside_files.check_fit(head)


def lacking(stored: list[KnownFile]) -> dict[Stored, MappedFile]:
    return {
        Stored(index): MappedFile(file.path.decode(errors="replace"), file.sha256, file.version.size)
        for index, file in enumerate(stored)
        if not known_files.is_here(file)
    }
