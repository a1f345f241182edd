"""The fleet. Its work is fixed: references.jsonl holds the times and answers of exactly these jobs."""

import math
from dataclasses import dataclass

if __package__:
    from . import solvers
else:  # shipped to a cluster, or run by mpiexec
    import solvers

WORKERS = 8  # every job's fixed size, and every machine's cores
MINUTES = 30
SAMPLED = 10  # iterations, that stand for all of a job's


@dataclass(frozen=True)
class FleetJob:
    """One job of the fleet: its solver, its size, and how its load varies."""

    name: str
    solver: type[solvers.Solver]
    iterations_a_minute: int  # on average, under mpiexec on the machines of the references
    steps: int  # of an iteration, at a load of 1
    serial: int = 0  # the sweeps of its coarse solve, or the iterations between its outputs
    swing: tuple[float, float, float] = (0, 1, 0)  # of the load: amplitude, period in minutes, and phase in turns
    hot: tuple[float, float, float] = (0, 1, 1)  # the hot spot's share of the tiles, cost factor, and minutes a lap
    tiles: int = 72
    submit_minute: int = 0
    minutes: int = MINUTES

    @property
    def talks_at_each_step(self):
        return self.solver in (solvers.Seismic, solvers.Maxwell, solvers.Krylov)

    @property
    def blocks(self):
        """As the manual advises."""
        return min(WORKERS if self.talks_at_each_step else 3 * WORKERS, self.tiles)

    def sample(self, iterations, offset):
        """Evenly spaced iterations. Of a job with periodic output, they are one period."""
        if self.solver is solvers.Maxwell:
            return range(SAMPLED)
        return [int((number + offset) * iterations / SAMPLED) for number in range(SAMPLED)]

    def load(self, iteration):
        amplitude, period, phase = self.swing
        return 1 + amplitude * math.sin(2 * math.pi * (iteration / self.iterations_a_minute / period + phase))

    def hot_factor(self, tile, iteration):
        share, factor, lap = self.hot
        return factor if (tile / self.tiles - iteration / self.iterations_a_minute / lap) % 1 < share else 1

    def minutes_within(self, fleet_minutes):
        """A short run is the beginning of the whole one."""
        return max(0, min(self.minutes, fleet_minutes - self.submit_minute))


JOBS = {
    job.name: job
    for job in (
        FleetJob("seismic", solvers.Seismic, 31, 50, tiles=64),
        FleetJob("antenna", solvers.Maxwell, 47, 60, serial=10, tiles=64),
        FleetJob("groundwater", solvers.Krylov, 41, 100, swing=(0.4, 15, 0.5), tiles=64),
        FleetJob("pendulums", solvers.Pendulums, 34, 1500),
        FleetJob("burner", solvers.Flame, 39, 400, hot=(0.08, 3, 40)),
        FleetJob("wildfire", solvers.Flame, 55, 400, swing=(0.5, 10, 0.25), hot=(0.25, 1.6, 15)),
        FleetJob("tokamak", solvers.Plasma, 53, 1000, serial=4000, swing=(0.6, 15, 0)),
        FleetJob("thruster", solvers.Plasma, 70, 600, serial=5500, swing=(0.3, 6, 0.6)),
        FleetJob("oilfield", solvers.Reservoir, 38, 200, serial=5000, swing=(0.7, 30, 0.4)),
        FleetJob("shield", solvers.Transport, 28, 60, serial=2000, swing=(0.5, 10, 0.75)),
        FleetJob("aquifer", solvers.Reservoir, 50, 100, serial=6000, swing=(0.5, 7.5, 0), submit_minute=4, minutes=15),
        FleetJob("dosimetry", solvers.Transport, 32, 40, serial=5000, submit_minute=12, minutes=15),
    )
}
