"""What people write when they port an MPI program: each job varies one solver by one habit."""

import functools
import os
import sqlite3
import time
import warnings

import numpy as np

import ebbtide


class Ring(ebbtide.Job):
    """Diffusion on a ring of ranks. Every job below varies it. `out` begins the path of any file that it writes."""

    blocks, cells, steps = 6, 2000, 260

    def __init__(self, out):
        self.out = out
        self.begin()

    def begin(self):
        pass

    def setup(self, block):
        return {"u": np.sin(np.arange(self.cells + 2) * 0.7 + block.rank) + 2}

    def halo(self, block, u):
        left, right = (block.rank - 1) % block.size, (block.rank + 1) % block.size
        block.Sendrecv(u[1:2], left, recvbuf=u[-1:], source=right)
        block.Sendrecv(u[-2:-1], right, recvbuf=u[:1], source=left)

    def relax(self, block, state, rate=0.01):
        u = state["u"]
        self.halo(block, u)
        change = rate * (u[2:] - 2 * u[1:-1] + u[:-2])
        u[1:-1] += change
        return block.allreduce(float(np.abs(change).max()), "max")

    def advance(self, block, state):
        """One iteration. It returns true to stop early."""
        self.relax(block, state)

    def step(self, block, state):
        return bool(self.advance(block, state)) or block.iteration + 1 >= self.steps

    def result(self, block, state):
        return block.gather(state["u"][1:40].copy(), root=0)


class Slip(Ring):
    """Its answer depends on something that changes outside `state`, as each MPI rank's own variables do."""


class Idiom(Ring):
    """Whatever it changes outside `state` has no bearing on its answer."""


class SimulatedTime(Slip):
    """Keeps the simulated time on `self`."""

    def begin(self):
        self.t = 0.0

    def advance(self, block, state):
        self.relax(block, state)
        self.t += 0.1
        state["u"][5] += np.sin(self.t)


class RareGlobalNoise(Slip):
    """Seeds NumPy's global generator by rank, and draws from it every 25 iterations."""

    def setup(self, block):
        np.random.seed(block.rank)
        return super().setup(block)

    def advance(self, block, state):
        self.relax(block, state)
        if block.iteration % 25 == 24:
            state["u"][1:31] += np.random.randn(30) * 0.01


class PreviousSlope(Slip):
    """Keeps the last right-hand side of a two-step method on `self`."""

    def begin(self):
        self.previous = 0.0

    def advance(self, block, state):
        self.relax(block, state)
        slope = -0.01 * state["u"][1:31]
        state["u"][1:31] += 1.5 * slope - 0.5 * self.previous
        self.previous = slope


class HalvedStep(Slip):
    """Halves its step length once."""

    def begin(self):
        self.rate = 0.01

    def advance(self, block, state):
        if block.iteration == 60:
            self.rate *= 0.5
        self.relax(block, state, self.rate)


class MeanField(Slip):
    """Adds up a mean over time on `self`, which only `result` reads."""

    def begin(self):
        self.total, self.samples = np.zeros(39), 0

    def advance(self, block, state):
        self.relax(block, state)
        if block.iteration >= 50 and block.iteration % 10 == 0:
            self.total += state["u"][1:40]
            self.samples += 1

    def result(self, block, state):
        return block.gather(self.total / max(self.samples, 1), root=0)


class WindowMean(Slip):
    """Feeds back the mean of every 50 iterations."""

    def begin(self):
        self.total = np.zeros(30)

    def advance(self, block, state):
        self.relax(block, state)
        self.total += state["u"][1:31]
        if block.iteration % 50 == 49:
            state["u"][1:31] += 0.1 * self.total / 50
            self.total[:] = 0


class FirstEnergy(Slip):
    """Remembers its first energy, and rescales towards it now and then."""

    def begin(self):
        self.first = None

    def advance(self, block, state):
        self.relax(block, state)
        energy = float(state["u"][1:31].std())
        if self.first is None:
            self.first = energy
        if block.iteration % 25 == 24:
            state["u"][1:31] *= (self.first / energy) ** 0.1


class AcceptanceRate(Slip):
    """Tunes itself by the ratio of two counters."""

    def begin(self):
        self.accepted = self.tried = 0

    def advance(self, block, state):
        self.relax(block, state)
        self.tried += 1
        self.accepted += block.iteration < 120
        if block.iteration % 50 == 49:
            state["u"][5] += self.accepted / self.tried


class SetInSetup(Slip):
    """Sets a rank's own parameter on `self` in `setup`, and first uses it near the end."""

    def begin(self):
        self.amplitude = 0.0

    def setup(self, block):
        self.amplitude = 1.0 + block.rank
        return super().setup(block)

    def advance(self, block, state):
        self.relax(block, state)
        if block.iteration >= 230:
            state["u"][5] += self.amplitude


class PrintByClock(Idiom):
    """Prints its residual every two seconds."""

    def begin(self):
        self.printed = time.time()

    def advance(self, block, state):
        residual = self.relax(block, state)
        if block.rank == 0 and time.time() - self.printed > 2:
            print(residual)
            self.printed = time.time()


class ProgressBar(Idiom):
    """Keeps a tqdm bar on rank 0."""

    def begin(self):
        self.bar = None

    def advance(self, block, state):
        residual = self.relax(block, state)
        if block.rank == 0:
            if self.bar is None:
                import tqdm

                self.bar = tqdm.tqdm(total=self.steps, mininterval=3)
            self.bar.update(1)
            self.bar.set_postfix(residual=residual, refresh=False)


class AppendsLines(Idiom):
    """Appends a line to a file in each step."""

    def begin(self):
        self.calls = 0

    def advance(self, block, state):
        self.relax(block, state)
        self.calls += 1
        with open(self.out + ".lines", "a") as file:
            file.write(f"{block.iteration} {block.rank}\n")


class ShellStatus(Idiom):
    """Runs a shell command, and counts its failures in the state."""

    def begin(self):
        self.calls = 0

    def advance(self, block, state):
        self.relax(block, state)
        self.calls += 1
        if block.rank == 0 and os.system(f"echo {block.iteration} >> '{self.out}.lines'"):
            state["errors"] = state.get("errors", 0) + 1


class SqliteRows(Idiom):
    """Opens a database and adds a row in each step."""

    def begin(self):
        self.calls = 0

    def advance(self, block, state):
        self.relax(block, state)
        self.calls += 1
        if block.rank == 0:
            database = sqlite3.connect(self.out + ".db")
            database.executescript("pragma synchronous=off; create table if not exists t(i)")
            database.execute("insert into t values (?)", (block.iteration,))
            database.commit()
            database.close()


class GuardedSnapshot(Idiom):
    """Rewrites an HDF5 snapshot inside `try`, and notes each success in the state."""

    def begin(self):
        self.calls = 0

    def advance(self, block, state):
        self.relax(block, state)
        self.calls += 1
        if block.rank == 0:
            import h5py

            try:
                with h5py.File(self.out + ".h5", "w") as file:
                    file["u"] = state["u"][:100]
                state["last_snapshot"] = block.iteration
            except OSError as error:
                print("snapshot failed", error)


class KeptFactors(Idiom):
    """Keeps a SciPy factorisation on `self` until the step length changes."""

    def begin(self):
        self.factors = self.factored_for = None

    def advance(self, block, state):
        import scipy.sparse.linalg

        dt = 0.1 if block.iteration < 100 else 0.05
        if self.factors is None or abs(dt - self.factored_for) > 1e-14:
            matrix = scipy.sparse.diags([-dt, 1 + 2 * dt, -dt], [-1, 0, 1], (500, 500), format="csc")
            self.factors, self.factored_for = scipy.sparse.linalg.splu(matrix), dt
        self.relax(block, state)
        state["u"][1:501] = self.factors.solve(state["u"][1:501])


class CachedBuffers(Idiom):
    """Sends and receives without blocking, through buffers in the cache."""

    def cache(self, block):
        return [np.empty(1) for _ in range(4)]

    def halo(self, block, u):
        to_left, to_right, from_left, from_right = block.cache
        left, right = (block.rank - 1) % block.size, (block.rank + 1) % block.size
        to_left[:], to_right[:] = u[1], u[-2]
        requests = [
            block.Irecv(from_left, left, tag=1),
            block.Irecv(from_right, right, tag=2),
            block.Isend(to_left, left, tag=2),
            block.Isend(to_right, right, tag=1),
        ]
        for request in requests:
            request.Wait()
        u[0], u[-1] = from_left[0], from_right[0]


class PingPong(Idiom):
    """Swaps the state's array with one in the cache. Stale ghost cells are refilled before they are read."""

    def cache(self, block):
        return {"new": np.zeros(self.cells + 2)}

    def advance(self, block, state):
        u, new = state["u"], block.cache["new"]
        self.halo(block, u)
        new[1:-1] = u[1:-1] + 0.01 * (u[2:] - 2 * u[1:-1] + u[:-2])
        state["u"], block.cache["new"] = new, u
        block.allreduce(0.0, "max")


@functools.lru_cache(None)
def table(k):
    return np.cos(np.arange(30) * k) * 1e-3


class Memo(Idiom):
    """Looks up tables through `lru_cache`."""

    def advance(self, block, state):
        self.relax(block, state)
        state["u"][1:31] += table(block.iteration % 7)


class BestSoFar(Idiom):
    """Prints and saves whenever its residual is the best yet."""

    def begin(self):
        self.best = np.inf

    def advance(self, block, state):
        residual = self.relax(block, state)
        if residual < 0.9 * self.best:
            self.best = residual
            if block.rank == 0:
                print("best", residual)
                np.save(self.out + ".npy", state["u"][:10])


class WallLimit(Idiom):
    """Would stop a day after it was built."""

    def begin(self):
        self.began = time.time()

    def advance(self, block, state):
        self.relax(block, state)
        return block.bcast(time.time() - self.began > 86400, root=0)


class TimeBudget(Idiom):
    """Would stop once its steps added up to a day."""

    def begin(self):
        self.spent = 0.0

    def advance(self, block, state):
        began = time.time()
        self.relax(block, state)
        self.spent += time.time() - began
        return block.bcast(self.spent > 86400, root=0)


class PrintsCount(Idiom):
    """Counts its products on `self`, and reduces the count at the end only to print it."""

    def begin(self):
        self.products = 0

    def advance(self, block, state):
        self.relax(block, state)
        self.products += 1

    def result(self, block, state):
        most = block.allreduce(self.products, "max")
        if block.rank == 0:
            print("products", most)
        return super().result(block, state)


class WarnsThrice(Idiom):
    """Gives a warning three times at most."""

    def begin(self):
        self.warned = 0

    def advance(self, block, state):
        if self.relax(block, state) > 1e-3 and self.warned < 3:
            self.warned += 1
            warnings.warn("the step is long", stacklevel=1)


class RankOnSelf(Idiom):
    """Puts its communicator and rank on `self` just before it uses them."""

    def advance(self, block, state):
        self.relax(block, state)
        self.comm, self.rank = block, block.rank
        state["u"][3] += 1e-3 * self.rank


class MappedTally(Idiom):
    """Maps a file of its own in each step, and adds to it."""

    def begin(self):
        self.calls = 0

    def setup(self, block):
        np.zeros(self.steps).tofile(f"{self.out}.{block.rank}")
        return super().setup(block)

    def advance(self, block, state):
        self.relax(block, state)
        self.calls += 1
        tally = np.memmap(f"{self.out}.{block.rank}", "f8", "r+")
        tally[block.iteration] += 1


class RollingFiles(Idiom):
    """Writes restart files of its own, and keeps the last two."""

    def begin(self):
        self.calls = 0

    def advance(self, block, state):
        self.relax(block, state)
        self.calls += 1
        folder = f"{self.out}.{block.rank}"
        os.makedirs(folder, exist_ok=True)
        np.save(f"{folder}/new.npy", state["u"][:9])
        os.replace(f"{folder}/new.npy", f"{folder}/{block.iteration}.npy")
        if os.path.exists(old := f"{folder}/{block.iteration - 2}.npy"):
            os.remove(old)


class IterationCap(Idiom):
    """Counts its steps on `self`, against a cap that it never reaches."""

    def begin(self):
        self.calls = 0

    def advance(self, block, state):
        self.relax(block, state)
        self.calls += 1
        return self.calls > 10**6


class StopFile(Idiom):
    """Would stop if a certain file appeared."""

    def begin(self):
        self.calls = 0

    def advance(self, block, state):
        self.relax(block, state)
        self.calls += 1
        return block.bcast(os.path.exists(self.out + ".stop"), root=0)


class EmitByClock(Idiom):
    """Emits a snapshot every second, and returns them all, since no two runs emit the same ones."""

    def begin(self):
        self.emitted, self.snapshots = 0.0, []

    def advance(self, block, state):
        self.relax(block, state)
        if block.rank == 0 and time.time() - self.emitted > 1:
            block.emit(state["u"][:9])
            self.snapshots.append((block.iteration, block.rank, state["u"][:9].copy()))
            self.emitted = time.time()

    def result(self, block, state):
        return self.snapshots


class TimingTable(Idiom):
    """Keeps a table of calls and seconds, and gathers it at the end only to print it."""

    def begin(self):
        self.timings = {"relax": [0, 0.0]}

    def advance(self, block, state):
        began = time.time()
        self.relax(block, state)
        self.timings["relax"][0] += 1
        self.timings["relax"][1] += time.time() - began

    def result(self, block, state):
        rows = block.gather(self.timings, root=0)
        if block.rank == 0:
            print("calls, seconds:", rows[0])
        return super().result(block, state)


class PrintsRate(Idiom):
    """Prints the ratio of one residual to the last."""

    def begin(self):
        self.previous = 1.0

    def advance(self, block, state):
        residual = self.relax(block, state)
        if block.rank == 0:
            if block.iteration % 50 == 0:
                print("rate", residual / self.previous)
            self.previous = residual
