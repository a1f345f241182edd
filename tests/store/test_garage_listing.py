"""Listings from the tables of two Garage nodes."""

import asyncio
import base64
import random
from xml.etree import ElementTree

from ebbtide.store.servers.garage import listing
from ebbtide.store.servers.garage.disk_state import ROWS_AT_ONCE, ObjectRow


def pages(tables, query):
    async def read(prefix, start):
        return [[r for r in rows if r.key.startswith(prefix) and r.key >= start][:ROWS_AT_ONCE] for rows in tables]

    while True:
        page = ElementTree.fromstring(asyncio.run(listing.page(read, query)))
        yield [key.text for key in page.iter("Key")]
        if not (token := page.findtext("NextContinuationToken")):
            return
        query = query | {"continuation-token": token}


def test_pages_hold_each_live_key_once_though_each_node_has_missed_writes_and_deletions():
    draw, tables, live = random.Random(0), ({}, {}), []
    for key in (f"a/{number:05}&" for number in range(5 * ROWS_AT_ONCE)):
        sizes = draw.choice([[0], [1, None], [1, None], [1, None, 2]])
        for time, size in enumerate(sizes):
            for table in draw.choice([tables, tables[:1], tables[:1], tables[1:]]):
                table[key] = ObjectRow(key, time, b"", size)
        live += [key] * (sizes[-1] is not None)
    rows = [list(table.values()) for table in tables]
    found = list(pages(rows, {"prefix": "a/"}))
    assert [key for page in found for key in page] == live
    assert {len(page) for page in found[:-1]} == {listing.PAGE_KEYS}
    for query in {"start-after": live[9]}, {"continuation-token": "]" + base64.b64encode(live[9].encode()).decode()}:
        assert next(pages(rows, query))[0] == live[10]
