"""Bratu's problem for a rising parameter, by PETSc's Newton method and preconditioned conjugate gradients."""

import numpy as np
from petsc4py import PETSc

SIZE = 500

grid = PETSc.DMDA().create([SIZE, SIZE], stencil_width=1, stencil_type="star", boundary_type=["ghosted"] * 2)
solution, local = grid.createGlobalVec(), grid.createLocalVec()


def residual(_, guess, result, parameter):
    grid.globalToLocal(guess, local)
    u = local.array.reshape(grid.getGhostCorners()[1][::-1])
    neighbours = u[2:, 1:-1] + u[:-2, 1:-1] + u[1:-1, 2:] + u[1:-1, :-2]
    result.array = (4 * u[1:-1, 1:-1] - neighbours - parameter * np.exp(u[1:-1, 1:-1]) / SIZE**2).ravel()


newton = PETSc.SNES().create()
newton.setDM(grid)
newton.getKSP().setType("cg")
viewer = PETSc.Viewer().createBinary("solutions.bin", "w")
for parameter in np.linspace(1, 6, 10):
    newton.setFunction(residual, grid.createGlobalVec(), args=[parameter])
    newton.solve(None, solution)
    PETSc.Sys.Print(parameter, newton.getConvergedReason(), newton.getLinearSolveIterations(), solution.norm().hex())
    solution.view(viewer)
