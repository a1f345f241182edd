"""The tracer follows a file's hard links through the renames of their folder."""

import sys

from ebbtide.snapshot.tree import Tree
from tests.snapshot.rig import Run
from tests.snapshot.test_starting import UNTIL_THE_GATE_OPENS

NESTING = """
import os, time
os.mkdir("a"); file = open("a/f", "w"); os.link("a/f", "a/g"); os.remove("a/f")
for i in range(10):
    os.mkdir("t"); os.rename("a", f"t/s{i}"); os.rename("t", "a")
    os.rename(f"a/s{i}", "u"); os.rmdir("a"); os.rename("u", "a")
"""
ENDING = "file.write('kept'); file.close(); print(open('a/g').read())"


async def test_it_forgets_the_names_that_have_gone(monkeypatch):
    def links_to(tree, inode, find=Tree.links_to):
        counts.append(max(len(tree.linked.get(inode, ())), len(tree.identities._seen)))
        return find(tree, inode)

    counts = []
    monkeypatch.setattr(Tree, "links_to", links_to)
    async with Run(sys.executable, "-Ic", NESTING + UNTIL_THE_GATE_OPENS + ENDING) as run:
        await run.until_printed()
        await run.move()
        assert await run.finish() == "kept" and max(counts) < 200
