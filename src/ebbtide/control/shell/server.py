"""A controller process: a standby until the record store makes it leader, and a standby again when it is deposed."""

import asyncio
import contextlib
import gc
import logging
import time
from collections.abc import Callable
from pathlib import Path

from aiohttp import web
from msgspec import structs

from ebbtide.base.history import History
from ebbtide.base.service import ServiceError
from ebbtide.cloud.provider import Provider
from ebbtide.cloud.registry import open_provider
from ebbtide.cloud.spec import ProviderSpec
from ebbtide.control.core.failure_detector import TICK_S, Resignation
from ebbtide.control.settings import Settings
from ebbtide.control.shell import services
from ebbtide.control.shell.background import Resources
from ebbtide.control.shell.clock import CloudClock
from ebbtide.control.shell.early_links import EarlyLinks
from ebbtide.control.shell.health import Health
from ebbtide.control.shell.http import application, refusing_odd_expectations
from ebbtide.control.shell.later_versions import take_later_versions
from ebbtide.control.shell.leader import LeaderTerm
from ebbtide.control.shell.metrics import Timings
from ebbtide.control.shell.ownership import Ownership
from ebbtide.control.shell.scrubber import Scrubber
from ebbtide.store import sqlite
from ebbtide.store.backends import open_blobs, open_records
from ebbtide.store.records import (
    PREPARE_AFTER_S,
    DeposedError,
    EtcdSpec,
    Leadership,
    Records,
    RecordsError,
    SqliteSpec,
    UnusableRecordsError,
)
from ebbtide.transport import link
from ebbtide.transport.acceptor import Acceptor, HandshakeQueue
from ebbtide.transport.authority import Authority
from ebbtide.transport.identity import CONTROLLER, server_context
from ebbtide.transport.network import Network
from ebbtide.transport.sockets import is_loopback, listen, split_address

_MAX_REPORT_BYTES = 16 << 20
_RESIGN_S = 3.0
_AFTER_TROUBLE_S = 1.0
_REFUSAL_HOLDS_S = 10.0  # once another controller has led for this long, our own cause for refusing is out of date
_AFTER_RESIGNING_S = 5.0  # so that a standby wins

log = logging.getLogger(__name__)


async def serve(
    settings: Settings,
    open_cloud: Callable[[ProviderSpec, str], Provider] = open_provider,
    *,
    accept_loss: bool = False,
) -> None:
    """Runs until cancelled, and then steps down, so that a standby need not wait for the lease to run out."""
    try:
        authority = Authority.load(settings.authority)
        api_host, api_port = split_address(settings.api)
        link_address = split_address(settings.link)
    except ValueError as error:
        raise ServiceError(str(error)) from None
    settings = structs.replace(settings, blobs=structs.replace(settings.blobs, owner=settings.deployment))
    if accept_loss and isinstance(settings.records, SqliteSpec):
        sqlite.create(Path(settings.records.path))
    # Full collections scan every job and task, and the core makes almost no cycles, so they are made rare. Young
    # collections are frequent, so that each is short.
    gc.set_threshold(5000, 1, 5000)
    async with contextlib.AsyncExitStack() as stack:
        history = History("controller", settings.history, name=settings.name)
        stack.callback(history.close)
        provider = open_cloud(settings.provider, settings.deployment)
        stack.push_async_callback(provider.close)
        records = open_records(settings.records)
        stack.push_async_callback(records.close)
        cloud_clock, blobs = CloudClock(provider), open_blobs(settings.blobs)
        resources = Resources(settings, authority, provider, cloud_clock, blobs, history, HandshakeQueue())
        health, timings = Health(settings, records), Timings()
        candidate = _Candidate(resources, records, timings, health, Ownership(settings, blobs, health, accept_loss))
        watches = [health.watch_disks(), services.watch_checkpoint_store(blobs, health)]
        if isinstance(settings.records, EtcdSpec):
            watches.append(services.watch_store_members(settings.store_members, settings.records, health))
        if settings.has_reaper:
            watches.append(health.watch_reaper())
        for watch in watches:
            stack.callback(asyncio.create_task(watch).cancel)

        identity = authority.issue(CONTROLLER, list(dict.fromkeys([api_host, *settings.hosts])))
        links = link.Server(
            listen(*link_address),
            identity,
            Network(),
            target=CONTROLLER,
            secret_for=lambda name: authority.secret_for(name) if name.startswith(("launch-", "job-")) else None,
            on_link=candidate.connect,
            admitting=candidate.admits,
            max_frame=_MAX_REPORT_BYTES,
            handshake_queue=resources.handshake_queue,
            on_other_release=lambda why: candidate.leader.turned_away(why) if candidate.leader else None,
        )
        stack.callback(links.close)
        stack.callback(candidate.early_links.close)
        app = application(settings, authority, health, timings, candidate.certain_leader)
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=1.0, handler_cancellation=True)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        tls = None if is_loopback(api_host) else server_context(identity)
        assert runner.server is not None
        runner.server.request_handler = refusing_odd_expectations(runner.server.request_handler)
        stack.callback(Acceptor(listen(api_host, api_port), runner.server, tls).close)
        await cloud_clock.read()
        stack.callback(asyncio.create_task(cloud_clock.keep_reading()).cancel)
        while True:
            await candidate.lead_once()
            gc.collect()  # a `LeaderTerm` that has ended is one large reference cycle


class _Candidate:
    """Competes for the leadership, and runs a `LeaderTerm` whenever it wins."""

    def __init__(
        self, resources: Resources, records: Records, timings: Timings, health: Health, ownership: Ownership
    ) -> None:
        self.leader: LeaderTerm | None = None
        self.early_links = EarlyLinks()
        self._has_won = self._is_standing_by = False
        self._resources = resources
        self._records = records
        self._timings = timings
        self._resignation = Resignation(resources.settings.tuning, len(resources.settings.controllers) > 1)
        self._health = health
        self._ownership = ownership

    def certain_leader(self) -> LeaderTerm | None:
        """None while a successor may have begun, since that one could have confirmed newer values."""
        return self.leader if self.leader and self.leader.is_certain else None

    def admits(self) -> bool:
        """Whether this controller leads, or may be about to."""
        return self._has_won or (self._is_standing_by and self._records.leader_silent_s >= PREPARE_AFTER_S)

    def connect(self, new: link.Link) -> None:
        (self.leader.connections.connect if self.leader else self.early_links.hold)(new)

    async def lead_once(self) -> None:
        """Stands by until this controller leads, and returns when that leader term has ended."""
        resources = self._resources
        log.info("%s stands by", resources.settings.name)
        leadership: Leadership | None = None
        pause_s = _AFTER_TROUBLE_S
        forgetting = asyncio.get_running_loop().call_later(_REFUSAL_HOLDS_S, setattr, self._health, "refusal", None)
        try:
            self._is_standing_by = True
            leadership = await self._records.lead(resources.settings.name)
            self._has_won = True
            forgetting.cancel()
            loaded = await self._ownership.load(leadership)
            later = await take_later_versions(resources.blobs, loaded) if self._ownership.accept_loss else []
            self._health.refusal = self._health.unusable_records = None
            try:
                self.leader = LeaderTerm(resources, leadership, loaded, self._timings)
            except ValueError as error:
                raise ServiceError(f"the records cannot be used: {error}") from None
            log.info("%s leads, as number %d, with %d records", resources.settings.name, leadership.number, len(loaded))
            del loaded
            self.early_links.hand_over(self.leader.connections.connect)
            if self._ownership.accept_loss:
                self.leader.core.accept_loss(self.leader.now(), later)
            scrubbing = Scrubber(self.leader.core, resources.blobs, self._health).run()
            watching = self._ownership.watch(leadership, self.leader.core, self.leader.apply)
            await self.leader.run(watching, self._resign_if_cut_off(), scrubbing)
            if not self._resignation.is_resigning:
                log.warning("deposed")
                return
            log.warning("it cannot hear its machines, so it gives the lead to a standby, which may")
            pause_s = _AFTER_RESIGNING_S
        except DeposedError as error:
            log.warning("deposed: %s", error)
            return
        except RecordsError as error:
            log.warning("the record store: %s", error)
            self._health.refusal = str(error) if leadership and not self.leader else None
            self._health.unusable_records = str(error) if isinstance(error, UnusableRecordsError) else None
        except ServiceError:
            raise
        except Exception:
            self._timings.errors.inc()
            log.exception("starting afresh from the records, after an error")
        finally:
            self.leader, self._has_won, self._is_standing_by = None, False, False
            self.early_links.close()
            forgetting.cancel()
            self._ownership.end_term()
            if leadership is not None:
                resources.history.note("deposed", leader=leadership.number)
                with contextlib.suppress(RecordsError, DeposedError, TimeoutError):
                    async with asyncio.timeout(_RESIGN_S):
                        await leadership.resign()
        await asyncio.sleep(pause_s)

    async def _resign_if_cut_off(self) -> None:
        self._resignation.begin_term(time.monotonic())
        while self.leader and not self._resignation.is_due(time.monotonic(), self.leader.core.detector.cut_off_s):
            await asyncio.sleep(TICK_S)
