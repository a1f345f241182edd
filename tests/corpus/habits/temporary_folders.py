"""A block's own temporary folder."""

from tests.corpus.writing import cases, habit, write_probe


@habit
@cases(
    "change",
    [
        "os.remove(self.at('c')); open(self.at('c'), 'w').close()",
        "os.link(self.at('b'), self.at('a'))",
    ],
)
def hard_links(folder, change):
    body = f"""
        def at(self, name): return os.path.join(tempfile.gettempdir(), name)
        def build(self):
            self.log = open(self.at("b"), "w")
            os.link(self.at("b"), self.at("c"))
        def start(self, block): {change}
        def see(self, block):
            print(block.iteration, file=self.log, flush=True)
            return [open(self.at(name)).read() for name in sorted(os.listdir(self.at("")))]
    """
    write_probe(folder, body)


@habit
def removed_at_the_exit(folder):
    body = """
        def start(self, block): atexit.register(id, tempfile.TemporaryDirectory())
        def see(self, block): pass
    """
    write_probe(folder, body, "import atexit")
