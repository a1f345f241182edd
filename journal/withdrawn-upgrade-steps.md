# Upgrade steps that are no longer needed

From 0.3.0 to 0.5.0, a worker imitated a process for each block. Each release closed some gaps in that imitation by asking users to change
their jobs. [Real processes](one-runtime.md) made these steps needless, so the changelog leaves them out: someone who skips those releases
would edit a job for nothing. They still apply to anyone who installs one of those releases, and they show what the imitation cost its users.

## 0.5.0

| if your job | then |
| --- | --- |
| was saved by 0.2.0 or 0.3.0, and keeps variables outside its state | It starts again from `setup` when it is resumed. |
| was saved by 0.4.0, and needs something that 0.4.0 did not save, such as a working file that it reads back | It starts again from `setup` when it is resumed, and its log says why. Under `--from` it stops. |
| has a library's object from the constructor named in its log as lost, such as an FFTW plan, even from `ebbtide.once` | Make it in a function under `functools.lru_cache`, to keep the job elastic. |
| passes `MPI.COMM_WORLD` to an installed package | That covered one block, and now fails if the package asks for its size. Pass `MPI.COMM_SELF`. |
| imports mpi4py, and calls an installed package that only reduces over `MPI_COMM_WORLD` | That covered one block, and now fails. Use the block's calls, pass `MPI.COMM_SELF`, or drop the import. |
| uses a small installed package that keeps state, such as `sobol_seq` | Each block now holds that package's tables, and makes for itself a call of `once` that advances it. Each process takes about 1 s more to start. If another package then imports it unforeseen, the job stops and says what to import first. |
| is continued with `--from`, and a NumPy scalar or a collection that had changed now starts elsewhere | Say which to take, with `--variables`. |
| is continued with `--from` after an edit to what `setup` works out, or builds differently a file that cannot be merged | It now stops. Choose with `--variables`. |
| calls MPI on `MPI_COMM_WORLD` in its own compiled code | That covered one rank, and now fails. Call back to the block, or use `MPI_COMM_SELF`. |
| changes a class's attribute in a compiled module, or a callable global that cannot be copied | A worker's blocks shared that, and it now fails. If it is only work space, call `ebbtide.scratch_library(path)`. |
| ships over 16 MiB, and changes a file of over 1 MiB in place from compiled code | It now fails. Copy the file first. |
| writes to a netCDF file that the build left open, or to a SQLite database that each build names anew and opens twice or with a `factory` | A move now starts the job again at a fixed size. Open the netCDF file in each step, and give the database one name. |

## 0.4.0

| if your job | then |
| --- | --- |
| makes a factorisation, a pool, an HDF5 file, or a function from `lambdify` or `numba.vectorize`, on first use in a step | It now stops after a move, and `check` finds that. Put `@functools.cache` on the function that makes it, or make it in `cache`. |
| has compiled code that allocates a static table on first use | Call it once in the constructor, or call `ebbtide.scratch_library(path)`. |
| has a Cython module that changes a global Python object, such as a memo | It now stops. If no answer depends on the object, call `ebbtide.scratch_library(path)`. |
| has a Cython module whose symbols are stripped | It now stops. Build it with them, or, if it keeps nothing between calls, call `ebbtide.scratch_library(path)`. |
| changes a global that a Numba function reads, after the first call | It now stops after a move. Pass the value as an argument. |
| starts a program that finds the job's files by `$TMPDIR` | Each block now has a folder within that. Pass the path, or `env=os.environ`. |
| keeps large work arrays on `self` or in its cache | They are now saved. Make them with `ebbtide.scratch`. |

## 0.3.0

| if you | then |
| --- | --- |
| keep a counter outside the state, even one that only caps the iterations | Use `block.iteration`, or move it into the state. Hidden state now fails the job. |
| communicate through mpi4py's `COMM_WORLD` in a job | Use the block's calls of the same names. Such calls now fail, since they reached one rank only. |
