"""With no cluster too, a block's thread that waits in MPI is no deadlock while another thread goes on."""

import threading
import time

import ebbtide


class Listens(ebbtide.Job):
    blocks = 2

    def setup(self, block):
        return {}

    def step(self, block, state):
        from mpi4py import MPI

        listener = threading.Thread(target=MPI.COMM_WORLD.Recv, args=(bytearray(1), 1 - block.index))
        listener.start()
        time.sleep(3)
        MPI.COMM_WORLD.Send(b"x", 1 - block.index)
        listener.join()
        return True

    def result(self, block, state):
        return "heard"


def test_a_listening_thread_is_no_deadlock():
    assert ebbtide.run(Listens).result == "heard"
