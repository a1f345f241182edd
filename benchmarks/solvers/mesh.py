"""A periodic Cartesian grid cut into equal parts, with the halo exchange that an MPI code would write for it."""

import math

import numpy as np


def balanced_factors(number, axes):
    """Splits `number` into this many factors of similar size, largest first, as MPI_Dims_create does."""
    factors, prime = [], 2
    while number > 1:
        if number % prime:
            prime += 1
        else:
            factors.append(prime)
            number //= prime
    dims = [1] * axes
    for factor in reversed(factors):
        dims[dims.index(min(dims))] *= factor
    return sorted(dims, reverse=True)


class Mesh:
    """One part of the grid. The whole grid depends only on `workers`, so every number of parts solves one problem."""

    def __init__(self, index, parts, workers, cells_a_worker, scratch):
        axes = len(cells_a_worker)
        worker_dims, splits = balanced_factors(workers, axes), balanced_factors(parts // workers, axes)
        dims = [a * b for a, b in zip(worker_dims, splits, strict=True)]
        self.whole = tuple(a * b for a, b in zip(worker_dims, cells_a_worker, strict=True))
        self.shape = tuple(a // b for a, b in zip(self.whole, dims, strict=True))
        self.padded = tuple(size + 2 for size in self.shape)
        self.interior = (..., *[slice(1, -1)] * axes)
        place = np.array(np.unravel_index(index, dims))
        self._first = place * self.shape
        self._neighbours = [
            [int(np.ravel_multi_index(place + side * step, dims, mode="wrap")) for side in (-1, 1)]
            for step in np.eye(axes, dtype=int)
        ]
        self._buffers, self._scratch = {}, scratch

    def angles(self):
        """Each interior cell's position on each axis, from 0 to 2 pi, as arrays that broadcast."""
        spans = zip(self._first, self.shape, self.whole, strict=True)
        return np.ix_(*(np.arange(first, first + size) * (2 * math.pi / whole) for first, size, whole in spans))

    def exchange(self, comm, array, axes):
        """Fills the ghost cells on these axes of the grid. One call for each axis fills the corners too."""
        requests, arrivals = [], []
        for axis in axes:
            after = [slice(None)] * (len(self.shape) - axis - 1)
            for side, (edge, ghost) in enumerate(((1, 0), (-2, -1))):
                face, neighbour = array[..., edge, *after], self._neighbours[axis][side]
                if (axis, side) not in self._buffers:
                    self._buffers[axis, side] = self._scratch(face.shape), self._scratch(face.shape)
                outgoing, incoming = self._buffers[axis, side]
                outgoing[...] = face
                requests.append(comm.Irecv(incoming, neighbour, 2 * axis + 1 - side))
                requests.append(comm.Isend(outgoing, neighbour, 2 * axis + side))
                arrivals.append(((..., ghost, *after), incoming))
        for request in requests:
            request.Wait()
        for ghosts, incoming in arrivals:
            array[ghosts] = incoming
