"""Asks the store members how they are doing."""

import http.client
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
