"""Detects what keeps a controller from working properly, so that `/health` and refusals can name the cause."""

import asyncio
import logging
from pathlib import Path

from ebbtide.base.diskspace import full_disk_warning
from ebbtide.control.settings import Settings
from ebbtide.store.blobs import DirectorySpec
from ebbtide.store.records import Records, SqliteSpec

_CHECK_EVERY_S = 1.0
_REAPER_CHECKS = 30
_NO_REAPER = (
    "the reaper is down or cannot reach this controller; with no leader, only it ends machines that fail to boot"
)

log = logging.getLogger(__name__)


class Health:
    """Watches the record store and the disks that this process writes to, on a standby as on the leader."""

    def __init__(self, settings: Settings, records: Records) -> None:
        self.refusal: str | None = None  # why this controller gave up its last leader term before it began
        self.unusable_records: str | None = None  # why, if it found them so at its last try to lead
        self.members_up: dict[str, bool] = {}  # of the replicated stores
        self._checks_without_reaper = 0  # counted, and not timed, so that a pause of this process blames nobody
        self._warnings: dict[str, str] = {}
        self._settings = settings
        self._records = records

    @property
    def warnings(self) -> list[str]:
        """What the operator must fix, such as a full disk."""
        return list(self._warnings.values())

    def warn(self, subject: str, warning: str | None) -> None:
        """Sets or lifts the one warning on a subject."""
        if warning and warning != self._warnings.get(subject):
            log.warning("%s", warning)
            self._warnings[subject] = warning
        elif not warning and subject in self._warnings:  # repeats it, since a full disk had no room for the first line
            log.info("this is over: %s", self._warnings.pop(subject))

    def why_not_leading(self) -> str:
        name, trouble = self._settings.name, self._records.trouble or self.refusal
        return "; ".join([f"{name} cannot lead: {trouble}" if trouble else f"{name} is a standby", *self.warnings])

    def heard_reaper(self) -> None:
        self._checks_without_reaper = 0

    async def watch_reaper(self) -> None:
        """The reaper asks every controller about its machines every few seconds."""
        while True:
            await asyncio.sleep(_CHECK_EVERY_S)
            self._checks_without_reaper += 1
            self.warn("reaper", _NO_REAPER if self._checks_without_reaper > _REAPER_CHECKS else None)

    async def watch_disks(self) -> None:
        """Keeps `warnings` up to date until it is cancelled."""
        folders = _folders_written(self._settings)
        while True:
            self.warn("disk", await asyncio.to_thread(full_disk_warning, self._settings.name, folders))
            await asyncio.sleep(_CHECK_EVERY_S)


def _folders_written(settings: Settings) -> dict[str, Path]:
    folders = {}
    if isinstance(settings.records, SqliteSpec):
        folders["records"] = Path(settings.records.path)
    if isinstance(settings.blobs, DirectorySpec):
        folders["checkpoints"] = Path(settings.blobs.path)
    if settings.history:
        folders["history"] = Path(settings.history)
    return folders | {"log": Path()}  # a service runs in the folder of its log
