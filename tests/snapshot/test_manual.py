"""docs/limits.md and the tests cover the whole table."""

import re

from ebbtide.snapshot import table
from ebbtide.snapshot.setup import JOB_FOLDER, Mode
from ebbtide.snapshot.table import DescriptorKind, Refusal, Treatment
from ebbtide.snapshot.x86_64 import CALL_NUMBERS
from tests.docs.pages import text
from tests.snapshot.test_table import CASES

PAGE = text("docs/limits.md")


def quoted_in(row):
    return set(re.findall(r"`(.+?)`", re.search(rf"^\| {row} \|(.*)", PAGE, re.M)[1]))


def test_the_page_lists_what_the_table_has_and_nothing_else():
    refusals = PAGE.partition("| the rank cannot be saved while")[2].partition("\n\n")[0]
    assert re.findall(r"^\| (\w.*?) \|", refusals, re.M) == [refusal.value for refusal in Refusal]
    assert re.findall(r"^\| `(\w+)` \|", PAGE, re.M) == [mode.value for mode in Mode]
    assert quoted_in("Descriptors") == {kind.name.lower() for kind in DescriptorKind}
    assert quoted_in("Devices") == set(table.DEVICES) and f"`{JOB_FOLDER}`" in PAGE
    for error, treatment in ("ENOSYS", Treatment.ABSENT), ("EOPNOTSUPP", Treatment.UNSUPPORTED):
        assert quoted_in(error) == {name for name in CALL_NUMBERS if table.treatment(name) is treatment}


def test_the_table_names_only_real_calls_and_each_once():
    names = " ".join(table._CALLS.values()).split()
    assert len(names) == len(set(names)) and set(names) <= set(CALL_NUMBERS)


def test_each_refusal_has_a_case():
    # These take more than one program.
    elsewhere = {"SHARED_DELETED_FILE", "BUSY", "UNHASHED", "UNREADABLE", "UNRESTORABLE"}
    assert {outcome for _, *both in CASES for outcome in both} - {"RESTORED"} | elsewhere == set(Refusal.__members__)
