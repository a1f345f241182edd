"""The environment variables under which every process of a job starts."""

THREAD_COUNTS = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "BLIS_NUM_THREADS")

# Read once, as the interpreter and its libraries start. One thread, since a slot is one core and templates fork. One
# hash seed, so that a job which walks a set of strings gives the same answer on every machine.
ENVIRONMENT = {
    **dict.fromkeys(THREAD_COUNTS, "1"),
    "TOKIO_WORKER_THREADS": "2",  # the S3 client's; by default every process would start one for each core
    "PYTHONHASHSEED": "0",
    # By default glibc sets these from what a process has freed so far. A NumPy solver can then return each step's
    # temporaries to the kernel and fault them in again, which has made one over three times slower.
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),  # the most that glibc allows
    "MALLOC_TRIM_THRESHOLD_": str(256 << 20),
    # Threads receive and copy images. With a heap each, every one of them would keep the most that it ever held.
    "MALLOC_ARENA_MAX": "1",
}
