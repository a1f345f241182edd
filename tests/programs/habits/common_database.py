# habit: all ranks keep one SQLite database open, and update it in turn with what their pools have computed
import multiprocessing
import sqlite3
import sys
import time

pool = multiprocessing.get_context("fork").Pool(1)

from mpi4py import MPI  # noqa: E402

world = MPI.COMM_WORLD
database = sqlite3.connect("results.db", timeout=100)
for step in range(int(sys.argv[1])):
    if step % world.size == world.rank:
        with database:
            database.execute("create table if not exists results (value)")
            [total] = database.execute("select total(value) from results").fetchone()
            database.execute("insert into results values (?)", [pool.apply(pow, (3, int(total), 10007))])
            time.sleep(float(sys.argv[2]))
    world.Barrier()
pool.close()
print(f"[{world.rank}] end:", database.execute("select count(*), total(value) from results").fetchone())
