"""A controller process: a standby until the record store makes it leader, and a standby again when it is deposed."""

import asyncio
import contextlib
import gc
import logging
import os
from collections.abc import Callable

from aiohttp import web

from ebbtide.cloud.provider import Provider
from ebbtide.cloud.spec import ProviderSpec, open_provider
from ebbtide.control.settings import Settings
from ebbtide.control.shell.errands import Outside
from ebbtide.control.shell.health import watch_health
from ebbtide.control.shell.http import Office, application
from ebbtide.control.shell.metrics import Timings
from ebbtide.control.shell.spell import Spell
from ebbtide.history import History
from ebbtide.net import link
from ebbtide.net.acceptor import Acceptor
from ebbtide.net.authority import Authority
from ebbtide.net.identity import CONTROLLER, server_context
from ebbtide.net.lobby import Lobby
from ebbtide.net.sockets import is_loopback, listen, split_address
from ebbtide.service import ServiceError
from ebbtide.store.blobs import open_blobs
from ebbtide.store.records import DeposedError, Leadership, Records, RecordsError, open_records

_MAX_REPORT_BYTES = 16 << 20
_RESIGN_S = 3.0
_AFTER_TROUBLE_S = 1.0

log = logging.getLogger(__name__)


async def serve(settings: Settings, open_cloud: Callable[[ProviderSpec, str], Provider] = open_provider) -> None:
    """Runs until cancelled, and then steps down, so that a standby need not wait for the lease to run out."""
    try:
        authority = Authority.load(settings.authority)
        api_host, api_port = split_address(settings.api)
        link_address = split_address(settings.link)
    except ValueError as error:
        raise ServiceError(str(error)) from None
    # Full collections scan every job and seat. The core makes next to no cycles, so they can be rare. The others
    # come often, so that each is short.
    gc.set_threshold(5000, 1, 5000)
    async with contextlib.AsyncExitStack() as stack:
        history = History("controller", settings.history, name=settings.name, pid=os.getpid())
        stack.callback(history.close)
        provider = open_cloud(settings.provider, settings.deployment)
        stack.push_async_callback(provider.close)
        records = open_records(settings.records)
        stack.push_async_callback(records.close)
        outside = Outside(settings, authority, provider, open_blobs(settings.blobs), history, Lobby())
        office = Office(settings, Timings())
        stack.callback(asyncio.create_task(watch_health(office, records)).cancel)

        identity = authority.issue(CONTROLLER, list(dict.fromkeys([api_host, *settings.hosts])))
        links = link.Server(
            listen(*link_address),
            identity,
            target=CONTROLLER,
            secret_for=lambda name: authority.secret_for(name) if name.startswith(("launch-", "job-")) else None,
            on_link=lambda new: office.spell.switchboard.connect(new) if office.spell else new.close(),
            admitting=lambda: office.spell is not None,
            max_frame=_MAX_REPORT_BYTES,
            lobby=outside.lobby,
        )
        stack.callback(links.close)
        runner = web.AppRunner(application(office), access_log=None, shutdown_timeout=1.0, handler_cancellation=True)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        tls = None if is_loopback(api_host) else server_context(identity)
        assert runner.server is not None
        stack.callback(Acceptor(listen(api_host, api_port), runner.server, tls).close)
        while True:
            await _lead_once(outside, records, office)
            gc.collect()  # a spell that has ended is one large cycle


async def _lead_once(outside: Outside, records: Records, office: Office) -> None:
    log.info("%s stands by", outside.settings.name)
    leadership: Leadership | None = None
    try:
        leadership = await records.lead(outside.settings.name)
        loaded = await leadership.load("")
        try:
            office.spell = Spell(outside, leadership, loaded, office.timings)
        except ValueError as error:
            raise ServiceError(f"the records cannot be used: {error}") from None
        log.info("%s leads, as number %d, with %d records", outside.settings.name, leadership.number, len(loaded))
        del loaded
        await office.spell.run()
        log.warning("deposed")
        return
    except DeposedError as error:
        log.warning("deposed: %s", error)
        return
    except RecordsError as error:
        log.warning("the record store: %s", error)
    except ServiceError:
        raise
    except Exception:
        log.exception("starting afresh from the records, after an error")
    finally:
        office.spell = None
        if leadership is not None:
            outside.history.note("deposed", leader=leadership.number)
            with contextlib.suppress(RecordsError, DeposedError, TimeoutError):
                async with asyncio.timeout(_RESIGN_S):
                    await leadership.resign()
    await asyncio.sleep(_AFTER_TROUBLE_S)
