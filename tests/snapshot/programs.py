"""`programs.py NAME` is a Python job. What it prints must not depend on moves and rollbacks.

Each takes step after step until the gate opens, and checks them as it goes.
"""

import asyncio
import itertools
import multiprocessing
import os
import socket
import sqlite3
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing.shared_memory import SharedMemory


def steps():
    for step in itertools.count():
        last = os.path.exists(os.environ["GATE"])
        yield step
        if not step:
            print("ready", flush=True)
        if last:
            return
        time.sleep(0.002)


def work(x):
    return sum(i * x % 7 for i in range(2000)), bytes(100_000)


def keep_mapping(pool):
    with pool:
        for step in steps():
            assert list(pool.map(work, range(step, step + 6))) == list(map(work, range(step, step + 6)))


def thread_pool():
    keep_mapping(ThreadPoolExecutor(3))


def pool_by_fork():
    keep_mapping(multiprocessing.get_context("fork").Pool(2))


def pool_by_forkserver():
    keep_mapping(multiprocessing.get_context("forkserver").Pool(2))


def executor_by_spawn():
    keep_mapping(ProcessPoolExecutor(2, multiprocessing.get_context("spawn")))


def subprocesses():
    for step in steps():
        assert subprocess.check_output(f"echo {step} | cat", shell=True) == b"%d\n" % step


def shared_memory():
    block = SharedMemory(create=True, size=4096)
    for step in steps():
        assert SharedMemory(block.name).buf is not None and block.buf[0] == step % 256
        block.buf[0] = (step + 1) % 256
    block.unlink()


def event_loop(run=asyncio.run):
    async def main():
        (_, writer), (reader, _kept) = [await asyncio.open_connection(sock=end) for end in socket.socketpair()]
        for step in steps():
            writer.write(b"%d\n" % await asyncio.to_thread(abs, step))
            await asyncio.sleep(0.005)
            assert int(await reader.readline()) == step

    run(main())


def database(path="a.db", mode="delete"):
    connection = sqlite3.connect(path)
    connection.executescript(
        f"pragma journal_mode={mode}; pragma synchronous=off; pragma cache_size=2; create table t(x)"
    )
    for step in steps():
        connection.executemany("insert into t values(?)", [(str(step) * 99,)] * 20)
        if step % 7 == 6:  # so a transaction is nearly always open
            connection.commit()
    connection.commit()
    found = sqlite3.connect(path).execute("select count(*), integrity_check from t, pragma_integrity_check").fetchall()
    assert found == [(20 * (step + 1), "ok")]


def database_with_a_log():
    database(tempfile.mkdtemp() + "/a.db", "wal")


STANDARD = [thread_pool, event_loop, database, database_with_a_log]
WITH_CHILDREN = [pool_by_fork, pool_by_forkserver, executor_by_spawn, subprocesses, shared_memory]


def uvloop_loop():
    import uvloop

    event_loop(uvloop.run)


def blas_threads():
    os.environ["OPENBLAS_NUM_THREADS"] = "2"
    import numpy as np

    matrix = np.random.default_rng(0).random((300, 300))
    first, mapped = matrix @ matrix, np.memmap("a.map", "f8", "w+", shape=5000)
    for step in steps():
        assert (matrix @ matrix == first).all() and (np.fromfile("a.map") == step).all()
        mapped += 1


def numba_threads():
    os.environ["NUMBA_NUM_THREADS"] = "2"
    import numba

    @numba.njit(parallel=True)
    def total(count):
        found = 0
        for index in numba.prange(count):
            found += index
        return found

    for step in steps():
        assert total(step) == sum(range(step))
    assert numba.njit(lambda x: x + 1)(1) == 2  # it compiles after the restore


def hdf5():
    import h5py

    with h5py.File("a.h5", "w") as file:
        rows = file.create_dataset("rows", (0, 500), "f8", maxshape=(None, 500))
        for step in steps():
            rows.resize(step + 1, 0)
            rows[step] = step
            if step % 3:
                file.flush()
    assert list(h5py.File("a.h5")["rows"][:, -1]) == list(range(step + 1))


def joblib_pool():
    import numpy as np
    from joblib import Parallel, delayed

    large = np.arange(200_000.0)  # it is passed through a map in /dev/shm
    with Parallel(2) as pool:
        for _ in steps():
            assert pool(delayed(np.sum)(large) for _ in range(2)) == [large.sum()] * 2


WITH_PACKAGES = [uvloop_loop, blas_threads, numba_threads, hdf5]

if __name__ == "__main__":
    globals()[sys.argv[1]]()
    print("right")
