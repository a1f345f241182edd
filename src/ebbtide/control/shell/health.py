"""Finds what keeps a controller from working properly, so that every answer can name the cause."""

import asyncio
import logging
from pathlib import Path

from ebbtide.control.settings import Settings
from ebbtide.control.shell.http import Office
from ebbtide.diskspace import full_disk_warning
from ebbtide.store.blobs import DirectorySpec
from ebbtide.store.records import Records, SqliteSpec

LOOK_EVERY_S = 1.0

log = logging.getLogger(__name__)


async def watch_health(office: Office, records: Records) -> None:
    """Keeps the office's trouble and warnings up to date, on a standby as on the leader. Runs until cancelled."""
    name, folders = office.settings.name, _folders_written(office.settings)
    while True:
        office.trouble = records.trouble and f"{name} cannot lead: {records.trouble}"
        warning = await asyncio.to_thread(full_disk_warning, name, folders)
        if warning and warning not in office.warnings:
            log.warning("%s", warning)
        elif office.warnings and not warning:  # repeats the cause, since the log itself may have had no room for it
            log.info("there is room again; until now %s", office.warnings[0])
        office.warnings = [warning] if warning else []
        await asyncio.sleep(LOOK_EVERY_S)


def _folders_written(settings: Settings) -> dict[str, Path]:
    folders = {}
    if isinstance(settings.records, SqliteSpec):
        folders["records"] = Path(settings.records.path)
    if isinstance(settings.blobs, DirectorySpec):
        folders["checkpoints"] = Path(settings.blobs.path)
    if settings.history:
        folders["history"] = Path(settings.history)
    return folders | {"log": Path()}  # a service runs in the folder of its log
