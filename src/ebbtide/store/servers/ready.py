"""Asks a store member's launcher whether the member is serving."""

import http.client
from urllib.parse import urlsplit

import msgspec

from ebbtide.store.servers.plan import Member, Stores
from ebbtide.store.servers.settings import MemberStatus
from ebbtide.transport.identity import client_context


def member_status(stores: Stores, member: Member) -> MemberStatus:
    context = client_context(stores.identity.ca_pem, stores.identity)
    connection = http.client.HTTPSConnection(urlsplit(member.launcher_url).netloc, context=context, timeout=3)
    try:
        connection.request("GET", "/standing")
        return msgspec.json.decode(connection.getresponse().read(), type=MemberStatus)
    except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
        return MemberStatus(False, f"no answer from {member.launcher_url}: {error}")
    finally:
        connection.close()
