"""What the C library keeps between calls is each block's own, and moves or counts as lost."""

import pytest

from tests.ranks import moves
from tests.ranks.test_compiled import CALLS, LOADS, assert_right, build
from tests.ranks.test_hidden_c_memory import HEADS

FILLS = 'for (int i = 0; i < 99; i++) sprintf(line + 3 * i, "%2d ", i); strtok(line, " ");'
NEXT = 'double go(int x) { while (--x) strtok(0, " "); return atoi(strtok(0, " ")); }'


def write(folder, source, body=CALLS):
    build(folder, f"{HEADS}#include <search.h>\n#include <string.h>\n{source}")
    moves.write_probe(folder, body, LOADS)


@pytest.mark.parametrize(
    "start",
    [
        "char line[999]; void init(void) { %s }",
        "char *line; void init(void) { line = malloc(999); %s }",
        "char *line; void init(void) {} __attribute__((constructor)) static void load() { line = malloc(999); %s }",
    ],
    ids=["static", "allocated", "as it loads"],
)
def test_each_block_has_its_own_position_of_strtok(tmp_path, start):
    write(tmp_path, start % FILLS + NEXT)
    assert_right(tmp_path)


def test_a_position_in_pythons_memory_counts_as_lost_once_it_is_used(tmp_path):
    body = CALLS.replace("self.library.init()", "self.line = (ctypes.c_char * 999)(); self.library.init(self.line)")
    write(tmp_path, f"void init(char *line) {{ {FILLS} }} {NEXT}", body)
    assert (outcome := moves.moved(tmp_path)).startswith("lost: ") and "strtok" in outcome
    assert moves.by_run(tmp_path) == [moves.plainly(tmp_path)] * 2


def test_a_position_that_is_left_on_the_stack_is_no_loss(tmp_path):
    write(tmp_path, f'void init(void) {{}} double go(int x) {{ char line[999]; {FILLS} return atoi(strtok(0, " ")); }}')
    assert_right(tmp_path, also_by_run=False)


def test_each_build_reads_its_options_with_getopt_from_the_start(tmp_path):
    init = 'char *words[] = {"k", "-n", "7", 0}; while (getopt(3, words, "n:") > 0) n = atoi(optarg);'
    write(tmp_path, f"int n; void init(void) {{ {init} }} double go(int x) {{ return n; }}")
    assert_right(tmp_path)


def test_a_build_finds_getopt_at_the_first_argument_and_not_within_an_earlier_one(tmp_path):
    init = 'char *words[] = {"k", "-ab", 0}; n = 1000 * optind, n += getopt(2, words, "ab");'
    write(tmp_path, f"int n; void init(void) {{ {init} }} double go(int x) {{ return n; }}")
    assert_right(tmp_path, also_by_run=False)


def test_each_block_has_its_own_table_of_hsearch(tmp_path):
    init = 'void init(void) { hcreate(9), hsearch((ENTRY){"u", calloc(1, 8)}, ENTER); }'
    write(tmp_path, init + 'double go(int x) { return *(double *)hsearch((ENTRY){"u"}, FIND)->data += x; }')
    assert_right(tmp_path)
