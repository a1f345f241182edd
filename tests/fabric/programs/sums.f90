! Prints the bits of a total that depends on the order of every sum. It uses both Fortran modules, and one-sided calls.
subroutine add_up(x)
  use mpi
  double precision :: x
  integer :: error
  call MPI_Allreduce(MPI_IN_PLACE, x, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
end

program sums
  use mpi_f08
  implicit none
  integer, parameter :: n = 5000, steps = 60
  double precision, asynchronous :: own(n), added(n), exposed(n)
  double precision :: part, total = 0
  integer :: rank, ranks, step, i
  type(MPI_Win) :: window
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call MPI_Win_create(exposed, int(8 * n, MPI_ADDRESS_KIND), 8, MPI_INFO_NULL, MPI_COMM_WORLD, window)
  do step = 1, steps
    own = [(sin(dble(i * step + rank)) * 3d0**mod(i + 7 * rank, 20), i = 1, n)]
    call MPI_Win_fence(0, window)
    call MPI_Put(own, n, MPI_DOUBLE_PRECISION, mod(rank + 2, ranks), 0_MPI_ADDRESS_KIND, n, MPI_DOUBLE_PRECISION, window)
    call MPI_Win_fence(0, window)
    call MPI_Allreduce(exposed, added, n, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD)
    part = sum(sin(added)) / (rank + 1)
    call add_up(part)
    total = total + part
  end do
  call MPI_Win_free(window)
  if (rank == 0) print '(z16)', total
  call MPI_Finalize()
end
