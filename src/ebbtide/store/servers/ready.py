"""Asks the store members how they are doing."""

import http.client
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import msgspec

from ebbtide.net.identity import client_context
from ebbtide.store.servers.plan import Member, Stores
from ebbtide.store.servers.settings import Standing


def standing(stores: Stores, member: Member) -> Standing:
    context = client_context(stores.identity.ca_pem, stores.identity)
    connection = http.client.HTTPSConnection(urlsplit(member.launcher_url).netloc, context=context, timeout=3)
    try:
        connection.request("GET", "/standing")
        return msgspec.json.decode(connection.getresponse().read(), type=Standing)
    except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
        return Standing(False, f"no answer from {member.launcher_url}: {error}")
    finally:
        connection.close()


def wait_until_ready(stores: Stores, timeout_s: float = 60.0, members: Sequence[Member] | None = None) -> None:
    """Block until every member, or each of those given, has caught up and serves."""
    deadline = time.monotonic() + timeout_s
    members = stores.members if members is None else members
    with ThreadPoolExecutor() as threads:
        while True:
            standings = zip(members, threads.map(lambda member: standing(stores, member), members), strict=True)
            waiting = [f"{member.name}: {found.detail}" for member, found in standings if not found.ready]
            if not waiting:
                return
            if time.monotonic() > deadline:
                raise TimeoutError("\n  ".join([f"the stores are not ready after {timeout_s:g} s:", *waiting]))
            time.sleep(0.2)
