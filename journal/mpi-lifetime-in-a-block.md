# Who starts and ends MPI in a block

At first MPI started when the job first imported mpi4py or called `MPI_Init`, and otherwise after the constructor. Whoever had started it ended it.
Two faults were seen: a job lost `strtok`'s position, and one in which only some ranks had started MPI hung at its end.

We wrote nine small jobs on the subject (`tests/rank/test_mpi_lifetime.py`), and seven failed. They had two causes:

- **MPI started in the middle of the job's code.** It disturbed what the constructor had set up, and a constructor's own MPI calls came too early.
  We had blamed `MPI_Init` for `strtok`, but a job whose library was linked to MPI passed. The call is made while MPI's libraries are loaded.
- **The ranks disagreed on whether and when MPI ends.** `MPI_Finalize` waits for all ranks. It also ran before the job's own exit handlers, and a hook that called it broke the block's own messages.

| option | why not |
| --- | --- |
| Give MPI its own `strtok`, and always finalize | A patch for each example. MPICH also imports `signal`, `setbuf` and `setenv`, and exit handlers would still find MPI ended. |
| Import `mpi4py.MPI` before the job | The job's `mpi4py.rc` would be ignored in silence, and a kernel's plain `MPI_Init` would abort. |
| Hold an MPI session open round the job | The world would still start late, and Open MPI 4.1 has no sessions. |
| Stand in for `MPI_Init` in the message library | Programs load that too. One with a serial stub of MPI, as MUMPS has, would reach the wrong function. |
| **Start MPI first, end it last, and make the job's own calls do nothing** | Chosen. All nine jobs pass. |

Only the last was built. The stand-ins are a library of their own, which only a Python job's ranks load.

The price: MPI always has `MPI_THREAD_MULTIPLE`, which is mpi4py's default, and reads its variables before the job's code can set them.
