"""The commands behind the figures in docs/performance.md. Run each as `python -m benchmarks.NAME`, from the checkout.

bill              the bill and the lateness of a mixed fleet on one host, and where its time goes
throughput        the jobs an hour that one machine finishes from a full queue, when it admits by load
fleet             the bill and the lateness of twelve real solvers on real machines
solvers           real solvers beside `mpiexec`, at fixed size
baseline          the estimate of the fixed-size time beside `mpiexec`, at other sizes and among neighbours
resize            what resizes, iterations and checkpoints cost, on one host or across slow links
messages          the ranks' message library beside `mpiexec`
programs          public MPI programs under faults; `programs.timing` times them beside `mpiexec`
small_job         what a job that computes nothing costs
sweeps            submitting and fetching a sweep, a case of 100,000 files, and tiny runs
policies          the policies' bills and lateness, simulated
recovery          how long recovery takes after each kind of fault
copies            what fast copies cost, and what a dead machine costs, on any cluster
controller_scale  the controller under hundreds of jobs and a thousand machines
stores            the stores' speed, and moving a large array into and out of a job
snapshots         what tracing costs a rank, and each part of saving and restoring it
quiet             checks of bills and resizes in real time, which need four quiet cores
yardstick         scores a report of `simulate` or `replay`, with no code of Ebbtide's
real_replay       scores a replay of real compute against runs under `mpiexec`
"""
