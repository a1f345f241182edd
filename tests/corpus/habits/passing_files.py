"""Blocks that pass data through files, as ranks can where there is a shared file system."""

from tests.corpus.writing import cases, habit, write_probe

# Each sets `x` to what the next block has given. `block` may also be a communicator of mpi4py's.
WAYS = {
    "files": """
        np.save(f"{PLACE}/{block.rank}.npy", x)
        block.Barrier()
        x = np.load(f"{PLACE}/{(block.rank + 1) % block.size}.npy")
    """,
    "polling": """
        np.save(f"{PLACE}/draft{block.rank}.npy", x)
        os.rename(f"{PLACE}/draft{block.rank}.npy", f"{PLACE}/{block.rank}.npy")
        while not os.path.exists(path := f"{PLACE}/{(block.rank + 1) % block.size}.npy"): time.sleep(0.002)
        x = np.load(path)
        os.remove(path)
    """,
    "kept map": """
        if not vars(self).get("is_open"):
            if block.rank == 0: np.zeros((block.size, 4)).tofile(f"{PLACE}/rows")
            block.Barrier()
            self.is_open, self.rows = True, np.memmap(f"{PLACE}/rows", float, "r+", shape=(block.size, 4))
        self.rows[block.rank] += x
        block.Barrier()
        x = np.array(self.rows[(block.rank + 1) % block.size])
    """,
    "offsets": """
        self.file = vars(self).get("file") or os.open(f"{PLACE}/rows", os.O_RDWR | os.O_CREAT)
        os.pwrite(self.file, x, x.nbytes * block.rank)
        block.Barrier()
        x = np.frombuffer(os.pread(self.file, x.nbytes, x.nbytes * ((block.rank + 1) % block.size)))
    """,
}


@habit
@cases("way", WAYS)
@cases("place", ["directory", "elsewhere"])
def ring(folder, way, place):
    body = f"""
    def build(self): self.x = np.arange(4.0)
    def see(self, block):
        x = self.x
        {WAYS[way].strip()}
        self.x = (3 * self.x + x + block.rank) % 1009
        return self.x.tolist()
    """
    write_probe(folder, body, f"PLACE = {'.' if place == 'directory' else str(folder.parent)!r}")
