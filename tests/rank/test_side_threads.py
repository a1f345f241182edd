"""What a rank does after each hook neither waits for a job's threads, nor trips over what they do."""

import ctypes
import os
import shutil
import threading
import time

import numpy as np

from tests.job.rig import each_block, job_of, run_plainly


def test_a_thread_that_waits_in_fgets_holds_up_no_step_and_files_are_still_flushed(tmp_path):
    def step(block, state):
        libc = ctypes.CDLL(None)
        libc.fopen.restype = libc.fdopen.restype = ctypes.c_void_p
        if block.iteration:
            state["log"] = (tmp_path / "log").read_text()
            os.write(state["pipe"], b"\n")
            return True
        libc.fputs(b"a line", ctypes.c_void_p(libc.fopen(bytes(tmp_path / "log"), b"w")))
        reading, state["pipe"] = os.pipe()
        monitor = ctypes.c_void_p(libc.fdopen(reading, b"r"))
        threading.Thread(target=libc.fgets, args=(ctypes.create_string_buffer(9), 9, monitor)).start()
        while not libc.ftrylockfile(monitor):
            libc.funlockfile(monitor)
            time.sleep(0.01)

    assert run_plainly(job_of(1, step)).states[0]["log"] == "a line"


def test_a_thread_that_closes_an_hdf5_file_amid_the_flush_fails_no_job(tmp_path):
    def step(block, state):
        import h5py

        file, list_objects = h5py.File(tmp_path / "snapshot.h5", "w"), h5py.h5f.get_obj_ids

        def list_and_let_a_thread_close(**options):
            h5py.h5f.get_obj_ids = list_objects
            members = list_objects(**options)
            (closer := threading.Thread(target=lambda: [member.close() for member in members])).start()
            closer.join(0.5)
            return members

        state["name"], step.file, h5py.h5f.get_obj_ids = file.filename, file, list_and_let_a_thread_close
        return True

    assert run_plainly(job_of(1, step)).states[0]["name"].endswith("snapshot.h5")


def test_a_thread_that_waits_in_a_callback_of_hdf5_holds_up_no_step(tmp_path):
    def step(block, state):
        import h5py

        if block.iteration:
            step.goes_on.set()
            return True
        step.goes_on, is_inside = threading.Event(), threading.Event()
        (file := h5py.File(tmp_path / "samples.h5", "w"))["sample"] = 1
        threading.Thread(target=file.visit, args=[lambda name: is_inside.set() or step.goes_on.wait()]).start()
        is_inside.wait()

    run_plainly(job_of(1, step))


def test_hdf5_files_are_flushed_while_a_thread_reads_in_a_loop(tmp_path):
    def step(block, state):
        import h5py

        if not block.iteration:
            step.log = h5py.File(tmp_path / "log.h5", "w")
            step.ends, step.is_reading = threading.Event(), threading.Event()

            def read():  # as h5py's reads do, it lets other threads run only while it has the lock
                while not step.ends.is_set():
                    with h5py._objects.phil:
                        step.is_reading.set()
                        time.sleep(0.02)

            threading.Thread(target=read).start()
        shutil.copy(tmp_path / "log.h5", tmp_path / f"before-{block.iteration}.h5")
        step.log[str(block.iteration)] = block.iteration
        step.is_reading.clear()
        step.is_reading.wait()
        if block.iteration == 5:
            step.ends.set()
        return step.ends.is_set()

    import h5py

    run_plainly(job_of(1, step))
    for iteration in range(1, 6):
        with h5py.File(tmp_path / f"before-{iteration}.h5") as log:
            assert len(log) == iteration


def test_a_long_send_returns_while_its_receiver_makes_no_call(tmp_path):
    def hand_over(block):
        field = np.arange(1e6) * (block.rank == 0)
        block.Barrier()
        if block.rank == 1:
            (tmp_path / "outside").touch()
        awaited = tmp_path / ("sent" if block.rank else "outside")
        while not awaited.exists():
            time.sleep(0.01)
        if block.rank == 1:
            block.Recv(field, 0)
            return float(field.sum()), float(block.recv(source=0).sum())
        block.Send(field, 1)
        field[:] = 2
        block.send(field, 1)
        field[:] = 3
        (tmp_path / "sent").touch()

    assert each_block(2, hand_over) == [None, (float(np.arange(1e6).sum()), 2e6)]
