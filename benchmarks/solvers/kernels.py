"""The solvers. Each class is one part of a problem: an MPI rank, or an Ebbtide block.

`comm` is an mpi4py communicator or a block, which have the same calls. A problem grows with `workers`, and is the same
however many parts it is cut into. An instance holds only scratch space and tables; what changes is in `state`.
`scale` shrinks the problem, for tests. `scratch` makes an array whose contents no later iteration reads.
"""

import math

import numpy as np
from mesh import Mesh

FINEST = 8  # the most parts for each worker


def _multiple(size, of):
    return max(1, round(size / of)) * of


class Transpose:
    """Bulk all-to-all: a matrix of 32 MiB a worker is mixed with its transpose, with almost no other work."""

    substeps = 16

    def __init__(self, index, parts, workers, scale, scratch=np.zeros):
        self.side = _multiple(scale * math.sqrt(workers * (4 << 20)), FINEST * workers)
        self.parts, self.rows = parts, self.side // parts
        self.first = index * self.rows
        self.outgoing, self.incoming = scratch((2, parts, self.rows, self.rows))

    def setup(self):
        rows = np.arange(self.first, self.first + self.rows)[:, None]
        return {"u": (rows * 7 + np.arange(self.side) * 3) % 1001 / 1001}

    def step(self, comm, state):
        tiles = state["u"].reshape(self.rows, self.parts, self.rows)
        for _ in range(self.substeps):
            np.multiply(tiles.transpose(1, 0, 2), 0.01, out=self.outgoing)
            comm.Alltoall(self.outgoing, self.incoming)
            tiles *= 0.99
            tiles += self.incoming.transpose(2, 0, 1)

    def field(self, state):
        return state["u"]


class Spectral:
    """The Allen-Cahn equation in a periodic cube of 192 to 256 cells a side, by FFTs over slabs."""

    substeps, dt = 12, 0.05

    def __init__(self, index, parts, workers, scale, scratch=np.zeros):
        self.side = side = math.ceil(192 * scale / (FINEST * workers)) * FINEST * workers
        self.parts, self.planes = parts, side // parts
        self.mine = slice(index * self.planes, (index + 1) * self.planes)
        waves = np.fft.fftfreq(side, 1 / side)
        x, y, z = np.ix_(waves, waves[self.mine], waves[: side // 2 + 1])
        self.damping = 1 / (1 + self.dt * 1e-3 * (x * x + y * y + z * z))
        self.slab = scratch((self.planes, side, side // 2 + 1), complex)
        self.outgoing, self.incoming = scratch((2, parts, self.planes, self.planes, side // 2 + 1), complex)

    def setup(self):
        angles = np.arange(self.side) * (2 * math.pi / self.side)
        x, y, z = np.ix_(angles[self.mine], angles, angles)
        return {"u": 0.1 + 0.3 * np.sin(3 * x + y) * np.cos(2 * y) * np.sin(5 * z)}

    def step(self, comm, state):
        u, slab, outgoing, incoming = state["u"], self.slab, self.outgoing, self.incoming
        tiles = slab.reshape(self.planes, self.parts, self.planes, -1).transpose(1, 0, 2, 3)
        columns = incoming.reshape(self.damping.shape)
        for _ in range(self.substeps):
            np.fft.rfft(u + self.dt * (u - u * u * u), axis=2, out=slab)
            np.fft.fft(slab, axis=1, out=slab)
            outgoing[...] = tiles
            comm.Alltoall(outgoing, incoming)
            np.fft.fft(columns, axis=0, out=columns)
            columns *= self.damping
            np.fft.ifft(columns, axis=0, out=columns)
            comm.Alltoall(incoming, outgoing)
            tiles[...] = outgoing
            np.fft.ifft(slab, axis=1, out=slab)
            np.fft.irfft(slab, self.side, axis=2, out=u)

    def field(self, state):
        return state["u"]


class Krylov:
    """Implicit diffusion on 384 x 384 cells a worker. An iteration is 512 steps of CG, with 1,025 reductions."""

    substeps, shift = 512, 1e-4

    def __init__(self, index, parts, workers, scale, scratch=np.zeros):
        self.mesh = mesh = Mesh(index, parts, workers, [_multiple(384 * scale, FINEST)] * 2, scratch)
        self.substeps = round(self.substeps * scale)
        self.direction = scratch(mesh.padded)
        self.residual, self.product, self.scratch = scratch((3, *mesh.shape))
        x, y = mesh.angles()
        self.source = np.abs(np.sin(x) * np.cos(3 * y)) + (x * 977 + y * 131) % 1

    def setup(self):
        return {"u": np.zeros(self.mesh.shape)}

    def step(self, comm, state):
        u, padded, r, q, scratch = state["u"], self.direction, self.residual, self.product, self.scratch
        p = padded[self.mesh.interior]
        p[...] = np.add(self.source, 0.5 * self.shift * u, out=r)
        u[...] = 0
        norm = comm.allreduce(float(np.vdot(r, r)))
        for _ in range(self.substeps):
            self.mesh.exchange(comm, padded, (0, 1))
            np.multiply(p, 4 + self.shift, out=q)
            q -= padded[:-2, 1:-1]
            q -= padded[2:, 1:-1]
            q -= padded[1:-1, :-2]
            q -= padded[1:-1, 2:]
            length = norm / comm.allreduce(float(np.einsum("ij,ij", p, q)))
            u += np.multiply(p, length, out=scratch)
            r -= np.multiply(q, length, out=scratch)
            before, norm = norm, comm.allreduce(float(np.vdot(r, r)))
            p *= norm / before
            p += r

    def field(self, state):
        return state["u"]


class Stencil:
    """A seven-point stencil in three dimensions on 64 MiB a worker, which is bound by memory."""

    substeps = 12

    def __init__(self, index, parts, workers, scale, scratch=np.zeros):
        cells = [_multiple(size * scale, FINEST) for size in (200, 200, 208)]
        self.mesh = Mesh(index, parts, workers, cells, scratch)
        self.total = scratch(self.mesh.shape)

    def setup(self):
        u, (x, y, z) = np.zeros(self.mesh.padded), self.mesh.angles()
        u[self.mesh.interior] = 1 + np.sin(2 * x) * np.cos(y + z)
        return {"u": u}

    def step(self, comm, state):
        u, total = state["u"], self.total
        for _ in range(self.substeps):
            self.mesh.exchange(comm, u, (0, 1, 2))
            np.add(u[:-2, 1:-1, 1:-1], u[2:, 1:-1, 1:-1], out=total)
            total += u[1:-1, :-2, 1:-1]
            total += u[1:-1, 2:, 1:-1]
            total += u[1:-1, 1:-1, :-2]
            total += u[1:-1, 1:-1, 2:]
            np.multiply(total, 1 / 6, out=u[self.mesh.interior])
        comm.allreduce(float(total[0].sum()))

    def field(self, state):
        return state["u"][self.mesh.interior]


class Boltzmann:
    """A shear flow by the lattice Boltzmann method (D2Q9), on 92 MB a worker."""

    substeps, relaxation = 8, 1.2
    velocities = ((0, 0), (1, 0), (0, 1), (-1, 0), (0, -1), (1, 1), (-1, 1), (-1, -1), (1, -1))
    weights = (4 / 9, *[1 / 9] * 4, *[1 / 36] * 4)

    def __init__(self, index, parts, workers, scale, scratch=np.zeros):
        self.mesh = Mesh(index, parts, workers, [_multiple(1128 * scale, FINEST)] * 2, scratch)
        self.streamed = scratch((9, *self.mesh.shape))

    def setup(self):
        f, (x, y) = np.zeros((9, *self.mesh.padded)), self.mesh.angles()
        for population, rest in zip(f, self._equilibria(1.0, 0.05 * np.sin(y), 0.01 * np.sin(4 * x)), strict=True):
            population[self.mesh.interior] = rest
        return {"f": f}

    def _equilibria(self, density, ux, uy):
        common = 1 - 1.5 * (ux * ux + uy * uy)
        for (cx, cy), weight in zip(self.velocities, self.weights, strict=True):
            along = cx * ux + cy * uy
            yield weight * density * (common + along * (3 + 4.5 * along))

    def step(self, comm, state):
        f, g, (rows, columns) = state["f"], self.streamed, self.mesh.shape
        for _ in range(self.substeps):
            self.mesh.exchange(comm, f, (0,))
            self.mesh.exchange(comm, f, (1,))
            for i, (cx, cy) in enumerate(self.velocities):
                g[i] = f[i, 1 - cx : 1 - cx + rows, 1 - cy : 1 - cy + columns]
            density = g.sum(axis=0)
            ux = (g[1] + g[5] + g[8] - g[3] - g[6] - g[7]) / density
            uy = (g[2] + g[5] + g[6] - g[4] - g[7] - g[8]) / density
            for i, rest in enumerate(self._equilibria(density, ux, uy)):
                f[i, 1:-1, 1:-1] = g[i] + self.relaxation * (rest - g[i])
        comm.allreduce(float(density.sum()))

    def field(self, state):
        return state["f"][self.mesh.interior]


class Particles:
    """Particle in cell on a ring, with a million particles a worker. Each belongs to the part that it lies in."""

    substeps, cells_a_worker = 24, 512

    def __init__(self, index, parts, workers, scale, scratch=np.zeros):
        self.index, self.parts = index, parts
        self.cells = self.cells_a_worker * workers
        self.width = self.cells // parts
        self.particles_a_cell = round(2048 * scale * scale)
        self.density = scratch(self.cells)

    def setup(self):
        count, first = self.width * self.particles_a_cell, self.index * self.width
        serial = np.arange(count) + first * self.particles_a_cell
        x = (serial + 0.5) / self.particles_a_cell
        return {"x": x, "v": 4 * (serial * 7919 % 1009 / 1009 - 0.5) + np.sin(x * (6 * math.pi / self.cells))}

    def step(self, comm, state):
        x, v = state["x"], state["v"]
        for _ in range(self.substeps):
            cell = x.astype(np.intp)
            comm.Allreduce(np.bincount(cell, minlength=self.cells).astype(float), self.density)
            force = np.cumsum(self.density / self.particles_a_cell - 1)
            v += np.take(0.01 * (force - force.mean()), cell)
            np.clip(v, -8, 8, out=v)
            x += v
            x, v = self._change_owners(comm, x, v)
        state["x"], state["v"] = x, v

    def _change_owners(self, comm, x, v):
        below, above = x < self.index * self.width, x >= (self.index + 1) * self.width
        stays = ~(below | above)
        xs, vs = [x[stays]], [v[stays]]
        for way, leaves in ((-1, below), (1, above)):
            to, source = (self.index + way) % self.parts, (self.index - way) % self.parts
            outgoing, count = np.stack([x[leaves] % self.cells, v[leaves]]), np.empty(1, np.int64)
            comm.Sendrecv(np.array([outgoing.shape[1]]), to, recvbuf=count, source=source)
            incoming = np.empty((2, count[0]))
            comm.Sendrecv(outgoing, to, recvbuf=incoming, source=source)
            xs.append(incoming[0])
            vs.append(incoming[1])
        return np.concatenate(xs), np.concatenate(vs)

    def field(self, state):
        return state["v"]


class Sweep:
    """Damped, driven pendulums with 16,384 settings a worker. The parts share only one reduction an iteration."""

    substeps, dt = 3000, 0.002

    def __init__(self, index, parts, workers, scale, scratch=np.zeros):
        cases = _multiple(16384 * scale, FINEST) * workers
        self.substeps = round(self.substeps * scale)
        self.drive = 0.1 + 0.7 * np.arange(cases * index // parts, cases * (index + 1) // parts) / cases

    def setup(self):
        return {"angle": np.zeros_like(self.drive), "rate": np.zeros_like(self.drive), "time": 0.0}

    def step(self, comm, state):
        angle, rate = state["angle"], state["rate"]
        for _ in range(self.substeps):
            rate += self.dt * (self.drive * math.cos(state["time"] / 1.5) - 0.5 * rate - np.sin(angle))
            angle += self.dt * rate
            state["time"] += self.dt
        comm.allreduce(float(np.vdot(rate, rate)))

    def field(self, state):
        return state["angle"]


SOLVERS = {kind.__name__.lower(): kind for kind in (Transpose, Spectral, Krylov, Stencil, Boltzmann, Particles, Sweep)}


def answer(comm, solver, state):
    """The sum of the solution's squares, by which runs are compared."""
    return comm.allreduce(float(np.square(solver.field(state)).sum()))
