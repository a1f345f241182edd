"""Each block has its own state in a small installed package, and that moves."""

import pytest

from ebbtide.job.loading.small_packages import MOST_SOURCE_BYTES
from tests.ranks import moves
from tests.ranks.test_process_settings import installed as installed

TICKETS = """
import functools, itertools, random
last, issued, _serial, draw = 0, [], itertools.count(), random.Random(1).random
class Desk: visits = 0
@functools.cache
def ledger(): return []
def take():
    global last
    last += 1
    Desk.visits += 2
    issued.append(next(_serial))
    ledger().append(draw())
    return last, Desk.visits, issued, ledger()
"""


@pytest.mark.parametrize("top", ["import tickets as office", "import office"])
def test_each_block_has_its_own_state_in_a_small_package(installed, top):
    (installed / "tickets.py").write_text(TICKETS)
    (installed / "office").mkdir()
    (installed / "office" / "__init__.py").write_text("from .counter import take")
    (installed / "office" / "counter.py").write_text("from tickets import take")
    moves.write_probe(folder := installed.with_name("job"), "def see(self, block): return office.take()", top)
    assert [moves.moved(folder), *moves.by_run(folder)] == [moves.plainly(folder)] * 3


def install(folder, name, source, needs=""):
    (folder / f"{name}.py").write_text(source)
    (described := folder / f"{name}-1.dist-info").mkdir()
    (described / "METADATA").write_text(f"Name: {name.title()}\n{needs}")
    (described / "RECORD").write_text(f"{name}.py,,")


def test_blocks_share_a_small_package_that_a_large_one_uses(installed):
    install(installed, "zones", "class Zone: pass")
    large = f"from zones import Zone\ndef knows(zone): return isinstance(zone, Zone)\n#{'.' * MOST_SOURCE_BYTES}"
    install(installed, "tables", large, "Requires-Dist: zones>=1; extra == 'all'")
    body = "def see(self, block): return tables.knows(zones.Zone())"
    moves.write_probe(folder := installed.with_name("job"), body, "import zones, tables")
    assert moves.moved(folder) == moves.plainly(folder)
