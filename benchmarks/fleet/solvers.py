"""The fleet's solvers. An instance is one part of a problem: an MPI rank, or an Ebbtide block.

Each is a multi-block code. A problem is cut into tiles, of which a rank holds several and a block holds one. Both work
a tile at a time, so neither gets better use of the caches, and a rank copies between its own tiles with no message.

`advance` runs one iteration with `steps` inner steps, and returns this part's share of a figure that depends on the
whole state. The answer is the sum of those figures over all parts and iterations.
"""

import math
import time
import zlib

import numpy as np

COARSE_ROWS, COLUMNS = 2, 256  # of the coarse grid, for each tile


class Messages:
    """All that the parts say to each other, through an mpi4py communicator or a block. The tiles form a ring."""

    def __init__(self, comm):
        self._comm = comm

    def swap_edges(self, tiles):
        """Fills the ghost rows before the part's first tile and after its last."""
        comm = self._comm
        before, after = (comm.rank - 1) % comm.size, (comm.rank + 1) % comm.size
        requests = [comm.Irecv(tiles[0, 0], before, 0), comm.Irecv(tiles[-1, -1], after, 1)]
        requests += [comm.Isend(tiles[-1, -2], after, 0), comm.Isend(tiles[0, 1], before, 1)]
        for request in requests:
            request.Wait()

    def total(self, value):
        return self._comm.allreduce(float(value))

    def gather(self, array):
        return self._comm.gather(array)

    def scatter(self, arrays):
        return self._comm.scatter(arrays)


class TimedMessages:
    """Passes calls on to `Messages`, and adds up the time spent in them."""

    def __init__(self, comm):
        self._messages, self.waited_s = Messages(comm), 0.0

    def __getattr__(self, name):
        def timed(argument):
            began = time.perf_counter()
            answer = getattr(self._messages, name)(argument)
            self.waited_s += time.perf_counter() - began
            return answer

        return timed


def fill_ghosts(messages, tiles):
    tiles[1:, 0], tiles[:-1, -1] = tiles[:-1, -2], tiles[1:, 1]
    messages.swap_edges(tiles)


def neighbour_sum(u, out=None):
    out = np.add(u[:-2, 1:-1], u[2:, 1:-1], out=out)
    out += u[1:-1, :-2]
    out += u[1:-1, 2:]
    return out


def jacobi(u, source, sweeps):
    """Relaxes 4.01 u - neighbours = source, within the ghost cells of `u`."""
    total = np.empty_like(source)
    for _ in range(sweeps):
        neighbour_sum(u, total)
        total += source
        np.multiply(total, 1 / 4.01, out=u[1:-1, 1:-1])


def coarse_solve(messages, source, sweeps):
    """A serial phase: the first part solves on the whole coarse grid, and every part gets its own rows back."""
    answers = sources = messages.gather(source)
    if sources is not None:
        whole = np.concatenate(sources).reshape(-1, COLUMNS)
        u = np.zeros((len(whole) + 2, COLUMNS + 2))
        jacobi(u, whole, sweeps)
        answers = list(u[1:-1, 1:-1].reshape(len(sources), *source.shape))
    return messages.scatter(answers)


def write_output(messages, array):
    """A serial phase: the first part gathers and compresses a field, and the others wait until it has."""
    sizes = arrays = messages.gather(np.ascontiguousarray(array))
    if arrays is not None:
        sizes = [len(zlib.compress(array, 6)) for array in arrays]
    messages.scatter(sizes)


class Solver:
    """The base of the solvers. An instance computes the tiles of one rank or block."""

    def __init__(self, job, index, parts):
        self.job = job
        self.tiles = range(index * job.tiles // parts, (index + 1) * job.tiles // parts)

    def noise(self, *shape):
        """Numbers from 0 to 1 for each tile, which are the same however the tiles are shared out."""
        return np.stack([np.random.default_rng(tile).random(shape) for tile in self.tiles])

    def iterate(self, messages, state, iteration):
        steps = max(1, round(self.job.steps * self.job.load(iteration)))
        state["answer"] = state.get("answer", 0.0) + messages.total(self.advance(messages, state, iteration, steps))


class Seismic(Solver):
    """Acoustic waves in three dimensions, by leapfrog steps on 48 MB a rank. It is bound by memory."""

    def setup(self):
        u = np.zeros((len(self.tiles), 42, 96, 96))
        u[:, 1:-1, 1:-1, 1:-1] = self.noise(40, 94, 94) - 0.5
        return {"now": u, "before": u.copy()}

    def advance(self, messages, state, iteration, steps):
        now, before = state["now"], state["before"]
        for _ in range(steps):
            fill_ghosts(messages, now)
            for u, old in zip(now, before, strict=True):
                total = u[:-2, 1:-1, 1:-1] + u[2:, 1:-1, 1:-1]
                for shifted in u[1:-1, :-2, 1:-1], u[1:-1, 2:, 1:-1], u[1:-1, 1:-1, :-2], u[1:-1, 1:-1, 2:]:
                    total += shifted
                total *= 1 / 3  # at the largest stable time step, the cell's own term drops out
                np.subtract(total, old[1:-1, 1:-1, 1:-1], out=old[1:-1, 1:-1, 1:-1])
            now, before = before, now
        state["now"], state["before"] = now, before
        return np.square(now[:, 1]).sum()


class Maxwell(Solver):
    """Electromagnetic waves in two dimensions on 50 MB a rank, with periodic output. It is bound by memory."""

    def setup(self):
        e = np.zeros((len(self.tiles), 258, 1026))
        e[:, 1:-1, 1:-1] = self.noise(256, 1024) - 0.5
        return {"e": e, "hx": np.zeros((len(e), 256, 1025)), "hy": np.zeros((len(e), 257, 1024))}

    def advance(self, messages, state, iteration, steps):
        for _ in range(steps):
            fill_ghosts(messages, state["e"])
            for e, hx, hy in zip(state["e"], state["hx"], state["hy"], strict=True):
                hx -= e[1:-1, 1:] - e[1:-1, :-1]
                hy += e[1:, 1:-1] - e[:-1, 1:-1]
                e[1:-1, 1:-1] += 0.25 * (hy[1:] - hy[:-1] - hx[:, 1:] + hx[:, :-1])
        if iteration % self.job.serial == 0:
            write_output(messages, state["e"][:, 1:-1:4, 1:-1:2])
        return np.square(state["e"][:, 1]).sum()


class Krylov(Solver):
    """Implicit diffusion by conjugate gradients, on a million cells a rank, with two reductions a step."""

    def setup(self):
        return {"u": self.noise(256, 512)}

    def advance(self, messages, state, iteration, steps):
        u = state["u"]
        padded, products = np.zeros((len(u), 258, 514)), np.empty_like(u)
        directions = padded[:, 1:-1, 1:-1]
        directions[...] = residuals = self.noise(256, 512) - 0.5 + 0.005 * u
        u[...] = 0
        norm = messages.total(np.vdot(residuals, residuals))
        for _ in range(steps):
            fill_ghosts(messages, padded)
            curvature = 0.0
            for whole, p, q in zip(padded, directions, products, strict=True):
                np.subtract(4.01 * p, neighbour_sum(whole, q), out=q)
                curvature += np.einsum("ij,ij", p, q)
            length, square = norm / messages.total(curvature), 0.0
            for x, r, p, q in zip(u, residuals, directions, products, strict=True):
                x += length * p
                r -= length * q
                square += np.vdot(r, r)
            before, norm = norm, messages.total(square)
            for r, p in zip(residuals, directions, strict=True):
                p *= norm / before
                p += r
        return np.vdot(u, u)


class Pendulums(Solver):
    """A sweep over the settings of a damped, driven pendulum. It is perfectly parallel."""

    def setup(self):
        drive = 0.1 + 0.6 * self.noise(8192)
        return {"drive": drive, "angle": np.zeros_like(drive), "rate": np.zeros_like(drive), "time": 0.0}

    def advance(self, messages, state, iteration, steps):
        for drive, angle, rate in zip(state["drive"], state["angle"], state["rate"], strict=True):
            for step in range(steps):
                rate += 0.002 * (drive * math.cos((state["time"] + 0.002 * step) / 1.5) - 0.5 * rate - np.sin(angle))
                angle += 0.002 * rate
        state["time"] += 0.002 * steps
        return np.vdot(state["rate"], state["rate"])


class Flame(Solver):
    """Reaction and diffusion. The chemistry is stiff, and takes shorter steps, in a burning zone that moves."""

    def setup(self):
        return {"heat": 1 + self.noise(66, 258), "fuel": self.noise(64, 256)}

    def advance(self, messages, state, iteration, steps):
        for _ in range(4):
            fill_ghosts(messages, state["heat"])
            for tile, padded, fuel in zip(self.tiles, state["heat"], state["fuel"], strict=True):
                heat = 0.2 * (neighbour_sum(padded) + padded[1:-1, 1:-1])
                stiffness = self.job.hot_factor(tile, iteration)
                for _ in range(substeps := round(steps * stiffness)):
                    burnt = (0.1 * stiffness / substeps) * fuel * np.exp(-2 / heat)
                    fuel += (0.01 / substeps) * (1 - fuel) - burnt
                    heat += burnt
                padded[1:-1, 1:-1] = 0.99 * heat + 0.01
        return state["heat"][:, 1:-1].sum()


class Plasma(Solver):
    """Particle in cell. Particles move along field lines, one for each coarse row. The field solve is serial."""

    def setup(self):
        x, v = self.noise(2, COARSE_ROWS, 12_000).swapaxes(0, 1)
        return {"x": COLUMNS * x, "v": v - 0.5, "force": np.zeros((len(x), COARSE_ROWS, COLUMNS))}

    def advance(self, messages, state, iteration, steps):
        charges = np.empty_like(state["force"])
        for line in np.ndindex(charges.shape[:2]):
            x, v, force = state["x"][line], state["v"][line], state["force"][line]
            for _ in range(steps):
                v += force.take(x.astype(np.intp), mode="wrap")
                x += 0.01 * v
                x -= COLUMNS * np.floor(x / COLUMNS)
            charges[line] = np.bincount(x.astype(np.intp) % COLUMNS, minlength=COLUMNS) * (COLUMNS / len(x)) - 1
        potential = coarse_solve(messages, charges, self.job.serial)
        state["force"] = 1e-5 * (np.roll(potential, 1, axis=2) - np.roll(potential, -1, axis=2))
        return np.vdot(state["v"], state["v"])


class Reservoir(Solver):
    """Pressure in porous rock, by two-level Schwarz: sweeps within each tile, then a serial solve on a coarse grid."""

    def setup(self):
        return {"u": np.zeros((len(self.tiles), 130, COLUMNS + 2)), "wells": self.noise(128, COLUMNS)}

    def advance(self, messages, state, iteration, steps):
        u, source = state["u"], state["wells"] * (2 + math.sin(iteration / 10))
        for _ in range(8):
            for tile, tile_source in zip(u, source, strict=True):
                jacobi(tile, tile_source, steps)
            fill_ghosts(messages, u)
        residual = source - 4.01 * u[:, 1:-1, 1:-1] + np.stack([neighbour_sum(tile) for tile in u])
        coarse = residual.reshape(len(u), COARSE_ROWS, -1, COLUMNS).mean(axis=2)
        u[:, 1:-1, 1:-1] += coarse_solve(messages, coarse, self.job.serial).repeat(128 // COARSE_ROWS, axis=1)
        return u[:, 1:-1].sum()


class Transport(Solver):
    """Monte Carlo transport through a shield. A tile's batches vary at random. A serial solve smooths the tally."""

    def setup(self):
        return {"dose": np.zeros((len(self.tiles), COARSE_ROWS, COLUMNS))}

    def advance(self, messages, state, iteration, steps):
        tallies = np.zeros((len(self.tiles), COARSE_ROWS * COLUMNS))
        for tile, tally in zip(self.tiles, tallies, strict=True):
            draw = np.random.default_rng([tile, iteration])
            for _ in range(batches := math.ceil(steps * draw.lognormal(0, 0.4))):
                depth = np.zeros(16_384)
                while len(depth) > 100:
                    depth += draw.exponential(20, len(depth)) * draw.uniform(-1, 1, len(depth))
                    absorbed = draw.random(len(depth)) < 0.2
                    cells = np.minimum(np.abs(depth[absorbed]), len(tally) - 1).astype(np.intp)
                    tally += np.bincount(cells, minlength=len(tally)) / batches
                    depth = depth[~absorbed]
        state["dose"] += coarse_solve(messages, tallies.reshape(state["dose"].shape), self.job.serial)
        return np.vdot(state["dose"], state["dose"])
