"""Objects with their own hash that hold each other in sets and dicts."""

from tests.corpus.writing import cases, enter, habit

JOB = """
import dataclasses, ebbtide
@dataclasses.dataclass(unsafe_hash=True)
class Node:
    key: int = 0  # which a node that has no attributes yet would hash
    near: set = dataclasses.field(default_factory=set, compare=False)
    edges: dict = dataclasses.field(default_factory=dict, compare=False)
class Edge:
    def __init__(self, a, b):
        self.flow, self.a, self.b = [], a, b
        a.edges[self] = b.edges[self] = a.key
    def __hash__(self): return hash((self.a, self.b))
def line(length, has_edges):
    nodes = [Node(key) for key in range(length)]
    for a, b in zip(nodes, nodes[1:]):
        a.near.add(b), b.near.add(a)
    return [Edge(a, b) for a, b in zip(nodes, nodes[1:]) if has_edges], nodes
class Job(ebbtide.Job):
    blocks = 2
    def __init__(self, where, **shape):
        self.shape = tuple(shape.values())
        if where != "setup":
            self.line = ebbtide.once(line, *self.shape) if where == "once" else line(*self.shape)
    def setup(self, block):
        vars(self).setdefault("line", line(*self.shape))
        return {}
    def step(self, block, state):
        edges, nodes = self.line
        block.emit([[(other.key, node in other.near) for other in node.near] for node in nodes])
        block.emit([(edge.a.edges.get(edge), edge.b.edges.get(edge), list(vars(edge))) for edge in edges])
"""


@habit
@cases("where", ["constructor", "once", "setup"])
@cases(("length", "has_edges"), [(5, False), (5, True), (300, True)])
def cycle_through_sets_and_keys(folder, **params):
    (folder / "job.py").write_text(JOB)
    enter(folder, "job.py:Job", **params)
